package contain

import (
	"errors"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// CanViewReadOnly reports whether this process's children can use mountview.ReadOnly.
func CanViewReadOnly() bool {
	err := tryStart(func(cmd *exec.Cmd) error {
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		return cmd.Start()
	})
	return err == nil
}

// Lacks returns one sentence for each thing that keeps this process from containing programs fully, with the remedy.
func Lacks() (lacks []string) {
	if !v2.isUsable() && !v1.isUsable() {
		lacks = append(lacks, "programs get no cgroup, so a process that hides where it came from can outlive its program: "+
			"run the agent as root with a writable /sys/fs/cgroup, or in a systemd unit with Delegate=yes")
	}
	if !CanViewReadOnly() {
		lacks = append(lacks, "programs get no read-only view of their builds, so only file modes keep them "+
			"from changing those: run the agent as root, with CAP_SYS_ADMIN")
	}
	return lacks
}

// tryStart finds out whether a way of starting commands works, without running one. It starts a file that cannot exist,
// and only an attempt that got as far as exec fails with ENOTDIR.
func tryStart(start func(*exec.Cmd) error) error {
	if err := start(&exec.Cmd{Path: "/dev/null/probe"}); !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return nil
}
