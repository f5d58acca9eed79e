package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// exclusive reports whether programs of the two releases must not run at the same time. It is enough that one says so, or that they
// would write to the same files although the service's file has not chosen that.
func (rs *releases) exclusive(a, b *api.Release) bool {
	share := rs.keepsData(a) && rs.keepsData(b)
	return share && rs.goal.GetForbidsSharing() ||
		a.GetRun().GetReplace() == api.Run_REPLACE_STOP_FIRST || b.GetRun().GetReplace() == api.Run_REPLACE_STOP_FIRST
}

// awaitsExit reports whether the release must wait until a program that it may not run beside has exited. That is any
// program which has processes and is not serving, since stopUnwanted stops all of those.
func (m *Machine) awaitsExit(r *api.Release) bool {
	return m.program(func(p *api.Program) bool {
		return p.Phase != api.Program_PHASE_SERVING && p.Phase != api.Program_PHASE_ENDED && (m.exclusive(p.Release, r) || m.wasInTheWay(p) || m.wasWatched(p))
	}) != nil
}

// makeWay stops the serving program for a successor that is verified and has a permit. The permit is
// discarded, because the old program may take long to exit. The start asks for a new one.
func (m *Machine) makeWay(old *api.Program, next *api.Release, permitEnds time.Duration, why string) {
	if m.uncounted(old) {
		return // the supervisor forgets a program that it has stopped, and its failure with it
	}
	if !m.hasLeftBalancers(old) {
		return
	}
	if !m.exclusive(old.Release, next) {
		delete(m.failedAt, next.Rollout) // Its failures beside that program call for no pause.
		m.obstacle.madeWay = true
	}
	m.permits.discard()
	delete(m.folders, next.Id)
	mayTake := fleet.Millis(max(fleet.DrainFor(old).Ms, m.sentDrains[old.Id].ms)) + m.verifyTakes + m.startTimeout(next)
	m.order("stop "+name(old.Release)+": "+name(next)+" is to start, and "+why, &api.SupervisorOrder{
		Order:   &api.SupervisorOrder_Stop{Stop: old.Id},
		MakeWay: &api.MakeWay{ByNs: int64(permitEnds), HoldClientsMs: mayTake.Milliseconds()},
	})
}

// discard forgets the permit that the host holds, and lets it ask for the next without a pause.
func (p *permits) discard() { p.grant, p.release = nil, "" }
