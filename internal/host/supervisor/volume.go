package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// A run.data that is a name is a volume. Everything in the agent's data folder is safe to delete, so a service's volumes are kept beside that
// folder. In it, volumes/SERVICE is a link to them. An agent of an earlier version follows that link, and such an agent's real folder is still used.

// volumesSuffix is added to the name of the agent's data folder, unless the agent has --volumes.
const volumesSuffix = "-volumes"

// findVolume takes the path DATA/volumes/SERVICE/NAME, and returns the volume's real one. The volume itself need not exist yet.
func findVolume(path, volumesDir string) (string, error) {
	link := filepath.Dir(path)
	if info, err := os.Lstat(link); err == nil && info.IsDir() {
		return path, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		if err := linkVolumes(link, volumesDir); err != nil {
			return "", err
		}
	}
	// A link that leads nowhere may mean that a disk is not mounted. An empty volume would pass for the service's data.
	if _, err := os.Stat(link); err != nil {
		return "", fmt.Errorf("%w; if the service's data is gone for good, remove that link", err)
	}
	folder, err := contain.FollowTrustedLinks(link)
	return filepath.Join(folder, filepath.Base(path)), err
}

// linkVolumes makes the folder for a service's volumes, if that does not exist, and the link to it.
func linkVolumes(link, volumesDir string) (err error) {
	links := filepath.Dir(link)
	if volumesDir == "" {
		if volumesDir, err = defaultVolumesDir(links); err != nil {
			return err
		}
	}
	folder := filepath.Join(volumesDir, filepath.Base(link))
	if err := atomicfile.MkdirAll(folder, 0o755); err != nil {
		return fmt.Errorf("%w; the agent's --volumes can name another folder", err)
	}
	if err := atomicfile.MkdirAll(links, 0o755); err != nil {
		return err
	}
	if err := os.Symlink(folder, link); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncDir(links)
}

// defaultVolumesDir returns the place beside the data folder, unless somebody has given the folder of links a disk of its own.
func defaultVolumesDir(links string) (string, error) {
	if info, err := os.Lstat(links); err == nil && (info.Mode().Type() == fs.ModeSymlink || isMountPoint(links)) {
		return links, nil
	}
	data, err := filepath.EvalSymlinks(filepath.Dir(links))
	if err != nil {
		return "", err
	}
	if isMountPoint(data) {
		// Beside it is another disk, which may be small, or a container's own files, which do not last.
		return "", fmt.Errorf("%s is a mount point, so there is no safe place beside it: give the agent --volumes", data)
	}
	return data + volumesSuffix, nil
}

func isMountPoint(dir string) bool {
	var own, parent unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, 0, &own) != nil || unix.Statx(unix.AT_FDCWD, filepath.Dir(dir), 0, 0, &parent) != nil {
		return false
	}
	return own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || own.Dev_major != parent.Dev_major || own.Dev_minor != parent.Dev_minor
}
