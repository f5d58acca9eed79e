package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// standsInWithin is how long a successor may take to offer to stand in.
const standsInWithin = 10 * time.Second

// A successor is the process to which this supervisor is trying to hand over. standin.go has its side.
type successor struct {
	program *program                // the one that serves
	fronts  map[string]*proxy.Front // those whose sockets it has inherited
	ports   map[int]bool            // where this supervisor may have clients

	process  *os.Process
	to, from *os.File        // its stdin and its stdout
	wanted   context.Context // ends when it is dismissed, or exits
	giveUp   context.CancelFunc
	offered  chan struct{} // closed when it has offered to stand in
	standsIn bool          // it has been told to; guarded by supervisor.mu
}

var errNotServing = errors.New("the program no longer serves")

// startSuccessor starts a supervisor that takes over when this one exits.
func (s *supervisor) startSuccessor(p *program, binary *os.File, origin string) (next *successor, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p == nil || s.serving != p {
		return nil, errNotServing
	}
	next = &successor{program: p, fronts: maps.Clone(s.fronts), ports: maps.Clone(s.formerPorts), offered: make(chan struct{})}
	var files []*os.File
	defer func() { closeAll(files) }()
	add := func(file *os.File, failure error) {
		files, err = append(files, file), errors.Join(err, failure)
	}
	add(s.listener.File())
	add(copyOf(lockFD))
	add(copyOf(runLockFD))
	for _, front := range s.fronts {
		next.ports[front.Addr.Port] = true
		add(front.File())
	}
	stdin, to, noInput := os.Pipe()
	from, stdout, noOutput := os.Pipe()
	defer closeAll([]*os.File{stdin, stdout})
	if err = errors.Join(err, noInput, noOutput); err == nil {
		path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), binary.Fd())
		cmd := supervisorCommand(path, s.dir, s.runDir, origin, files[0], files[1], files[2], files[3:])
		cmd.Env = append(cmd.Env, fmt.Sprint(predecessorEnv, "=", os.Getpid()))
		cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, stdout, os.Stderr
		err = contain.StartApart(s.containers, cmd)
		next.process, next.to, next.from = cmd.Process, to, from
	}
	if err != nil {
		closeAll([]*os.File{to, from})
		return nil, err
	}
	next.wanted, next.giveUp = context.WithCancel(s.finished)
	next.follow()
	s.successor = next
	return next, nil
}

// follow makes the successor count as a client of the program, for as long as it may be passing any to it.
func (n *successor) follow() {
	hasNoClients := func() {}
	if backend := n.program.backend; backend != nil {
		hasNoClients = backend.AddClient()
	}
	go func() {
		defer hasNoClients()
		defer n.from.Close()
		if hear(n.from) == offersToStandIn {
			close(n.offered)
			hear(n.from)
		}
	}()
	go func() {
		_, _ = n.process.Wait()
		n.giveUp()
	}()
}

// awaitStandIn reports whether the successor takes new clients from now on.
func (s *supervisor) awaitStandIn(next *successor) bool {
	ctx, cancel := withRunningTimeout(next.wanted, standsInWithin)
	defer cancel()
	select {
	case <-ctx.Done():
		return false
	case <-next.offered:
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next.standsIn = s.successor == next && say(next.to, isToStandIn)
	return next.standsIn
}

// dismissSuccessor ends an attempt to hand over. The caller holds mu, and the record is up to date.
func (s *supervisor) dismissSuccessor() {
	next := s.successor
	if next == nil {
		return
	}
	s.successor = nil
	next.giveUp()
	for _, front := range next.fronts {
		if slices.Contains(slices.Collect(maps.Values(s.fronts)), front) {
			front.Resume()
		}
	}
	if !next.standsIn || !say(next.to, isDismissed) {
		_ = next.process.Kill()
	}
	next.to.Close()
}

func copyOf(fd int) (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "lock"), nil
}
