package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A supervisor gives way to one of its agent's binary. Its clients have one drain to leave, as at a switch. It then leaves new clients
// in the backlog until the requests under way have ended. If they go on, it tries again for as long as that drain lasts. It then
// starts its successor and exits, once it has finished any requests that are left (lastrequests.go). The successor adopts the programs as it would after a kill.
// It inherits the sockets and the locks, so nothing depends on the agent meanwhile.

const (
	// maxQuietWait is how long new clients are kept waiting for the requests that are under way.
	maxQuietWait = 3 * time.Second
	// The list of connections is costly to read, so it is read seldom until new clients are waiting.
	drainPoll, quietPoll = 100 * time.Millisecond, 5 * time.Millisecond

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
	p, _ := s.successorCouldServe()
	if p == nil {
		return
	}
	s.mu.Lock()
	fronts, ports := maps.Clone(s.fronts), maps.Clone(s.formerPorts)
	s.mu.Unlock()
	for _, front := range fronts {
		ports[front.Addr.Port] = true
		front.EndKeepAlive()
		defer front.Resume()
	}
	drainEnds := time.Now().Add(p.drainLimit())
	stayed := s.awaitPresentClients(ports, p.drainLimit())
	// A switch may be under way. A busy service may always have a program that drains, so that is waited for only once.
	s.poll(p.drainLimit(), drainPoll, func() bool {
		var alone bool
		p, alone = s.successorCouldServe()
		return alone
	})
	if p == nil {
		return
	}
	var quiet bool
	for gap := maxQuietWait; ; gap *= 2 {
		for _, front := range fronts {
			front.Pause()
		}
		if quiet = s.awaitQuiet(p, ports, stayed); quiet || !time.Now().Before(drainEnds) {
			break
		}
		// A long request is under way. Others are served meanwhile, and the next pause may find none.
		for _, front := range fronts {
			front.Resume()
			front.EndKeepAlive()
		}
		wait.Sleep(s.finished, min(gap, time.Until(drainEnds)))
		s.awaitPresentClients(ports, time.Until(drainEnds))
		if now, _ := s.successorCouldServe(); now != p {
			return
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	canExit := s.log.works() // Nothing would serve while the successor waited for the disk to let this process go.
	unchanged := canExit && s.isSettled() && s.serving == p && maps.Equal(s.fronts, fronts) && s.agent == agent && !agent.ended
	if !unchanged {
		return
	}
	s.handsOverAll = true
	s.save()
	if successor, err := s.successor(binary, origin); err == nil {
		defer closeAll(successor.ExtraFiles)
		if !quiet {
			s.finishRequestsBeside(successor, binary, ports, stayed)
			os.Exit(0)
		}
		successor.Env = append(successor.Env, fmt.Sprint(predecessorEnv, "=", os.Getpid()))
		if successor.Start() == nil {
			os.Exit(0)
		}
	}
	s.handsOverAll = false
	s.save()
}

// successorCouldServe returns the serving program if a successor could take over now, and whether that is the only program.
func (s *supervisor) successorCouldServe() (p *program, alone bool) {
	s.mu.Lock()
	p, settled, alone := s.serving, s.isSettled(), len(s.programs) == 1
	s.mu.Unlock()
	if !settled || !s.leavesAllToASuccessor() || !p.canBeAdopted() {
		return nil, false
	}
	return p, alone
}

// isSettled reports whether a sound program serves, and there is no other that a successor would not keep. The caller holds mu.
func (s *supervisor) isSettled() bool {
	p := s.serving
	sound := p != nil && p.status.Healthy && p.status.Fault == api.Program_FAULT_UNSPECIFIED && p.failures == 0
	return sound && !s.exiting && !slices.ContainsFunc(s.programs, func(other *program) bool {
		// A successor could not keep new clients from a socket that a draining program has inherited.
		return other != p && (!other.draining() || other.inherits())
	})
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

// awaitPresentClients gives the ports' clients of this moment time to leave, and returns the sockets of those that stay. Others come meanwhile.
func (s *supervisor) awaitPresentClients(ports map[int]bool, limit time.Duration) (stayed map[uint64]int) {
	stayed, _ = connections()
	s.poll(limit, drainPoll, func() bool {
		now, err := connections()
		maps.DeleteFunc(stayed, func(socket uint64, port int) bool { return !ports[port] || (err == nil && now[socket] == 0) })
		return len(stayed) == 0
	})
	return stayed
}

// awaitQuiet waits, for up to maxQuietWait, until this process has no clients but those that have stayed for a whole drain.
func (s *supervisor) awaitQuiet(p *program, ports map[int]bool, stayed map[uint64]int) (quiet bool) {
	s.poll(maxQuietWait, quietPoll, func() bool {
		if p.backend != nil {
			p.backend.CloseIdleConnections()
		}
		open, err := connections()
		// A client that stays may have a connection to the program, which cannot be told from others.
		maps.DeleteFunc(open, func(socket uint64, port int) bool { return stayed[socket] != 0 || (len(stayed) > 0 && !ports[port]) })
		quiet = err == nil && len(open) == 0
		return quiet
	})
	return quiet
}

// poll returns once a condition holds, or the limit is up.
func (s *supervisor) poll(limit, every time.Duration, done func() bool) {
	ctx, cancel := withRunningTimeout(s.finished, limit)
	defer cancel()
	for !done() && wait.Sleep(ctx, every) {
	}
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

// successor returns the command that starts the next supervisor. The caller holds mu, and closes the command's files.
func (s *supervisor) successor(binary *os.File, origin string) (_ *exec.Cmd, err error) {
	if !s.leavesAllToASuccessor() {
		return nil, errors.New("its run folder has changed")
	}
	var files []*os.File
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
		closeAll(files)
		return nil, err
	}
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), binary.Fd())
	successor := supervisorCommand(path, s.dir, s.runDir, origin, files[0], files[1], files[2], files[3:])
	successor.Env, successor.Stderr = append(successor.Env, successorEnv()...), os.Stderr
	return successor, nil
}

func copyOf(fd int) (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "lock"), nil
}

// awaitPredecessor does nothing if an agent has started this supervisor. Otherwise it waits for the one that has, and kills what that
// leaves besides the programs that it hands over, such as a health command.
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
