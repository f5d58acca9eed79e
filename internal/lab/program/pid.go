package program

import (
	"cmp"
	"os"
	"path/filepath"
	"strconv"
)

// EnvProc is a path to the lab's own /proc. A server in a container learns from it which process id the lab knows it by.
const EnvProc = "LAB_PROC"

func ownPID() int {
	name, _ := os.Readlink(filepath.Join(cmp.Or(os.Getenv(EnvProc), "/proc"), "self"))
	pid, _ := strconv.Atoi(name)
	return cmp.Or(pid, os.Getpid())
}
