package agent

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// DefaultBuildMemoryDir is a memory file system that every Linux has, and that needs no privileges.
const DefaultBuildMemoryDir = "/dev/shm"

// openBuildMemory returns the folder in which builds are assembled in memory, or "" if there is none. The data folder has a
// symbolic link to it. A folder that an earlier agent made is used whatever the settings are now, since programs may be
// running from it.
func openBuildMemory(dataDir string, config Config) (string, error) {
	if dir := findBuildMemory(dataDir); dir != "" && canRunFrom(dir) {
		return dir, nil
	}
	if config.BuildMemory == 0 {
		return "", nil
	}
	parent, err := filepath.Abs(cmp.Or(config.BuildMemoryDir, DefaultBuildMemoryDir))
	if err != nil {
		return "", err
	}
	dir := filepath.Join(parent, fmt.Sprintf("fleetwave-builds-%.8x", sha256.Sum256([]byte(dataDir))))
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	if !isOwnFolder(dir) {
		return "", fmt.Errorf("%s belongs to somebody else: remove it", dir)
	}
	if !canRunFrom(dir) {
		if err := unix.Mount("fleetwave", dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=700"); err != nil {
			_ = os.Remove(dir)
			return "", fmt.Errorf("%s is not a memory file system that lets programs run, and none can be mounted: %w", parent, err)
		}
	}
	pointer := filepath.Join(dataDir, memoryName)
	if target, _ := os.Readlink(pointer); target == dir {
		return dir, nil
	}
	return dir, cmp.Or(os.RemoveAll(pointer), os.Symlink(dir, pointer))
}

// findBuildMemory returns the folder that an agent has made since the last reboot, or "".
func findBuildMemory(dataDir string) string {
	if dir, err := os.Readlink(filepath.Join(dataDir, memoryName)); err == nil && isOwnFolder(dir) {
		return dir
	}
	return ""
}

// isOwnFolder is false for whatever another user has put in the folder's place, as anybody can in /dev/shm.
func isOwnFolder(dir string) bool {
	info, err := os.Lstat(dir)
	return err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() && info.Mode()&0o022 == 0
}

// canRunFrom reports whether a folder is in memory, and may hold programs.
func canRunFrom(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Type == unix.TMPFS_MAGIC && stat.Flags&unix.ST_NOEXEC == 0
}

// releaseBuildMemory gives the memory back. No program may be running from it.
func releaseBuildMemory(dataDir string) error {
	dir := findBuildMemory(dataDir)
	if dir == "" {
		return nil
	}
	_ = unix.Unmount(dir, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // It is seldom a mount of its own.
	return os.RemoveAll(dir)
}
