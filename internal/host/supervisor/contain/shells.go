package contain

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

var shells = []string{"sh", "ash", "bash", "dash", "ksh", "mksh", "zsh", "busybox"}

// PastShells returns the process that a reload's signal for a command is meant for. A shell that has not used `exec` stays as the parent of the
// program, and passes no signal on. So unless the shell has a trap for it, the signal is for the shell's child: the eldest that handles
// it, or else the only one.
func PastShells(pid int, signal syscall.Signal) int {
	if !isShellWithoutTrap(pid, signal) {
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

// PastWrappers returns the process that a stop signal for a command is meant for. It passes over only a shell that ends with its child,
// since any other would go on to its next command.
func PastWrappers(pid int, signal syscall.Signal) int {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	args := strings.Split(string(line), "\x00")
	hasOneCommand := len(args) > 2 && args[1] == "-c" && !strings.ContainsAny(strings.TrimSpace(args[2]), ";&|\n`(")
	if below := children(pid); hasOneCommand && len(below) == 1 && isShellWithoutTrap(pid, signal) {
		return PastWrappers(below[0], signal)
	}
	return pid
}

func isShellWithoutTrap(pid int, signal syscall.Signal) bool {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	return slices.Contains(shells, filepath.Base(program)) && !handles(pid, signal)
}

func handles(pid int, signal syscall.Signal) bool { return statusOf(pid).caught>>(signal-1)&1 != 0 }
