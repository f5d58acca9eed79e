package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A View shows other files at one folder's path, to some commands only. It is a mount namespace that one thread of this process lives
// in, so no mount outlasts a crash. It needs root with CAP_SYS_ADMIN. The nil View is the machine's own.
type View struct {
	at    string
	tasks chan func()
	// parent is the folder around that path, as the view has it. Through it every thread can reach in.
	parent *os.File
}

// A Content is what a View shows. It mounts that at a path.
type Content func(at string) error

// NewView shows some content at the path of an existing folder.
func NewView(at string, content Content) (*View, error) {
	v := &View{at: at, tasks: make(chan func())}
	go v.serve(make(chan struct{}))
	err := v.Do(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return fmt.Errorf("making a mount namespace: %w", err)
		}
		if err := keepMountsFromMachine(); err != nil {
			return err
		}
		if err = content(at); err == nil {
			v.parent, err = os.Open(filepath.Dir(at))
		}
		return err
	})
	if err != nil {
		close(v.tasks)
		return nil, err
	}
	return v, nil
}

// serve runs the tasks on a thread that ends with them. That must not be the main one, which never ends, and which /proc/self describes.
func (v *View) serve(hasThread chan struct{}) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		defer runtime.UnlockOSThread()
		go v.serve(hasThread)
		<-hasThread
		return
	}
	close(hasThread)
	for task := range v.tasks {
		task()
	}
}

// Do runs a task that sees the view. So do the processes that it starts and the files that it opens, but not its goroutines.
func (v *View) Do(task func() error) error {
	if v == nil {
		return task()
	}
	done := make(chan error)
	v.tasks <- func() { done <- task() }
	return <-done
}

// Reach returns a path by which this process finds what the view has at another, which lies in the view's folder. It must not be resolved.
func (v *View) Reach(path string) string {
	if v == nil {
		return path
	}
	return fmt.Sprint("/proc/self/fd/", v.parent.Fd(), strings.TrimPrefix(path, filepath.Dir(v.at)))
}

// Close ends the view.
func (v *View) Close() {
	_ = v.Do(func() error { return unix.Unmount(v.at, unix.MNT_DETACH) }) // The end of the thread would do it a little later.
	v.parent.Close()
	close(v.tasks)
}

// Folder is the content of another folder.
func Folder(dir string) Content {
	return func(at string) error { return unix.Mount(dir, at, "", unix.MS_BIND, "") }
}

// Overlay is the content of the folder lower, which must not change meanwhile. What is written goes to upper, in whole files at the
// same paths, and is never synced. Work is an empty folder on upper's disk. The owner of upper seems to own what that of lower does.
func Overlay(lower, upper, work string) Content {
	return func(at string) error {
		var from, to unix.Stat_t
		if err := errors.Join(unix.Stat(lower, &from), unix.Stat(upper, &to)); err != nil {
			return err
		} else if from.Uid != to.Uid {
			if err := mapOwner(lower, from, to); err != nil {
				return fmt.Errorf("mapping the owner of %s, which needs Linux 5.19: %w", lower, err)
			}
			defer unix.Unmount(lower, unix.MNT_DETACH) // The overlay has its own copy. Through this one, the new owner could write.
		}
		options := "volatile,redirect_dir=on,metacopy=off,index=off" // Without redirect_dir no folder could be renamed.
		for option, dir := range map[string]string{"lowerdir": lower, "upperdir": upper, "workdir": work} {
			folder, err := os.Open(dir) // A path may have commas and colons.
			if err != nil {
				return err
			}
			defer folder.Close()
			options += fmt.Sprintf(",%s=/proc/self/fd/%d", option, folder.Fd())
		}
		if err := unix.Mount("overlay", at, "overlay", 0, options); err != nil {
			return fmt.Errorf("mounting an overlay: %w", err)
		}
		return nil
	}
}

// mapOwner mounts a folder over itself, so that what belongs to the owner of one file seems to belong to that of another.
func mapOwner(dir string, from, to unix.Stat_t) error {
	// The kernel takes the mapping from a user namespace, and only a new process can be given one.
	holder := exec.Command("sh", "-c", "read _")
	holder.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: int(from.Uid), HostID: int(to.Uid), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: int(from.Gid), HostID: int(to.Gid), Size: 1}},
	}
	lifeline, err := holder.StdinPipe()
	if err == nil {
		err = holder.Start()
	}
	if err != nil {
		return err
	}
	defer holder.Wait()
	defer lifeline.Close()
	users, err := os.Open(fmt.Sprintf("/proc/%d/ns/user", holder.Process.Pid))
	if err != nil {
		return err
	}
	defer users.Close()
	tree, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP, Userns_fd: uint64(users.Fd())}); err != nil {
		return err
	}
	return unix.MoveMount(tree, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH)
}
