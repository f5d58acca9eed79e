package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// exclusive reports whether programs of the two releases must not run at the same time. It is enough that one says so.
func exclusive(a, b *api.Release) bool {
	return a.GetRun().GetReplace() == api.Run_REPLACE_STOP_FIRST || b.GetRun().GetReplace() == api.Run_REPLACE_STOP_FIRST
}

// awaitsExit reports whether the release must wait for a program that is on its way out. That is any program that has
// processes and does not serve: clearAway stops those.
func (m *Machine) awaitsExit(r *api.Release) bool {
	return m.program(func(p *api.Program) bool {
		return p.Phase != api.Program_PHASE_SERVING && p.Phase != api.Program_PHASE_ENDED && exclusive(p.Release, r)
	}) != nil
}

// makeWay stops the program that serves, for a release that is verified and has a permit. The permit is used up: the
// old program may take long to exit, and the start asks for another.
func (m *Machine) makeWay(old *api.Program, next *api.Release, permitEnds time.Duration) {
	if faulty(old) && !m.judged(old) {
		return // the supervisor forgets a program that it has stopped, and its failure with it
	}
	m.permits.discard()
	mayTake := fleet.Millis(old.Release.GetRun().GetDrainMs()) + m.readTakes + m.startTimeout(next)
	m.order("stop "+name(old.Release)+": "+name(next)+" is to start, and the two must not run at once", &api.SupervisorOrder{
		Order:   &api.SupervisorOrder_Stop{Stop: old.Id},
		MakeWay: &api.MakeWay{ByNs: int64(permitEnds), HoldClientsMs: mayTake.Milliseconds()},
	})
}

// discard forgets the permit that the host holds, and lets it ask for the next without a pause.
func (p *permits) discard() { p.grant, p.release = nil, "" }

// maxSnagsUnserved is how many errors of the host's own a stop-first release may meet in a row. They take about 3 s.
const maxSnagsUnserved = 6

// A detour takes a host back to its fallback for a while, because errors of its own keep it from starting the goal's
// release and nothing serves meanwhile. It says nothing against the release.
type detour struct {
	rollout, why string
	times        int
	until        time.Duration
}

// considerDetour follows each error of the host's own.
func (m *Machine) considerDetour(r *api.Release) {
	release, fallback := m.assigned.Release, m.assigned.Fallback
	switch {
	case m.hostError.count < maxSnagsUnserved || fallback == nil || !exclusive(release, fallback):
	case r.Id == release.Id:
		if m.detour.rollout != release.Rollout {
			m.detour = detour{rollout: release.Rollout}
		}
		m.detour.why, m.detour.until = m.hostError.why, m.now+doubled(firstRest, m.detour.times, maxRest)
		m.detour.times++
	case r.Id == fallback.Id:
		m.detour = detour{} // the fallback fares no better
	}
}

func (m *Machine) onDetour() bool {
	fallback := m.assigned.Fallback
	return fallback != nil && m.detour.rollout == m.assigned.Release.Rollout && !m.lacks(fallback) &&
		!m.record(fallback).GetGaveUp() && !m.reached(m.detour.until)
}
