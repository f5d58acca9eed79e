package supervisor

import (
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// These are for a program that inherits its socket.
const (
	// maxArrivalWait is how long its signal may wait for it to accept its last clients.
	maxArrivalWait = time.Second
	// maxIdleWait is how long after its drain it may go on with the clients that it has.
	maxIdleWait = 2 * time.Second
)

// drain lets a program finish its work before it is killed. It first waits for the program's clients to leave, for up to
// half of the time, because an unmodified program may drop them when it is signalled. The program gets the rest of the
// time to exit. That is measured from the signal, so that a slow first half on a starved host cannot use it up.
func (s *supervisor) drain(p *program) {
	if p.process.started.Err() == nil {
		return // It is still the starter.
	}
	limit := p.drainLimit()
	began := time.Now()
	if p.member != nil {
		p.awaitArrivals(min(limit/4, maxArrivalWait))
	}
	if p.backend != nil {
		p.awaitClients(limit/2-min(time.Since(began), limit/4), p.wantsSteering())
		p.backend.CloseIdleConnections()
	}

	ctx, cancel := withRunningTimeout(p.grace, limit-min(time.Since(began), limit/2))
	defer cancel()
	p.process.signal(ctx, p.stopSignal())
	if !p.process.awaitGone(ctx) && p.inherits() {
		p.awaitClients(maxIdleWait, p.member != nil)
	}
}

func (p *program) drainLimit() time.Duration { return fleet.Millis(p.run.GetDrainMs()) }

// awaitClients returns when the program has no more clients, the program is gone, or the limit is up. Those that did not come through
// the router count only if direct is set.
func (p *program) awaitClients(limit time.Duration, direct bool) {
	ctx, cancel := withRunningTimeout(p.grace, limit)
	defer cancel()
	go func() {
		p.backend.AwaitClients()
		if direct {
			p.awaitSteeredClients(ctx)
		}
		cancel()
	}()
	p.process.awaitGone(ctx)
}

func stopSignal(name string) syscall.Signal {
	name = strings.TrimPrefix(strings.ToUpper(name), "SIG")
	if signal := unix.SignalNum("SIG" + name); signal != 0 {
		return signal
	}
	// An image may give a number, or a real-time signal as the C library counts them.
	const firstRealTime, last = 34, 64
	digits, realTime := strings.CutPrefix(name, "RTMIN+")
	number, err := strconv.Atoi(digits)
	if realTime {
		number += firstRealTime
	}
	if err == nil && number > 0 && number <= last {
		return syscall.Signal(number)
	}
	return syscall.SIGTERM
}
