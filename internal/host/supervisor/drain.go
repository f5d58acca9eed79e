package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// These are for a program that inherits its socket.
const (
	// maxArrivalWait is how long its signal may wait for it to accept its last clients.
	maxArrivalWait = time.Second
	// maxIdleWait is how long after its drain it may go on with the clients that it has.
	maxIdleWait = 2 * time.Second
)

// hurriedExit is how long a program without data has to exit, once later ones have taken its place among those that may be draining.
const hurriedExit = 5 * time.Second

// drain lets a program finish its work. It first waits for the program's clients to leave, for up to half of the time, because an
// unmodified program may drop them when it is signalled. The program gets the rest of the time to exit. That is measured from the
// signal, so that a slow first half on a starved host cannot use it up. If drain returns and there are processes left, they are to be killed.
func (s *supervisor) drain(p *program) {
	if p.process.started.Err() == nil {
		return // It is still the starter.
	}
	var signalled bool // by an earlier supervisor
	s.update(func() {
		signalled = p.status.Signalled
		p.status.DrainBeganNs = cmp.Or(p.status.DrainBeganNs, int64(s.now()))
	})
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
	s.signalToStop(ctx, p, signalled)
	if p.process.awaitGone(ctx) {
		return
	}
	if !fleet.MayKill(p.run) {
		s.logf(p, "has not exited after %v, and is waited for: it has data, and run.drain is not stated", limit)
		s.update(func() { p.status.Overdue = true })
		p.process.awaitGone(p.grace)
	} else if p.inherits() {
		p.awaitClients(maxIdleWait, p.member != nil)
	}
	if !contain.IsEmpty(p.process.container) {
		s.noteKill(p, cmp.Or(context.Cause(p.grace), fmt.Errorf("it had not exited by the end of run.drain, which is %v", limit)))
	}
}

// signalToStop sends the stop signal to all of the program's processes or, with stop_signal_to: main, to the command's own. The others then get
// it when that one has exited. No signal is repeated, since many programs take a second one as an order to exit without saving.
func (s *supervisor) signalToStop(ctx context.Context, p *program, alreadySent bool) {
	if p.run.GetSignalMainFirst() && p.process.exited.Err() == nil {
		if !alreadySent {
			signalMain(p.process.pid, p.run, p.stopSignal())
		}
		go func() {
			if wait.For(p.grace, p.process.exited.Done()) {
				p.process.signal(p.grace, p.stopSignal())
			}
		}()
	} else if !alreadySent {
		p.process.signal(ctx, p.stopSignal())
	}
	s.update(func() {
		p.status.Signalled = true
		if fleet.KeepsData(p.run) {
			s.save()
		}
	})
}

// signalMain signals only the process that runs a program's command, given the program's first one. A container's init is told too, which
// passes nothing on while the command runs.
func signalMain(first int, run *api.Run, signal syscall.Signal) {
	if run.GetRuntime() != api.Run_RUNTIME_CONTAINER {
		_ = syscall.Kill(first, signal)
	} else if init := contain.EldestChild(first); init != 0 {
		_ = syscall.Kill(init, signal)
		if main := contain.EldestChild(init); main != 0 {
			_ = syscall.Kill(main, signal)
		}
	}
}

// drainingPrograms returns the programs that have been told to stop, oldest first. The caller holds mu.
func (s *supervisor) drainingPrograms() []*program {
	return slices.DeleteFunc(slices.Clone(s.programs), func(p *program) bool { return !p.draining() })
}

// boundDraining cuts short the drains of the oldest programs, if there are more than the settings allow. They are signalled at once,
// and those without data are killed soon after. The caller holds mu.
func (s *supervisor) boundDraining(newest *api.Run) {
	draining, most := s.drainingPrograms(), fleet.MaxDraining(newest)
	for _, p := range draining[:max(len(draining)-most, 0)] {
		if p.patience.Err() != nil {
			continue
		}
		p.endPatience()
		if !fleet.KeepsData(p.run) {
			go func() {
				ctx, cancel := withRunningTimeout(p.grace, hurriedExit)
				defer cancel()
				<-ctx.Done()
				p.endGrace(fmt.Errorf("later programs were draining, and run.max_draining is %d", most))
			}()
		}
	}
}

// roomToStart returns an error if too many programs with data have yet to exit. They cannot be killed to make room. The caller holds mu.
func (s *supervisor) roomToStart(run *api.Run) error {
	saving := slices.DeleteFunc(s.drainingPrograms(), func(p *program) bool { return !fleet.KeepsData(p.run) })
	if most := fleet.MaxDraining(run); len(saving) > most {
		return fmt.Errorf("was not started: %d earlier programs have yet to exit, and run.max_draining is %d", len(saving), most)
	}
	return nil
}

func (p *program) drainLimit() time.Duration { return fleet.Millis(p.run.GetDrainMs()) }

// awaitClients returns when the program has no more clients, the program is gone, or the limit is up. Those that did not come through
// the router count only if direct is set.
func (p *program) awaitClients(limit time.Duration, direct bool) {
	ctx, cancel := withRunningTimeout(p.patience, limit)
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
