package contain

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ShowReadOnly mounts a folder at an empty one. It must follow a successful ViewReadOnly. Whoever removes the empty folder outside the view
// removes the mount too.
func ShowReadOnly(dir, at string) error {
	if err := unix.Mount(dir, at, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("mounting %s: %w", dir, err)
	}
	if err := unix.Mount("", at, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, ""); err != nil {
		return fmt.Errorf("making %s read-only: %w", dir, err)
	}
	return nil
}

// ShowReadOnly is the function of that name for the view of a program that is running.
func (v *View) ShowReadOnly(dir, at string) error {
	wanted, err := os.Stat(at)
	if err != nil {
		return err
	}
	fd, err := unix.Openat2(int(v.root.Fd()), at, &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS,
	})
	if err != nil {
		return fmt.Errorf("finding %s as the program sees it: %w", at, err)
	}
	to := &place{File: os.NewFile(uintptr(fd), at)}
	defer to.Close()
	if found, err := to.Stat(); err != nil || !os.SameFile(wanted, found) {
		return errors.Join(err, fmt.Errorf("the program has put something else in the place of %s", at))
	}
	tree, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return fmt.Errorf("mounting %s: %w", dir, err)
	}
	defer unix.Close(tree)
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{
		Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV, Propagation: unix.MS_PRIVATE,
	}); err != nil {
		return fmt.Errorf("making %s read-only: %w; that needs Linux 5.12", dir, err)
	}
	return onSpareThread(func() error {
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(int(v.namespace.Fd()), unix.CLONE_NEWNS)); err != nil {
			return err
		}
		return moveMount(tree, to, 0)
	})
}

// MakeWritable undoes AlsoReadOnly for one folder in the view of a program that is running.
func (v *View) MakeWritable(dir string) error {
	fd, err := unix.Openat2(int(v.root.Fd()), dir, &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS,
	})
	if err != nil {
		return fmt.Errorf("finding %s as the program sees it: %w", dir, err)
	}
	defer unix.Close(fd)
	return onSpareThread(func() error {
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(int(v.namespace.Fd()), unix.CLONE_NEWNS)); err != nil {
			return err
		}
		if err := unix.MountSetattr(fd, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}); err != nil {
			return fmt.Errorf("making %s writable: %w; that needs Linux 5.12", dir, err)
		}
		return nil
	})
}
