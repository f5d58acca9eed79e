// Package oci prepares what runc needs to run a build that is a container image.
//
// A container's root is an overlay of three layers. At the bottom is the build, whose files are plain and belong to the agent.
// Above it is the attribute layer, in memory: it has every name of the image with its owner, mode, time, links and extended
// attributes, and leaves the contents to the build (overlayfs calls this metacopy). On top, also in memory, is whatever the
// container writes. All of it is mounted in namespaces that the host's other users cannot enter, and that vanish with the
// supervisor. So no set-uid file of an image is ever on the host's disk, and nothing is left to clean up after a crash.
package oci

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

const (
	// mountPoint stays empty on the host. In the namespaces, everything is mounted under it.
	mountPoint     = "/run/fleetwave-container"
	attributeLayer = mountPoint + "/attributes"
	// keptLayers covers a service's candidate, its stable build and its fallback.
	keptLayers = 3
)

// Layers makes attribute layers, and keeps the last few. Making one for a large image can take longer than a permit lasts,
// and the next attempt must then find it ready. The zero value is ready for use.
type Layers struct {
	mu   sync.Mutex
	kept []layer
}

type layer struct {
	build     string
	firstID   uint32
	config    image.Config
	namespace *os.File
}

// Open returns how the image in a build's folder is run, and a mount namespace that has its attribute layer. The image's ids
// are raised by firstID. The caller must close the namespace.
func (l *Layers) Open(build string, firstID uint32) (image.Config, *os.File, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.kept, func(k layer) bool { return k.build == build && k.firstID == firstID })
	if i < 0 {
		made, err := makeLayer(build, firstID)
		if err != nil {
			return image.Config{}, nil, err
		}
		if len(l.kept) == keptLayers {
			l.kept[0].namespace.Close()
			l.kept = l.kept[1:]
		}
		i = len(l.kept)
		l.kept = append(l.kept, made)
	}
	fd, err := unix.FcntlInt(l.kept[i].namespace.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return image.Config{}, nil, err
	}
	return l.kept[i].config, os.NewFile(uintptr(fd), "mount namespace"), nil
}

func makeLayer(build string, firstID uint32) (layer, error) {
	description, err := image.Read(build)
	if err != nil {
		return layer{}, err
	}
	made := layer{build: build, firstID: firstID, config: description.Config}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread changes its namespace, so it must end with this goroutine.
		err := enterNewNamespace()
		if err == nil {
			err = made.fill(description.Entries)
		}
		if err == nil {
			made.namespace, err = os.Open("/proc/thread-self/ns/mnt")
		}
		done <- err
	}()
	err = <-done
	return made, err
}

// enterNewNamespace gives this thread a mount namespace with an empty file system at the mount point.
func enterNewNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("making a mount namespace: %w; containers need an agent that runs as root", err)
	}
	unix.Umask(0o022) // The thread no longer shares its umask.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("detaching from the host's mounts: %w", err)
	}
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return err
	}
	return mountMemory(mountPoint)
}

func mountMemory(dir string) error {
	if err := unix.Mount("tmpfs", dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755"); err != nil {
		return fmt.Errorf("mounting a tmpfs at %s: %w", dir, err)
	}
	return nil
}

// fill creates the entries, which image.Read has checked: each is new, and its parent is a real folder.
func (l layer) fill(entries []image.Entry) error {
	if err := os.Mkdir(attributeLayer, 0o755); err != nil {
		return err
	}
	for _, e := range entries {
		if err := l.create(e); err != nil {
			return fmt.Errorf("laying out /%s: %w", e.Path, err)
		}
	}
	// Creating an entry changes its folder's time, so the times come last.
	for _, e := range entries {
		if e.Type != image.HardLink {
			times := []unix.Timespec{{Sec: e.ModTime}, {Sec: e.ModTime}}
			_ = unix.UtimesNanoAt(unix.AT_FDCWD, filepath.Join(attributeLayer, e.Path), times, unix.AT_SYMLINK_NOFOLLOW)
		}
	}
	return nil
}

func (l layer) create(e image.Entry) (err error) {
	path := filepath.Join(attributeLayer, e.Path)
	switch e.Type {
	case image.HardLink:
		// The build has the contents under the file's first name only.
		first := filepath.Join(attributeLayer, e.Target)
		return errors.Join(unix.Lsetxattr(first, "trusted.overlay.redirect", []byte("/"+e.Target), 0), unix.Link(first, path))
	case image.Symlink:
		err = unix.Symlink(e.Target, path)
	case image.Folder:
		err = unix.Mkdir(path, 0o700)
	case image.File:
		err = createHollow(path, filepath.Join(l.build, image.RootFS, e.Path))
	}
	if err != nil {
		return err
	}
	// A change of owner clears set-uid bits and capabilities, so it comes first.
	if err := unix.Lchown(path, int(l.firstID+e.UID), int(l.firstID+e.GID)); err != nil || e.Type == image.Symlink {
		return err
	}
	for name, value := range e.Xattrs {
		// Before Linux 6.6, tmpfs cannot hold a user's attributes.
		if err := unix.Lsetxattr(path, name, value, 0); err != nil && err != unix.ENOTSUP {
			return fmt.Errorf("%w: its attribute %s: %w", image.ErrInvalid, name, err)
		}
	}
	return unix.Chmod(path, e.Mode)
}

// createHollow creates a file that takes no memory, and whose contents overlayfs will take from the layer below.
func createHollow(path, contents string) error {
	var stat unix.Stat_t
	if err := unix.Lstat(contents, &stat); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return fmt.Errorf("%w: the build lacks its contents", image.ErrInvalid)
	}
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return errors.Join(unix.Ftruncate(fd, stat.Size), unix.Fsetxattr(fd, "trusted.overlay.metacopy", nil, 0))
}
