package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A supervisor can give way to one of its agent's binary without breaking a connection. It leaves new clients in the backlog until it
// has none, starts its successor, and exits. The successor adopts the program as it would after a kill. It inherits the sockets and the
// locks, so nothing depends on the agent meanwhile.

const (
	// maxQuietWait is how long clients have to leave: first those of the moment, and then all, while new ones are kept waiting. If some
	// stay, so does the supervisor.
	maxQuietWait = time.Second
	quietPoll    = 5 * time.Millisecond

	// predecessorEnv gives a supervisor the process id of the one that has started it.
	predecessorEnv = "PREDECESSOR"
)

// handOver returns only if this supervisor is to stay.
func (s *supervisor) handOver(agent *session, origin string) {
	if !s.handingOver.TryLock() {
		return
	}
	defer s.handingOver.Unlock()
	peer, err := peerOf(agent.conn)
	if err != nil {
		return
	}
	binary, err := os.Open(fmt.Sprintf("/proc/%d/exe", peer.Pid))
	if err != nil {
		return
	}
	defer binary.Close()
	s.mu.Lock()
	p, fronts, ports, settled := s.serving, maps.Clone(s.fronts), maps.Clone(s.formerPorts), s.isSettled()
	s.mu.Unlock()
	if !settled || !s.leavesAllToASuccessor() || !p.canBeAdopted() {
		return
	}

	for _, front := range fronts {
		ports[front.Addr.Port] = true
		front.EndKeepAlive()
		defer front.Resume()
	}
	if !p.awaitPresentClients(ports) {
		return // Nobody has had to wait for this.
	}
	for _, front := range fronts {
		front.Pause()
	}
	if !p.awaitQuiet() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	unchanged := s.isSettled() && s.serving == p && maps.Equal(s.fronts, fronts) && s.agent == agent && !agent.ended
	if unchanged && s.startSuccessor(binary, origin) == nil {
		os.Exit(0)
	}
}

// isSettled reports whether a sound program serves, and there is no other, which a successor would not keep. The caller holds mu.
func (s *supervisor) isSettled() bool {
	p := s.serving
	return p != nil && len(s.programs) == 1 && p.status.Healthy && p.status.Fault == api.Program_FAULT_UNSPECIFIED && p.failures == 0 && !s.exiting
}

// leavesAllToASuccessor reports whether the record names the program, and the run folder is still the one whose lock and socket this
// process has inherited.
func (s *supervisor) leavesAllToASuccessor() bool {
	folder, _ := os.Stat(s.runDir)
	locked, err := os.Stat(fmt.Sprint("/proc/self/fd/", runLockFD))
	return err == nil && os.SameFile(folder, locked) && readRecord(s.runDir).survivor(s.dir) != nil
}

// canBeAdopted tries what a successor needs to do, and the kernel may refuse. A start needs none of it.
func (p *program) canBeAdopted() bool {
	handle, err := unix.PidfdOpen(p.process.pid, 0)
	if err != nil {
		return false
	}
	unix.Close(handle)
	output, err := p.process.reopenOutput()
	output.Close()
	return err == nil && (p.member == nil || p.withOwnSocket(func(int) error { return nil }) == nil)
}

// awaitPresentClients reports whether the ports' clients of this moment left within maxQuietWait. Others come meanwhile.
func (p *program) awaitPresentClients(ports map[int]bool) bool {
	present, _ := connections()
	return p.awaitBriefly(func() bool {
		now, err := connections()
		maps.DeleteFunc(present, func(socket uint64, port int) bool { return !ports[port] || now[socket] == 0 })
		return err == nil && len(present) == 0
	})
}

// awaitQuiet reports whether this process came to have no connection within maxQuietWait.
func (p *program) awaitQuiet() bool {
	return p.awaitBriefly(func() bool {
		if p.backend != nil {
			p.backend.CloseIdleConnections()
		}
		open, err := connections()
		return err == nil && len(open) == 0
	})
}

func (p *program) awaitBriefly(done func() bool) bool {
	ctx, cancel := context.WithTimeout(p.wanted, maxQuietWait)
	defer cancel()
	for !done() {
		if !wait.Sleep(ctx, quietPoll) {
			return false
		}
	}
	return true
}

// connections returns the local port of each connection that this process has, by its socket's inode. It asks the kernel, and so does
// not depend on the proxy's own accounts.
func connections() (map[uint64]int, error) {
	ports := map[uint64]int{}
	fds, err := os.ReadDir("/proc/self/fd")
	for _, entry := range fds {
		fd, _ := strconv.Atoi(entry.Name())
		var socket unix.Stat_t
		if _, err := unix.Getpeername(fd); err != nil || unix.Fstat(fd, &socket) != nil {
			continue
		}
		switch own, _ := unix.Getsockname(fd); own := own.(type) {
		case *unix.SockaddrInet4:
			ports[socket.Ino] = own.Port
		case *unix.SockaddrInet6:
			ports[socket.Ino] = own.Port
		}
	}
	return ports, err
}

// startSuccessor starts a supervisor that waits for this one to exit. The caller holds mu.
func (s *supervisor) startSuccessor(binary *os.File, origin string) (err error) {
	var files []*os.File
	defer func() { closeAll(files) }()
	add := func(file *os.File, failure error) {
		files, err = append(files, file), errors.Join(err, failure)
	}
	add(s.listener.File())
	add(copyOf(lockFD))
	add(copyOf(runLockFD))
	for _, front := range s.fronts {
		add(front.File())
	}
	if err != nil {
		return err
	}
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), binary.Fd())
	successor := supervisorCommand(path, s.dir, s.runDir, origin, files[0], files[1], files[2], files[3:])
	successor.Env, successor.Stderr = append(successor.Env, fmt.Sprint(predecessorEnv, "=", os.Getpid())), os.Stderr
	return successor.Start()
}

func copyOf(fd int) (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "lock"), nil
}

// awaitPredecessor does nothing if an agent has started this supervisor. Otherwise it waits for the one that has, and kills what that
// leaves besides the serving program, such as a health command.
func awaitPredecessor(dir, runDir string) {
	predecessor, err := strconv.Atoi(os.Getenv(predecessorEnv))
	if err != nil {
		return
	}
	for os.Getppid() == predecessor {
		time.Sleep(time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(context.Background(), sweepWait)
	defer cancel()
	left := readRecord(runDir)
	_ = contain.SweepExcept(ctx, dir, left.Owner, left.spared(dir)...)
}
