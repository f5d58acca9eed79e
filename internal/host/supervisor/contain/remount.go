package contain

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A mount of one file holds the file, and not its name. Tools replace a file by renaming another over it. A mount of the old file then goes on
// showing that, and a mount over it is gone. So such mounts have to be made again while the program runs.

// A View is the mount namespace of a running program.
type View struct{ namespace, root, mounts *os.File }

// OpenView opens the view of a process, which must be known to be alive afterwards. It needs root.
func OpenView(pid int) (*View, error) {
	var err error
	open := func(name string, flags int) *os.File {
		// These are kept out of Go's poller, which would take the news of changed mounts for itself.
		fd, failure := unix.Open(fmt.Sprintf("/proc/%d/%s", pid, name), flags|unix.O_CLOEXEC, 0)
		err = errors.Join(err, failure)
		return os.NewFile(uintptr(fd), name)
	}
	v := &View{namespace: open("ns/mnt", unix.O_RDONLY), root: open("root", unix.O_PATH), mounts: open("mounts", unix.O_RDONLY)}
	if err != nil {
		v.Close()
		return nil, err
	}
	return v, nil
}

// IsOwn reports whether the view is this process's own, as on a host that allows no other. Nothing may be mounted there.
func (v *View) IsOwn() bool {
	own, noOwn := os.Stat("/proc/thread-self/ns/mnt")
	theirs, err := v.namespace.Stat()
	return noOwn != nil || err != nil || os.SameFile(own, theirs)
}

// Close leaves the mounts as they are.
func (v *View) Close() {
	v.namespace.Close()
	v.root.Close()
	v.mounts.Close()
}

// AwaitChange returns true when a mount comes or goes, and false after the limit or when the context ends.
func (v *View) AwaitChange(ctx context.Context, limit time.Duration) bool {
	fds := []unix.PollFd{{Fd: int32(v.mounts.Fd()), Events: unix.POLLPRI}}
	if ended, end, err := os.Pipe(); err == nil {
		defer ended.Close()
		defer end.Close()
		defer context.AfterFunc(ctx, func() { end.Close() })()
		fds = append(fds, unix.PollFd{Fd: int32(ended.Fd()), Events: unix.POLLIN})
	} else {
		limit = min(limit, time.Second)
	}
	_, _ = unix.Poll(fds, int(limit.Milliseconds()))
	return fds[0].Revents != 0
}

// AppendAgain repeats AppendInView if its mount has gone.
func (v *View) AppendAgain(path, text string) error {
	place, err := v.find(path)
	if err != nil {
		return nil // There is no such file, or it is just being replaced.
	}
	defer place.Close()
	if place.isMount {
		return nil
	}
	return onSpareThread(func() error {
		if err := errors.Join(unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")); err != nil {
			return err
		}
		if err := AppendInView(path, text); err != nil {
			return err
		}
		source, err := os.OpenFile(path, unix.O_PATH, 0)
		if err != nil {
			return err
		}
		defer source.Close()
		return v.mount(source, path, true)
	})
}

// MountAgain sees that a container has the host's present file at a path that was mounted in it. A folder needs nothing.
func (v *View) MountAgain(path string, writable bool) error {
	source, err := OpenTrusted(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil // The old file stays until there is a new one.
	} else if err != nil {
		return err
	}
	defer source.Close()
	present, err := source.Stat()
	if err != nil || !isReplaceable(present) {
		return err
	}
	place, err := v.find(path)
	if err != nil {
		return err
	}
	defer place.Close()
	// A file within a mounted folder loses its own mount, and shows through. What is neither is the container's own.
	if os.SameFile(present, place.info) == place.isMount {
		return nil
	}
	return onSpareThread(func() error { return v.mount(source, path, writable) })
}

func isReplaceable(info os.FileInfo) bool {
	return info.Mode().IsRegular() || info.Mode().Type() == os.ModeSocket
}

// A place is a file as the program sees it.
type place struct {
	*os.File
	info    os.FileInfo
	isMount bool
}

// find follows the program's own links, so the program chooses the place. It cannot lead out of its root, or to anything that runc relies on.
func (v *View) find(path string) (*place, error) {
	fd, err := unix.Openat2(int(v.root.Fd()), path, &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS,
	})
	if err != nil {
		return nil, err
	}
	p := &place{File: os.NewFile(uintptr(fd), path)}
	var stat unix.Statx_t
	var system unix.Statfs_t
	p.info, err = p.Stat()
	err = errors.Join(err, unix.Statx(fd, "", unix.AT_EMPTY_PATH, 0, &stat), unix.Fstatfs(fd, &system))
	if err == nil && stat.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		err = errors.New("that needs Linux 5.8")
	}
	if err == nil && (!isReplaceable(p.info) || system.Type == unix.PROC_SUPER_MAGIC || system.Type == unix.SYSFS_MAGIC) {
		err = errors.New("the program has put something else in its place")
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	p.isMount = stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	return p, nil
}

// mount puts a file at a path in the view, in place of any mount that is there. It leaves the calling thread in the view.
func (v *View) mount(source *os.File, path string, writable bool) error {
	tree, err := unix.OpenTree(int(source.Fd()), "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	if !writable {
		if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
			return err
		}
	}
	// A mount can be removed only by a path, and a container's /proc does not have this process.
	ownFiles, err := os.Open("/proc/self/fd")
	if err != nil {
		return err
	}
	defer ownFiles.Close()
	if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(int(v.namespace.Fd()), unix.CLONE_NEWNS)); err != nil {
		return err
	}
	if err := ownFiles.Chdir(); err != nil {
		return err
	}
	place, err := v.find(path)
	if err == nil && place.isMount {
		// Nothing can be mounted over a file that has been deleted. Since Linux 6.5 something can be beneath it, and then there is no gap.
		isBeneath := moveMount(tree, place, moveMountBeneath) == nil
		err = unix.Unmount(fmt.Sprint(place.Fd()), unix.MNT_DETACH)
		if place.Close(); err != nil || isBeneath {
			return err
		}
		place, err = v.find(path)
	}
	if err != nil {
		return err
	}
	defer place.Close()
	return moveMount(tree, place, 0)
}

// moveMountBeneath is MOVE_MOUNT_BENEATH, which package unix lacks.
const moveMountBeneath = 0x200

func moveMount(tree int, to *place, flags int) error {
	return unix.MoveMount(tree, "", int(to.Fd()), "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH|flags)
}

// onSpareThread runs a function that changes its thread's namespace. The thread ends afterwards.
func onSpareThread(do func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- do()
	}()
	return <-done
}
