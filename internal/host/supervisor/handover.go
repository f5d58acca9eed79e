package supervisor

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A supervisor gives way to one of its agent's binary. It starts that successor as a stand-in (standin.go), which takes the new clients.
// Its own clients have one drain to leave, as at a switch. It then exits, which closes whatever is still open, and the successor adopts the
// programs as it would after a kill. The successor inherits the sockets and the locks, so nothing depends on the agent meanwhile.

const (
	// maxQuietWait is how long new clients are kept waiting for the requests that are under way.
	maxQuietWait = 3 * time.Second
	// The list of connections is costly to read, so it is read seldom until new clients are waiting.
	drainPoll, quietPoll = 100 * time.Millisecond, 5 * time.Millisecond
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
	// A switch may be under way. A busy service may always have a program that drains, so that is waited for only once.
	poll(s.finished, p.drainLimit(), drainPoll, func() bool {
		var alone bool
		p, alone = s.successorCouldServe()
		return alone
	})
	next, err := s.startSuccessor(p, binary, origin)
	if err != nil {
		return
	}
	defer s.update(s.dismissSuccessor)
	switch {
	case s.awaitStandIn(next):
		s.drainBeside(next)
	case next.wanted.Err() == nil && p.needsFrozenBuild():
		// The agent then starts it afresh, from a folder.
		s.update(func() {
			s.recordFault(p, api.Program_FAULT_HOST, "runs from memory, where an older supervisor could not check it")
		})
		return
	default:
		s.drainAlone(next)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	unchanged := s.isSettled() && maps.Equal(s.fronts, next.fronts) && s.agent == agent && !agent.ended
	if !unchanged || next.wanted.Err() != nil {
		return
	}
	s.handsOverAll = true
	s.save()
	if s.leavesAllToASuccessor() {
		os.Exit(0)
	}
	s.handsOverAll = false
	s.save()
}

// drainBeside leaves new clients to the stand-in, and gives the present ones a whole drain.
func (s *supervisor) drainBeside(next *successor) {
	s.eachFront(next, func(front *proxy.Front) {
		if next.program.uses(front) {
			front.Yield()
		}
	})
	s.drainAlone(next)
}

// drainAlone is for the clients that no stand-in takes: those at a former address, and all of them after a rollback to a version
// that cannot stand in. It looks for a moment without requests, by leaving new clients in the backlog, for as long as one drain lasts.
func (s *supervisor) drainAlone(next *successor) {
	ctx, p, ports := next.wanted, next.program, next.ports
	s.eachFront(next, (*proxy.Front).EndKeepAlive)
	drainEnds := time.Now().Add(p.drainLimit())
	stayed := awaitPresentClients(ctx, ports, p.drainLimit())
	for gap := maxQuietWait; ctx.Err() == nil; gap *= 2 {
		s.eachFront(next, (*proxy.Front).Pause)
		if awaitQuiet(ctx, p, ports, stayed) || !time.Now().Before(drainEnds) {
			return
		}
		// A long request is under way. Others are served meanwhile, and the next pause may find none.
		s.eachFront(next, func(front *proxy.Front) {
			if !next.standsIn || !p.uses(front) {
				front.Resume()
				front.EndKeepAlive()
			}
		})
		wait.Sleep(ctx, min(gap, time.Until(drainEnds)))
		awaitPresentClients(ctx, ports, time.Until(drainEnds))
	}
}

// eachFront changes the fronts for a successor's sake, unless that has been dismissed.
func (s *supervisor) eachFront(next *successor, change func(*proxy.Front)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.successor == next {
		for _, front := range next.fronts {
			change(front)
		}
	}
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
func awaitPresentClients(ctx context.Context, ports map[int]bool, limit time.Duration) (stayed map[uint64]int) {
	stayed, _ = connections()
	poll(ctx, limit, drainPoll, func() bool {
		now, err := connections()
		maps.DeleteFunc(stayed, func(socket uint64, port int) bool { return !ports[port] || (err == nil && now[socket] == 0) })
		return len(stayed) == 0
	})
	return stayed
}

// awaitQuiet waits, for up to maxQuietWait, until this process has no clients but those that have stayed for a whole drain.
func awaitQuiet(ctx context.Context, p *program, ports map[int]bool, stayed map[uint64]int) (quiet bool) {
	poll(ctx, maxQuietWait, quietPoll, func() bool {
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
func poll(ctx context.Context, limit, every time.Duration, done func() bool) {
	ctx, cancel := withRunningTimeout(ctx, limit)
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
