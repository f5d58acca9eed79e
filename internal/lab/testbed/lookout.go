package testbed

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const lookoutPeriod = time.Second

// A lookout follows the processes that programs have logged, so that the history shows those which outstay their time.
type lookout struct {
	// followed has the processes that were alive at the last look, by host and service.
	followed map[[2]string][]followed
	lastLook time.Duration
}

type followed struct {
	// program is what it logs as. A child logs as its parent.
	program history.Process
	alive   func() bool
}

func (l *lookout) heard(p *history.Process) {
	if p.What == history.Started || p.What == history.ForkedAway {
		key := [2]string{p.Host, p.Service}
		l.followed[key] = append(l.followed[key], followed{*p, machine.Follow(cmp.Or(p.Child, p.PID))})
	}
}

// look records the living processes of each host that has more than one program of a service, if a look is due.
func (l *lookout) look(record func(history.Event)) {
	now := clock.Boot()
	if now-l.lastLook < lookoutPeriod {
		return
	}
	l.lastLook = now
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
