package supervisor

import (
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A service may always have a request under way. Its supervisor then gives up all that an exit would give up, except for its connections,
// and goes on passing those beside its successor. It holds mu for the rest of its life, so it does nothing more to any program.

// finishRequestsBeside starts the successor, and returns when the clients have left, or have had one drain. Those that have stayed for one
// already are not waited for. The caller holds mu, and then exits.
func (s *supervisor) finishRequestsBeside(successor *exec.Cmd, binary *os.File, ports map[int]bool, stayed map[uint64]int) {
	// An agent that has been accepted by now loses its connection below.
	s.gaveWay.Store(true)
	for _, front := range s.fronts {
		front.TakeNoMoreRequests()
	}
	for _, p := range s.programs {
		if p.status.Pid != 0 && p.process.pipe != nil {
			p.process.pipe.file.Close()
		}
	}
	keepOnlyConnections(numbersOf(append(slices.Clone(successor.ExtraFiles), binary)))
	// No process has this id, so the successor waits for none. If it cannot be started, the agent starts one, as after a kill.
	successor.Env = append(successor.Env, predecessorEnv+"=-1")
	_ = successor.Start()
	closeAll(successor.ExtraFiles)

	s.poll(s.serving.drainLimit(), drainPoll, func() bool {
		open, err := connections()
		maps.DeleteFunc(open, func(socket uint64, port int) bool { return stayed[socket] != 0 || !ports[port] })
		return err == nil && len(open) == 0
	})
}

// keepOnlyConnections lets go of this process's files and their locks, its BPF objects, and its sockets other than TCP connections, but for
// the descriptors that are given. Each is pointed at /dev/null, since whoever still uses it must not get another file by its number.
func keepOnlyConnections(kept []int) {
	null, err := unix.Open(os.DevNull, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		os.Exit(0) // That lets go of them too.
	}
	connected, unlisted := connections()
	fds, err := os.ReadDir("/proc/self/fd")
	if err != nil || unlisted != nil {
		os.Exit(0)
	}
	for _, entry := range fds {
		fd, _ := strconv.Atoi(entry.Name())
		name, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		var file unix.Stat_t
		if fd <= unix.Stderr || slices.Contains(kept, fd) || unix.Fstat(fd, &file) != nil {
			continue
		}
		otherSocket := strings.HasPrefix(name, "socket:") && connected[file.Ino] == 0
		if otherSocket || strings.HasPrefix(name, "/") || strings.HasPrefix(name, "anon_inode:bpf") {
			_ = unix.Dup3(null, fd, unix.O_CLOEXEC)
		}
	}
}

// hasGivenWay reports whether the supervisor at a path in /proc is only finishing its last requests.
func hasGivenWay(procPath string) bool {
	lock, _ := os.Readlink(procPath + "/fd/" + strconv.Itoa(lockFD))
	return lock == os.DevNull
}

// awaitFormerClients returns once no earlier supervisor is passing clients to an adopted program, or the limit is up.
func (s *supervisor) awaitFormerClients(p *program, limit time.Duration) {
	ctx, cancel := withRunningTimeout(p.patience, limit)
	defer cancel()
	killEach(s.dir, func(path, dir string) bool {
		for dir == s.dir && hasGivenWay(path) && wait.Sleep(ctx, drainPoll) {
		}
		return false
	})
}
