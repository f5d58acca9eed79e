package agent

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// DefaultBuildMemoryDir is a memory file system that every Linux has, and that needs no privileges.
const DefaultBuildMemoryDir = "/dev/shm"

// A buildMemory is how a host keeps builds in memory.
type buildMemory struct {
	cache.Options
	cannotFreeze error
}

// chooseBuildMemory returns the best way that this host has. The error says why the memory that was asked for cannot be used.
func chooseBuildMemory(dataDir string, config Config) (m buildMemory, err error) {
	m.Memory, m.Frozen = contain.Memory, supervisor.FrozenBuilds(filepath.Join(dataDir, servicesDir))
	m.HugePages, m.cannotFreeze = supervisor.PrepareForFrozenBuilds()
	if config.neverFreezes {
		m.cannotFreeze = errors.ErrUnsupported
	}
	m.Freeze, m.MemoryBytes = m.cannotFreeze == nil, config.BuildMemory
	if m.Freeze || m.MemoryBytes == cache.AutoMemory {
		config.BuildMemory = 0 // A folder would outlast an agent that is killed, so only an operator may ask for one.
	}
	if m.MemoryDir, err = openBuildMemory(dataDir, config); !m.Freeze && m.MemoryDir == "" {
		m.MemoryBytes = 0
	}
	return m, err
}

// describe says where builds run from, and what would be better.
func (m buildMemory) describe(builds *cache.Cache) string {
	const fromDisk, readAgain = "builds run from the disk, which gets each one whole", "they are read again before each start"
	// Two digits, so that like hosts give the same answer.
	largest, _ := strconv.ParseFloat(fmt.Sprintf("%.2g", float64(builds.LargestInMemory())/1e9), 64)
	switch {
	case !m.Freeze && m.MemoryBytes <= 0:
		return fmt.Sprintf("%s, and %s. Freezing them in memory takes root and Linux 5.2 (%v)", fromDisk, readAgain, m.cannotFreeze)
	case m.MemoryBytes == 0:
		return fromDisk + ", because --build-memory is 0"
	case largest == 0:
		return fromDisk + ", because too little memory is available"
	case !m.Freeze:
		return fmt.Sprintf("builds of up to %g GB run from memory, but %s. Freezing them takes root and Linux 5.2 (%v)", largest, readAgain, m.cannotFreeze)
	case !m.HugePages:
		return fmt.Sprintf("large builds of up to %g GB are frozen in memory, but slowly: the kernel denies transparent huge pages", largest)
	}
	return fmt.Sprintf("large builds of up to %g GB are frozen in memory, in huge pages", largest)
}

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
