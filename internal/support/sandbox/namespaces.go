package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Namespaces gives a command PID, IPC and mount namespaces of its own. It sees only its own processes, and the folders
// to which every user can write are replaced.
type Namespaces struct {
	// Mounts are applied in order. All sources are opened first, so a mount can bring back what an earlier one hides.
	Mounts  []Mount
	Network Network
}

// A Mount shows the file or folder Source at Target. With no Source, it shows an empty folder that is kept in memory.
type Mount struct {
	Source, Target string
	// Create makes a missing Target, as a folder. Otherwise such a mount is left out.
	Create bool
}

// CheckNamespaces returns an error if Command.Namespaces cannot be used on this machine. It needs root with
// CAP_SYS_ADMIN.
func CheckNamespaces(ctx context.Context) error {
	return Command{Args: []string{"true"}, Dir: "/", Namespaces: &Namespaces{Mounts: []Mount{{Target: "/tmp"}}}}.Run(ctx, nil, nil, nil)
}

// mount runs in the reaper, which is the first process of the new namespaces.
func (n *Namespaces) mount() error {
	if err := syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("keeping the sandbox's mounts from the machine: %w", err)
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
	return nil
}

func (m Mount) apply() error {
	if m.Create {
		if err := os.MkdirAll(m.Target, 0o755); err != nil {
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
