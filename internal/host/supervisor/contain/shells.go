package contain

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

var shells = []string{"sh", "ash", "bash", "dash", "ksh", "mksh", "zsh", "busybox"}

// PastShells returns the process that a signal for a command is meant for. A shell that has not used `exec` stays as the parent of the
// program, and passes no signal on. So unless the shell has a trap for it, the signal is for the shell's child: the eldest that handles
// it, or else the only one.
func PastShells(pid int, signal syscall.Signal) int {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	if !slices.Contains(shells, filepath.Base(program)) || handles(pid, signal) {
		return pid
	}
	below := children(pid) // The kernel lists the eldest first.
	for _, child := range below {
		if child = PastShells(child, signal); len(below) == 1 || handles(child, signal) {
			return child
		}
	}
	return pid
}

func handles(pid int, signal syscall.Signal) bool { return statusOf(pid).caught>>(signal-1)&1 != 0 }
