// Package oci prepares what runc needs to run a build that is a container image.
//
// A container's root is an overlay of three layers. At the bottom is the build, whose files are plain and belong to the agent.
// Above it is the attribute layer, in memory: it has every name of the image with its owner, mode, time, links and extended
// attributes, and leaves the contents to the build (overlayfs calls this metacopy). On top, also in memory, is whatever the
// container writes. All of it is mounted in namespaces that the host's other users cannot enter, and that vanish with the
// supervisor. So no set-uid file of an image is ever on the host's disk, and nothing is left to clean up after a crash.
package oci

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

const (
	// mountPoint stays empty on the host. In the namespaces, everything is mounted under it.
	mountPoint     = "/run/fleetwave-container"
	attributeLayer = mountPoint + "/attributes"
	// keptLayers covers a service's candidate, its stable build and its fallback.
	keptLayers = 3
	// maxWorkers bounds the threads that fill a layer.
	maxWorkers = 8
)

// Layers makes attribute layers, and keeps the last few. Making one for a large image can take longer than a permit lasts,
// and the next attempt must then find it ready. The zero value is ready for use.
type Layers struct {
	mu   sync.Mutex
	kept []layer
	last string // the build that was opened last
}

type layer struct {
	build     string
	firstID   uint32
	maxBytes  int64
	config    image.Config
	namespace *os.File
	names     *os.File // the attribute layer's folder, by which it is reached from outside the namespace
}

// Open returns how the image in a build's folder is run, and a mount namespace that has its attribute layer. The image's ids
// are raised by firstID. The layer is not in the program's cgroup, so an image whose layer would take over maxBytes is refused.
// The caller must close the namespace.
func (l *Layers) Open(build string, firstID uint32, maxBytes int64) (image.Config, *os.File, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.kept, func(k layer) bool { return k.build == build && k.firstID == firstID && k.maxBytes <= maxBytes })
	if i < 0 {
		made, err := makeLayer(build, firstID, maxBytes)
		go debug.FreeOSMemory() // An idle supervisor would keep the memory of the description for minutes.
		if err != nil {
			return image.Config{}, nil, err
		}
		if len(l.kept) == keptLayers {
			l.kept[0].namespace.Close()
			l.kept[0].names.Close()
			l.kept = l.kept[1:]
		}
		i = len(l.kept)
		l.kept = append(l.kept, made)
	}
	for _, other := range l.kept {
		if build != l.last && other.build != build {
			l.kept[i].retimeAfter(other)
		}
	}
	l.last = build
	fd, err := unix.FcntlInt(l.kept[i].namespace.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return image.Config{}, nil, err
	}
	return l.kept[i].config, os.NewFile(uintptr(fd), "mount namespace"), nil
}

func makeLayer(build string, firstID uint32, maxBytes int64) (layer, error) {
	description, err := image.Read(build, maxBytes)
	if err != nil {
		return layer{}, err
	}
	made := layer{build: build, firstID: firstID, maxBytes: maxBytes, config: description.Config}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread changes its namespace, so it must end with this goroutine.
		err := enterNewNamespace()
		if err == nil {
			err = made.fill(description.Entries)
		}
		if err == nil {
			made.names, err = os.Open(attributeLayer)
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
	names, err := os.Open(attributeLayer)
	if err != nil {
		return err
	}
	defer names.Close()
	contents, err := os.Open(filepath.Join(l.build, image.RootFS))
	if err != nil {
		return err
	}
	defer contents.Close()

	f := filler{names: int(names.Fd()), contents: int(contents.Fd()), firstID: l.firstID}
	steps := []struct {
		of      image.Type
		workers int
		do      func(image.Entry) error
	}{
		{image.Folder, 1, func(e image.Entry) error { return unix.Mkdirat(f.names, e.Path, 0o700) }},
		{image.File, maxWorkers, f.createFile},
		{image.Symlink, maxWorkers, f.createSymlink},
		{image.HardLink, 1, f.createHardLink},
		{image.Folder, maxWorkers, f.finishFolder}, // This comes last, since each new entry changes its folder's time.
	}
	for _, step := range steps {
		if err := each(entries, step.of, step.workers, step.do); err != nil {
			return err
		}
	}
	for _, e := range slices.Backward(entries) { // What is in a folder is renamed before the folder is.
		if len(e.RawName) == 0 {
			continue
		}
		if err := f.giveRawName(e); err != nil {
			return fmt.Errorf("%w: naming /%s %q: %w", image.ErrInvalid, e.Path, e.RawName, err)
		}
	}
	return nil
}

// each divides the entries into runs, one for each worker, and calls do for those of one type.
func each(entries []image.Entry, of image.Type, workers int, do func(image.Entry) error) error {
	var group errgroup.Group
	for run := range slices.Chunk(entries, len(entries)/workers+1) {
		group.Go(func() error {
			for _, e := range run {
				if e.Type != of {
					continue
				}
				if err := do(e); err != nil {
					return fmt.Errorf("laying out /%s: %w", e.Path, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// A filler reaches the attribute layer and the build through open folders, so it works on threads outside the namespace.
type filler struct {
	names, contents int
	firstID         uint32
}

// createFile creates a file that takes no memory, and whose contents overlayfs will take from the layer below.
func (f filler) createFile(e image.Entry) error {
	stat, err := f.statContents(e.Path)
	if err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return fmt.Errorf("%w: the build lacks its contents", image.ErrInvalid)
	}
	return f.withOpen(e.Path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, func(fd int) error {
		if err := errors.Join(unix.Ftruncate(fd, stat.Size), unix.Fsetxattr(fd, "trusted.overlay.metacopy", nil, 0)); err != nil {
			return err
		}
		return f.setAttributes(fd, e)
	})
}

// statContents follows no link, since a build's links may lead to any file of the host.
func (f filler) statContents(path string) (stat unix.Stat_t, err error) {
	fd, err := unix.Openat2(f.contents, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return stat, err
	}
	defer unix.Close(fd)
	err = unix.Fstat(fd, &stat)
	return stat, err
}

func (f filler) createSymlink(e image.Entry) error {
	if err := unix.Symlinkat(cmp.Or(string(e.RawTarget), e.Target), f.names, e.Path); err != nil {
		return err
	}
	uid, gid := f.owner(e)
	return errors.Join(unix.Fchownat(f.names, e.Path, uid, gid, unix.AT_SYMLINK_NOFOLLOW), f.setTime(e))
}

func (f filler) createHardLink(e image.Entry) error {
	// The build has the contents under the file's first name only.
	return errors.Join(f.redirect(e.Target), unix.Linkat(f.names, e.Target, f.names, e.Path, 0))
}

// redirect makes a file or a folder take its contents from its present path in the build, whatever name it is reached by.
func (f filler) redirect(path string) error {
	return f.withOpen(path, unix.O_RDONLY, func(fd int) error { return unix.Fsetxattr(fd, "trusted.overlay.redirect", []byte("/"+path), 0) })
}

// giveRawName renames an entry whose name is a stand-in, and hides the stand-in that the build has.
func (f filler) giveRawName(e image.Entry) error {
	if e.Type == image.File || e.Type == image.Folder {
		if err := f.redirect(e.Path); err != nil {
			return err
		}
	}
	dir := filepath.Dir(e.Path)
	var before unix.Stat_t
	if err := unix.Fstatat(f.names, dir, &before, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	err := unix.Renameat2(f.names, e.Path, f.names, filepath.Join(dir, string(e.RawName)), unix.RENAME_NOREPLACE|unix.RENAME_WHITEOUT)
	return errors.Join(err, f.setTime(image.Entry{Path: dir, ModTime: before.Mtim.Sec}))
}

func (f filler) finishFolder(e image.Entry) error {
	return f.withOpen(e.Path, unix.O_RDONLY|unix.O_DIRECTORY, func(fd int) error { return f.setAttributes(fd, e) })
}

func (f filler) withOpen(path string, flags int, do func(fd int) error) error {
	fd, err := unix.Openat(f.names, path, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return do(fd)
}

func (f filler) owner(e image.Entry) (uid, gid int) {
	return int(f.firstID + e.UID), int(f.firstID + e.GID)
}

func (f filler) setAttributes(fd int, e image.Entry) error {
	// A change of owner clears set-uid bits and capabilities, so it comes first.
	uid, gid := f.owner(e)
	if err := unix.Fchown(fd, uid, gid); err != nil {
		return err
	}
	for name, value := range e.Xattrs {
		// Before Linux 6.6, tmpfs cannot hold a user's attributes.
		if err := unix.Fsetxattr(fd, name, value, 0); err != nil && err != unix.ENOTSUP {
			return fmt.Errorf("%w: its attribute %s: %w", image.ErrInvalid, name, err)
		}
	}
	return errors.Join(unix.Fchmod(fd, e.Mode), f.setTime(e))
}

func (f filler) setTime(e image.Entry) error {
	at := unix.NsecToTimespec(time.Unix(e.ModTime, 0).UnixNano())
	return unix.UtimesNanoAt(f.names, e.Path, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW)
}
