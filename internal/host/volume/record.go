package volume

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// A record identifies the folder that a service's programs have written to. Nothing is put into the folder itself, since databases
// refuse to begin in one that is not empty.
type record struct {
	Path string `json:"path"`
	// MountPoint is that of the folder's disk. A disk's device number may change at a reboot.
	MountPoint string `json:"mount_point"`
	Inode      uint64 `json:"inode"`
	CreatedNs  int64  `json:"created_ns"` // zero if the file system does not say
	// Found says that the folder had files of one of the machine's users before it was recorded, so they may not all be the service's.
	Found bool `json:"found,omitempty"`
}

func (v volume) recordFile() string {
	name := v.data
	if !v.isNamed() {
		name = fmt.Sprintf("@%.6x", sha256.Sum256([]byte(v.data)))
	}
	if usual := filepath.Join(v.IdentityDir, volumesName, v.service, name); isFile(usual) {
		return usual
	}
	return filepath.Join(v.recordsDir(), volumesName, v.service, name)
}

// recordsDir is where the records' folders volumes and users are. That is the identity folder, unless the folders themselves have those names there.
func (k *Keeper) recordsDir() string {
	apart := filepath.Join(k.IdentityDir, "records")
	if isDir(apart) || isFile(filepath.Join(k.IdentityDir, "agent.lock")) || k.DataDir == k.IdentityDir || k.VolumesDir == filepath.Join(k.IdentityDir, volumesName) {
		return apart
	}
	return k.IdentityDir
}

func (v volume) userFile() string {
	dir, name := filepath.Split(v.recordFile())
	return dir + "." + name + ".user"
}

// readRecord returns nil if there is none.
func readRecord(file string) (*record, error) {
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r := new(record)
	if err := json.Unmarshal(text, r); err != nil || !filepath.IsAbs(r.Path) {
		return nil, fmt.Errorf("its record is damaged: see that the folder is there, and then run `rm %s` on the host", file)
	}
	return r, nil
}

func (r *record) write(file string) error {
	text, _ := json.Marshal(r)
	if err := atomicfile.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteFile(file, append(text, '\n'), 0o600)
}

// describe returns the record of the folder that is at a path now.
func describe(dir string) (*record, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat); err != nil {
		return nil, &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		return nil, fmt.Errorf("%s is a link or a file: name the folder itself", dir)
	}
	r := &record{Path: dir, MountPoint: dir, Inode: stat.Ino, CreatedNs: stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)}
	for !isMountPoint(r.MountPoint) {
		r.MountPoint = filepath.Dir(r.MountPoint)
	}
	return r, nil
}

func (r *record) isSameFolder(other *record) bool {
	return r != nil && other != nil && r.Inode == other.Inode && r.CreatedNs == other.CreatedNs
}

// overlaps reports whether a folder is the recorded one, or lies within or above it. A bind mount can give it another path.
func (r *record) overlaps(dir string) bool {
	for above := dir; above != filepath.Dir(above); above = filepath.Dir(above) {
		if info, err := os.Stat(above); err == nil && info.Sys().(*syscall.Stat_t).Ino == r.Inode {
			if recorded, err := os.Stat(r.Path); err == nil && os.SameFile(info, recorded) {
				return true
			}
		}
	}
	return isWithin(dir, r.Path) || isWithin(r.Path, dir)
}

// lackOf takes what describe returned, and says why that cannot be the recorded data, if it cannot. Another folder that has files
// is taken for a restored copy, unless it is on another disk.
func (r *record) lackOf(now *record, err error) string {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "is missing"
	case err != nil || r.isSameFolder(now):
		return ""
	case !isMountPoint(r.MountPoint):
		return "is on a disk that is not mounted"
	case now.MountPoint != r.MountPoint:
		return "is hidden by another disk"
	case IsEmpty(now.Path):
		return "has been replaced by an empty folder"
	}
	return ""
}

// IsEmpty takes no account of the folder that a new file system has.
func IsEmpty(dir string) bool { return hasOnly(dir, "lost+found") }

func hasOnly(dir string, ignored ...string) bool {
	f, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer f.Close()
	names, err := f.Readdirnames(len(ignored) + 1)
	return (err == nil || err == io.EOF) && !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(ignored, name) })
}

func isMountPoint(dir string) bool {
	if dir == filepath.Dir(dir) {
		return true
	}
	var own, parent unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, 0, &own) != nil || unix.Statx(unix.AT_FDCWD, filepath.Dir(dir), 0, 0, &parent) != nil {
		return false
	}
	return own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || own.Dev_major != parent.Dev_major || own.Dev_minor != parent.Dev_minor
}

// isDir is false for a link to a folder.
func isDir(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir()
}

func ownerOf(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }
