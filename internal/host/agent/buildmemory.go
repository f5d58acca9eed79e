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

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/pin"
)

// DefaultBuildMemoryDir is a memory file system that every Linux has, and that needs no privileges.
const DefaultBuildMemoryDir = "/dev/shm"

// AutoBuildMemory, as Config.BuildMemory, gives large builds memory wherever the host clearly has the room.
const AutoBuildMemory = cache.AutoMemory

// buildMemoryOptions returns the options by which the cache uses memory, and what keeps AutoBuildMemory from working in full, or "".
// The error says why memory that the operator has asked for cannot be used.
func buildMemoryOptions(dataDir string, config Config) (o cache.Options, obstacle string, err error) {
	o = cache.Options{MemoryBytes: config.BuildMemory, Memory: contain.Memory, Cores: contain.Cores()}
	o.Pin = config.BuildMemory != 0 && pin.Try(cache.LeastLargeBytes) == nil
	if config.BuildMemory != AutoBuildMemory {
		if o.MemoryDir, err = openBuildMemory(dataDir, config); o.MemoryDir == "" {
			o.MemoryBytes, o.Pin = 0, false
		}
		return o, "", err
	}
	o.MemoryDir = earlierBuildMemory(dataDir)
	switch parent := config.BuildMemoryDir; {
	case !o.Pin:
		obstacle = "the agent may not lock memory: run it as root, with CAP_IPC_LOCK"
	case os.Geteuid() != 0: // logind may delete another user's files in /dev/shm.
		obstacle = "the agent is not root: pass --build-memory with a size"
	case parent != "" && !canRunFrom(parent):
		obstacle = parent + " is not a memory file system that lets programs run: pass --build-memory-dir"
	default:
		// Most hosts never get a large build, and are left without a folder.
		o.MakeMemoryDir = func() (string, error) { return openBuildMemory(dataDir, config) }
	}
	return o, obstacle, nil
}

// describeBuildMemory says how a host holds its builds, in words that are the same for hosts that are alike.
func describeBuildMemory(builds *cache.Cache, o cache.Options, obstacle string) string {
	const whole, reread = "every build is written whole to the disk", " and read again before each start"
	budget, hasRoom := builds.MemoryBudget()
	switch {
	case o.MemoryBytes == 0:
		return whole + reread + ", since it has no --build-memory"
	case obstacle != "" && !o.Pin:
		return whole + reread + ", since " + obstacle
	case !hasRoom:
		return "new builds are written whole to the disk" + reread + ", since memory is short"
	case obstacle != "":
		return whole + ", since " + obstacle
	case !o.Pin:
		return fmt.Sprintf("builds may have %.1f GB of memory, and are read again before each start, since the agent may not lock memory", float64(budget)/1e9)
	}
	return fmt.Sprintf("large builds are kept in up to %.1f GB of memory, so only their changes are written to the disk, and programs start without reading it", float64(budget)/1e9)
}

// earlierBuildMemory returns the folder that an earlier agent made, if it can be used, or "".
func earlierBuildMemory(dataDir string) string {
	if dir := findBuildMemory(dataDir); dir != "" && canRunFrom(dir) {
		return dir
	}
	return ""
}

// openBuildMemory returns the folder in which builds are assembled in memory, or "" if there is none. The data folder has a
// symbolic link to it. A folder that an earlier agent made is used whatever the settings are now, since programs may be
// running from it.
func openBuildMemory(dataDir string, config Config) (string, error) {
	if dir := earlierBuildMemory(dataDir); dir != "" {
		return dir, nil
	}
	if config.BuildMemory == 0 {
		return "", nil
	}
	parent, err := filepath.Abs(cmp.Or(config.BuildMemoryDir, DefaultBuildMemoryDir))
	if err != nil {
		return "", err
	}
	owner := dataDir
	if config.Identity != nil { // Agents in containers may share /dev/shm, and have data folders of one name.
		owner = fmt.Sprintf("%s of %s in %x", dataDir, config.Identity.Node().Name, config.Identity.FleetFingerprint())
	}
	dir := filepath.Join(parent, fmt.Sprintf("fleetwave-builds-%.8x", sha256.Sum256([]byte(owner))))
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	if !isOwnFolder(dir) {
		return "", fmt.Errorf("%s belongs to somebody else: remove it", dir)
	}
	// On a mount of their own, builds take no room from programs, and nobody's remount or clean-up changes their folder.
	if wantsMount := config.BuildMemoryDir == "" || !canRunFrom(dir); wantsMount && !isMountPoint(dir) {
		if err := unix.Mount("fleetwave", dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=700,size=100%"); err != nil && !canRunFrom(dir) {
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

func isMountPoint(dir string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, dir, 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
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
	_ = unix.Unmount(dir, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // Without root it is no mount.
	return os.RemoveAll(dir)
}
