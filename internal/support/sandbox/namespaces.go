package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// Namespaces gives a command PID, IPC and mount namespaces of its own. It sees only its own processes, and the folders
// to which every user can write are replaced. A caller without root also gets a user namespace, in which it keeps its own ids.
type Namespaces struct {
	// Mounts are applied in order. All sources are opened first, so a mount can bring back what an earlier one hides.
	Mounts  []Mount
	Network Network
	// ReadOnly protects every file outside the writable mounts, also from a change of its mode. It needs Linux 5.12.
	ReadOnly bool
}

// A Mount shows the file or folder Source at Target. With no Source, it shows an empty folder that is kept in memory.
type Mount struct {
	Source, Target string
	// Create makes a missing Target. Otherwise such a mount is left out.
	Create bool
	// Writable exempts it from Namespaces.ReadOnly.
	Writable bool
}

// CheckNamespaces returns an error if Command.Namespaces cannot be used on this machine. It needs root with
// CAP_SYS_ADMIN, or leave to make user namespaces.
func CheckNamespaces(ctx context.Context) error {
	return Command{Args: []string{"true"}, Dir: "/", Namespaces: &Namespaces{Mounts: []Mount{{Target: "/tmp"}}}}.Run(ctx, nil, nil, nil)
}

// addTo has the reaper start in new namespaces.
func (n *Namespaces) addTo(reaper *syscall.SysProcAttr) {
	reaper.Cloneflags = syscall.CLONE_NEWPID | syscall.CLONE_NEWNS | syscall.CLONE_NEWIPC
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 {
		reaper.Cloneflags |= syscall.CLONE_NEWUSER
		reaper.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		reaper.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		reaper.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
	}
}

// mount runs in the reaper, which is the first process of the new namespaces.
func (n *Namespaces) mount() error {
	if err := keepMountsFromMachine(); err != nil {
		return err
	}
	if err := syscall.Mount("proc", "/proc", "proc", syscall.MS_NOSUID|syscall.MS_NODEV|syscall.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mounting /proc: %w", err)
	}
	for i, m := range n.Mounts {
		if m.Source == "" {
			continue
		}
		source, err := os.OpenFile(m.Source, unix.O_PATH, 0)
		if err != nil {
			return err
		}
		defer source.Close()
		n.Mounts[i].Source = fmt.Sprint("/proc/self/fd/", source.Fd())
	}
	syscall.Umask(0o022) // The command must be able to pass through the folders that are made here.
	for _, m := range n.Mounts {
		if err := m.apply(); err != nil {
			return fmt.Errorf("mounting %s: %w", m.Target, err)
		}
	}
	if n.ReadOnly {
		return n.protect()
	}
	return nil
}

func keepMountsFromMachine() error {
	if err := syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("keeping the sandbox's mounts from the machine: %w", err)
	}
	return nil
}

func (n *Namespaces) protect() error {
	err := unix.MountSetattr(-1, "/", unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY})
	for _, m := range n.Mounts {
		if m.Writable && err == nil {
			err = unix.MountSetattr(-1, m.Target, 0, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY})
		}
	}
	if err != nil {
		return fmt.Errorf("making the sandbox's files read-only: %w", err)
	}
	return nil
}

// create makes a missing Target of the same kind as its Source.
func (m Mount) create() error {
	if source, err := os.Stat(m.Source); err != nil || source.IsDir() {
		return os.MkdirAll(m.Target, 0o755)
	} else if _, err := os.Stat(m.Target); err == nil {
		return nil
	}
	return errors.Join(os.MkdirAll(filepath.Dir(m.Target), 0o755), os.WriteFile(m.Target, nil, 0o644))
}

func (m Mount) apply() error {
	if m.Create {
		if err := m.create(); err != nil {
			return err
		}
	}
	if _, err := os.Stat(m.Target); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if m.Source == "" {
		return syscall.Mount("tmpfs", m.Target, "tmpfs", syscall.MS_NOSUID|syscall.MS_NODEV, "mode=1777")
	}
	return syscall.Mount(m.Source, m.Target, "", syscall.MS_BIND, "")
}
