package supervisor

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/health"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// With the inherit front, programs share one socket. Any of them may answer a check, and any of them can shut the socket down.

var errSharesSocket = notMade{errors.New("another program shares its socket")}

// whenAlone makes a check only if no other program can answer it.
func (s *supervisor) whenAlone(p *program, check health.Check) health.Check {
	return func(ctx context.Context) error {
		if s.alone(p) {
			if err := check(ctx); s.alone(p) {
				return err
			}
		}
		return errSharesSocket
	}
}

// alone reports whether nothing but the program can accept from its socket. A second program of a release that is serving well counts
// as alone, since the answer is that release's either way.
func (s *supervisor) alone(p *program) bool {
	var leaving []*program
	s.mu.Lock()
	shared := slices.ContainsFunc(s.programs, func(q *program) bool {
		switch {
		case q == p || q.front == nil || q.front != p.front && !q.front.Overlaps(p.front) || q.status.Phase == api.Program_PHASE_ENDED:
			return false
		case q.draining() && q.status.Pid != 0:
			leaving = append(leaving, q)
			return false
		}
		return q != s.serving || q.status.Fault != api.Program_FAULT_UNSPECIFIED || !proto.Equal(q.order.GetRelease(), p.order.GetRelease())
	})
	s.mu.Unlock()
	return !shared && !slices.ContainsFunc(leaving, (*program).holdsSocket)
}

// holdsSocket reports whether the program may still have its front's socket open.
func (p *program) holdsSocket() bool {
	if !p.inherits() {
		return false
	}
	held, hidden := countHeld(p.process.container.Processes(), map[string]bool{p.front.SocketName(): true})
	return held > 0 || hidden
}

// mendSocket makes the program's socket listen again, if some program has shut it down.
func (s *supervisor) mendSocket(p *program) {
	if !p.inherits() {
		return
	}
	s.mu.Lock()
	mended := p.front.KeepListening()
	if mended {
		for _, q := range s.programs {
			if q.inherits() && q.front == p.front && q.status.Pid != 0 {
				q.mayHaveStoppedAccepting = true
				q.lostSocketToAnother = q.lostSocketToAnother || slices.ContainsFunc(s.programs, func(other *program) bool {
					return other != q && other.inherits() && other.front == p.front && other.status.Phase != api.Program_PHASE_ENDED
				})
			}
		}
	}
	s.mu.Unlock()
	if mended {
		s.logf(p, "had its inherited socket shut down, which turns clients away; it listens again. A program must close that socket, and not call shutdown on it")
	}
}

// keepSocketListening mends the socket until the context ends. Many servers shut theirs down as they exit, to wake accept.
func (s *supervisor) keepSocketListening(ctx context.Context, p *program) {
	for p.inherits() && wait.Sleep(ctx, idlePoll) {
		s.mendSocket(p)
	}
}

// stillAccepts is the check that a program has not given up on its socket because that was shut down for a moment.
func (s *supervisor) stillAccepts(p *program) health.Check {
	return func(ctx context.Context) error {
		s.mendSocket(p)
		s.mu.Lock()
		doubted := p.mayHaveStoppedAccepting
		s.mu.Unlock()
		if !doubted {
			return nil
		}
		err := s.whenAlone(p, p.acceptsAClient)(ctx)
		if err == nil {
			s.mu.Lock()
			p.mayHaveStoppedAccepting, p.lostSocketToAnother = false, false
			s.mu.Unlock()
		}
		return err
	}
}

// acceptsAClient connects and hangs up. Only a program that has accepted the connection can answer or close it.
func (p *program) acceptsAClient(ctx context.Context) error {
	conn, err := p.backend.Dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = conn.(*net.TCPConn).CloseWrite()
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF && !errors.Is(err, syscall.ECONNRESET) {
		return err
	}
	return nil
}

// awaitExitOrServing is for a program that was signalled before it was ready. It returns once that must be killed, lest it go on to serve, or
// when the context ends. One that has closed its socket can take no client. One that has not is killed unless it may be saving its
// data, and then as soon as it turns out to be serving.
func (p *program) awaitExitOrServing(ctx context.Context) {
	var earlier map[string]openSocket
	for p.holdsSocket() {
		clients, _ := socketsOn(p.front.Addr.Port, connected)
		held, _ := findHeld(p.process.container.Processes(), clients)
		if earlier == nil {
			earlier = held
		}
		for name := range held {
			if _, known := earlier[name]; !known {
				return
			}
		}
		if !p.isStateful() || p.notifier.SaidReady() || !wait.Sleep(ctx, idlePoll) {
			return
		}
	}
	p.process.awaitGone(ctx)
}

// awaitNotice reports whether the program said READY=1 within the limit, and for how long it was paused, which does not count.
//
// Such a program takes traffic when it chooses, and not at a switch. So until it has done that, it runs only while it has a permit. It
// is paused whenever one runs out, and stays so if its host is cut off or its rollout has ended.
func (s *supervisor) awaitNotice(ctx context.Context, p *program, limit time.Duration) (paused time.Duration, ready bool) {
	starting, markReady := context.WithCancel(ctx)
	defer markReady()
	go func() {
		if p.notifier.AwaitReady(starting, p.template.uid()) {
			markReady()
		}
	}()
	needsPermits := p.order.GetRenewable()
	for left := limit; left > 0 && starting.Err() == nil; {
		s.mu.Lock()
		permitted := p.permitEnds - fleet.PermitMargin - s.now()
		s.mu.Unlock()
		if needsPermits && permitted <= 0 {
			began := s.now()
			needsPermits = s.pause(starting, p)
			if ctx.Err() == nil {
				p.process.signal(syscall.SIGCONT) // Otherwise its drain does this, after the stop signal.
			}
			paused += s.now() - began
			continue
		}
		// As in withRunningTimeout, a slice that ends very late shows that the host did not run, and counts for little.
		slice, began := min(left, max(limit/10, time.Millisecond)), s.now()
		if needsPermits {
			slice = min(slice, permitted)
		}
		wait.Sleep(starting, slice)
		if s.now()-began > slice+max(slice/2, minLateness) {
			slice /= 10
		}
		left -= max(slice, time.Millisecond)
	}
	return paused, starting.Err() != nil && ctx.Err() == nil
}

// pause stops the program until it has a further permit, or the context ends. If the program has a client, it has begun to serve
// within its permit and needs no more. Pause then returns false at once.
func (s *supervisor) pause(ctx context.Context, p *program) bool {
	// A thread that waits for a child of vfork cannot stop until that child goes on.
	stopping, cancel := context.WithTimeout(ctx, fleet.PermitMargin)
	defer cancel()
	if !p.freeze(stopping) {
		return false
	}
	for ctx.Err() == nil && s.awaitPermit(ctx, p) == 0 {
	}
	return true
}
