// Package frozenfs makes file systems in memory that are filled once, and then made read-only for everybody, root included.
//
// Such a file system is in no folder of the host. It lives for as long as its maker has it open, or some process has it in a mount
// namespace of its own. So a process that is killed leaves nothing behind. Everything here takes CAP_SYS_ADMIN and Linux 5.2.
package frozenfs

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Source is what the mount table calls these file systems.
const Source = "fleetwave-build"

// An FS is a tmpfs. Freeze and Close must not overlap with each other, or with Handle.
type FS struct {
	root *os.File
	// namespace is set once it is frozen, and has nothing else. Before Linux 6.15 only a mount in a namespace can be copied.
	namespace *os.File
	// Huge and Unswappable say which of those options the kernel has.
	Huge, Unswappable bool
}

// New returns an empty file system.
func New() (*FS, error) {
	config, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making a tmpfs: %w", err)
	}
	defer unix.Close(config)
	f := &FS{
		Huge:        unix.FsconfigSetString(config, "huge", "within_size") == nil, // With "always", each small file would take 2 MiB.
		Unswappable: unix.FsconfigSetFlag(config, "noswap") == nil,
	}
	err = errors.Join(unix.FsconfigSetString(config, "source", Source), unix.FsconfigSetString(config, "mode", "755"), unix.FsconfigCreate(config))
	if err != nil {
		return nil, fmt.Errorf("making a tmpfs: %w", err)
	}
	mount, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_STRICTATIME)
	if err != nil {
		return nil, fmt.Errorf("mounting a tmpfs: %w", err)
	}
	f.root = os.NewFile(uintptr(mount), Source)
	return f, nil
}

// Dir is where this process finds the files, until Close.
func (f *FS) Dir() string { return PathOf(f.root) }

// PathOf returns a path to an open folder.
func PathOf(dir *os.File) string { return fmt.Sprint("/proc/self/fd/", dir.Fd()) }

// Freeze makes the file system read-only. It fails while any file is open or mapped for writing. From then on not even a reading
// changes a file's times. So if they do change, the file has been used while root had made the file system writable again.
func (f *FS) Freeze() error {
	// A child that is being started has copies of this process's files until its exec, even of those that have been closed since.
	const tries, pause = 200, 10 * time.Millisecond
	err := f.makeReadOnly()
	for try := 0; errors.Is(err, unix.EBUSY) && try < tries; try++ {
		time.Sleep(pause)
		err = f.makeReadOnly()
	}
	if err != nil {
		return fmt.Errorf("making a tmpfs read-only: %w", err)
	}
	return f.makeNamespace()
}

func (f *FS) makeReadOnly() error {
	config, err := unix.Fspick(int(f.root.Fd()), "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(config)
	return errors.Join(unix.FsconfigSetFlag(config, "ro"), unix.FsconfigReconfigure(config))
}

func (f *FS) makeNamespace() error {
	err := onSpareThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		namespace, err := os.Open("/proc/thread-self/ns/mnt")
		if err != nil {
			return err
		}
		root := int(f.root.Fd())
		for _, step := range []func() error{
			func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") },
			func() error { return Attach(f.root, "/proc") }, // Any folder would do.
			func() error { return unix.Fchdir(root) },
			func() error { return unix.PivotRoot(".", ".") },
			func() error { return unix.Unmount(".", unix.MNT_DETACH) }, // The copies of the host's mounts would keep its disks busy.
		} {
			if err := step(); err != nil {
				namespace.Close()
				return err
			}
		}
		f.namespace = namespace
		return nil
	})
	if err != nil {
		return fmt.Errorf("giving a tmpfs a mount namespace: %w", err)
	}
	return nil
}

// IsFrozen reports whether the file system is read-only now.
func (f *FS) IsFrozen() bool { return isReadOnly(f.root) }

func isReadOnly(dir *os.File) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(dir.Fd()), &stat) == nil && stat.Flags&unix.ST_RDONLY != 0
}

// Close lets go of the file system.
func (f *FS) Close() {
	f.root.Close()
	f.namespace.Close()
}

// A Handle tells another process where to find a frozen file system. It has a mount namespace, a folder in that, and an identity.
type Handle string

// Handle is good from Freeze until Close.
func (f *FS) Handle() Handle {
	self, _ := os.Readlink("/proc/self")
	return Handle(fmt.Sprintf("/proc/%s/fd/%d / %s", self, f.namespace.Fd(), identityOf(f.root)))
}

// identityOf tells a file system from any other, although the numbers of processes, descriptors and devices are all used again.
func identityOf(root *os.File) string {
	var stat unix.Stat_t
	var system unix.Statfs_t
	_, _ = unix.Fstat(int(root.Fd()), &stat), unix.Fstatfs(int(root.Fd()), &system)
	return fmt.Sprintf("%x-%x-%x-%x-%x", stat.Dev, stat.Ino, stat.Uid, stat.Ctim.Nano(), uint32(system.Fsid.Val[0]))
}

func (h Handle) parts() (namespace, dir, identity string) {
	parts := append(strings.Fields(string(h)), "", "", "")
	return parts[0], parts[1], parts[2]
}

// Via returns a handle for the same file system, by way of a process that has attached it at a folder.
func (h Handle) Via(pid int, dir string) Handle {
	_, _, identity := h.parts()
	return Handle(fmt.Sprintf("/proc/%d/ns/mnt %s %s", pid, dir, identity))
}

var errGone = errors.New("it is gone, or no longer read-only")

// Open returns a new mount of the file system, which is in no folder yet. It fails unless that is still frozen.
func (h Handle) Open() (mount *os.File, err error) {
	path, dir, identity := h.parts()
	err = onSpareThread(func() error {
		namespace, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
		if err != nil {
			return err
		}
		defer unix.Close(namespace)
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return err
		}
		if err := unix.Setns(namespace, unix.CLONE_NEWNS); err != nil {
			return err
		}
		fd, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err == nil {
			mount = os.NewFile(uintptr(fd), Source)
		}
		return err
	})
	if err == nil && (identityOf(mount) != identity || !isReadOnly(mount)) {
		mount.Close()
		err = errGone
	}
	if err != nil {
		return nil, fmt.Errorf("finding the build in memory: %w", err)
	}
	return mount, nil
}

// Adopt keeps alive a file system that another process has frozen. It may have been writable at any time since.
func Adopt(h Handle) (*FS, error) {
	f, err := New() // The kernel has given the other the same options.
	if err != nil {
		return nil, err
	}
	f.root.Close()
	if f.root, err = h.Open(); err != nil {
		return nil, err
	}
	if err := f.Freeze(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Attach puts a mount from Open at a folder, in the calling thread's namespace.
func Attach(mount *os.File, dir string) error {
	return unix.MoveMount(int(mount.Fd()), "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH)
}

// Try finds out whether this process can do all of the above, and whether it will get huge pages.
func Try() (huge bool, err error) {
	f, err := New()
	if err != nil {
		return false, err
	}
	defer f.Close()
	if err := f.Freeze(); err != nil {
		return false, err
	}
	mount, err := f.Handle().Open()
	mount.Close()
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/shmem_enabled")
	return f.Huge && !strings.Contains(string(setting), "[deny]"), err
}

// onSpareThread runs a function on a thread that ends with it. That is never the main one, which cannot end, and for which /proc/self stands.
func onSpareThread(do func() error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			done <- do()
			return
		}
		defer runtime.UnlockOSThread()
		done <- onSpareThread(do)
	}()
	return <-done
}
