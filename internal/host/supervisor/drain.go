package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// unreadyDrain is the least drain of a program that inherits the socket and is stopped before it is ready. It may have
	// accepted a client already.
	unreadyDrain = 500 * time.Millisecond

	// maxIdleWait is how long after its drain a program may live while it never is without a client.
	maxIdleWait = 2 * time.Second
	idlePoll    = time.Millisecond
)

// drain lets a program finish its work before it is killed. It first waits for the program's clients to leave, for up to
// half of the time, because an unmodified program may drop them when it is signalled. The program gets the rest of the
// time to exit. That is measured from the signal, so that a slow first half on a starved host cannot use it up.
func (s *supervisor) drain(p *program, wasReady bool) {
	if p.process.started.Err() == nil {
		return // It is still the starter.
	}
	mending, stopMending := context.WithCancel(context.Background())
	defer stopMending()
	go s.keepSocketListening(mending, p)

	limit := fleet.Millis(p.run.GetDrainMs())
	began := time.Now()
	if p.backend != nil {
		p.awaitClients(limit / 2)
		p.backend.CloseIdleConnections()
	}
	if p.notifier != nil {
		p.notifier.ForgetReady()
	}
	p.process.signal(p.stopSignal())
	if p.inherits() && !wasReady {
		p.process.signal(syscall.SIGCONT) // It may be paused.
	}

	ctx, cancel := withRunningTimeout(p.grace, limit-min(time.Since(began), limit/2))
	defer cancel()
	if p.inherits() && !wasReady {
		first, cancel := withRunningTimeout(ctx, unreadyDrain)
		defer cancel()
		p.process.awaitGone(first)
		p.awaitExitOrServing(ctx)
	} else {
		p.process.awaitGone(ctx)
	}
	if p.inherits() && len(p.process.container.Processes()) > 0 {
		p.freezeWhenIdle()
	}
}

// awaitClients returns when the program has no more clients, the program is gone, or the limit is up.
func (p *program) awaitClients(limit time.Duration) {
	ctx, cancel := withRunningTimeout(p.grace, limit)
	defer cancel()
	go func() {
		p.backend.AwaitClients()
		if p.wantsSteering() {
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

// freezeWhenIdle leaves a program frozen at a moment when it has no client, if such a moment comes. A program that shares
// the socket and ignores its signal accepts clients until it is killed, so a longer drain would not save the last ones.
func (p *program) freezeWhenIdle() {
	ctx, cancel := withRunningTimeout(p.grace, maxIdleWait)
	defer cancel()
	for wait.Sleep(ctx, idlePoll) && !p.freeze(ctx) {
		p.process.signal(syscall.SIGCONT)
	}
}

// freeze stops the program's processes, and reports whether they have no client.
func (p *program) freeze(ctx context.Context) (idle bool) {
	p.process.signal(syscall.SIGSTOP)
	pids := p.process.container.Processes()
	for slices.ContainsFunc(pids, running) && wait.Sleep(ctx, idlePoll) {
	}
	clients, _ := socketsOn(p.front.Addr.Port, connected)
	held, _ := countHeld(pids, clients)
	return held == 0
}

// running reports whether some thread of a process has yet to stop, and so could still finish an accept.
func running(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		stat, _ := os.ReadFile(path)
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		return len(fields) > 0 && bytes.ContainsAny(fields[0], "RSD")
	})
}
