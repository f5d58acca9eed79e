package testbed

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const trackerPeriod = time.Second

// A processTracker follows the processes that programs have logged, so that the history shows any that are still alive after
// they should have been stopped.
type processTracker struct {
	// followed holds the processes that were alive at the last poll, by host and service.
	followed map[[2]string][]followed
	lastPoll time.Duration
}

type followed struct {
	// program identifies the process in the history. A forked child has its parent's identity.
	program history.Process
	alive   func() bool
}

func (l *processTracker) observe(p *history.Process) {
	if p.What == history.Started || p.What == history.ForkedAway {
		key := [2]string{p.Host, p.Service}
		l.followed[key] = append(l.followed[key], followed{*p, machine.Follow(cmp.Or(p.Child, p.PID))})
	}
}

// poll records the live processes of each host that has more than one program of a service. It does so at most once every
// trackerPeriod.
func (l *processTracker) poll(record func(history.Event)) {
	now := clock.Boot()
	if now-l.lastPoll < trackerPeriod {
		return
	}
	l.lastPoll = now
	for key, all := range l.followed {
		all = slices.DeleteFunc(all, func(f followed) bool { return !f.alive() })
		l.followed[key] = all
		if !slices.ContainsFunc(all, func(f followed) bool { return f.program.PID != all[0].program.PID }) {
			continue
		}
		for _, f := range all {
			f.program.What = history.Alive
			record(history.Event{At: now, Process: &f.program})
		}
	}
}
