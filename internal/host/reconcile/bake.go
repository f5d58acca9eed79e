package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A supervisor knows how long its program has been healthy, and a reboot loses that. So a host saves that its candidate has served
// a whole bake. That stands until the candidate fails here. Parts of a bake never add up, because the build may be what ended each.

// reviewBake saves that the candidate has served its bake, once the supervisor has confirmed it, or takes that back. It must come
// before countFailures.
func (pv *prover) reviewBake() {
	r, bake := pv.assigned.Release, fleet.Millis(pv.assigned.BakeMs)
	if bake == 0 || !pv.hasCandidate() {
		return
	}
	if pv.hasJustFailed(r) {
		pv.voidBake(r)
		return
	}
	p := pv.serving()
	passing := runs(p, r) && !faulty(p) && p.HealthySinceNs != 0
	if !passing || pv.record(r).GetServedBakeMs() != 0 {
		return
	}
	ends := time.Duration(p.HealthySinceNs) + bake
	switch {
	case time.Duration(pv.supervisor.AtNs) >= ends:
		pv.edit(r).ServedBakeMs = bake.Milliseconds()
	case pv.reached(ends) && pv.supervisor.Done == pv.orders:
		pv.order("the bake should be over, which only the supervisor's present state can show", &api.SupervisorOrder{})
	}
}

// hasJustFailed reports whether a program of the release has run and failed, and that is yet to be counted. One whose supervisor has
// been told to exit, as at a shutdown, has not failed.
func (f *failures) hasJustFailed(r *api.Release) bool {
	f.doubtAdoptedCandidate()
	ranAndFailed := func(p *api.Program) bool {
		return runs(p, r) && f.uncounted(p) && (p.Ran || p.Fault != api.Program_FAULT_HOST)
	}
	return f.program(ranAndFailed) != nil || len(f.lost) > 0 && !f.supervisor.Exiting
}

// voidBake makes the release serve another bake.
func (rs *releases) voidBake(r *api.Release) {
	if rs.record(r).GetServedBakeMs() != 0 {
		rs.edit(r).ServedBakeMs = 0
	}
}

// restsOnEarlierBake reports whether a bake that the host has saved meets the challenge, and the serving program's own health does not.
func (pv *prover) restsOnEarlierBake(c *api.Challenge) bool {
	if c.FailedIn != "" || c.NoFailureIn != "" || pv.hasJustFailed(pv.assigned.Release) {
		return false
	}
	p := pv.serving()
	return p != nil && pv.isCandidate(p) && p.AdoptedNs == 0 && pv.healthyFor(p).Milliseconds() < c.HealthyForMs &&
		pv.record(pv.assigned.Release).GetServedBakeMs() >= c.HealthyForMs
}

// healthyFor is how long a program that passes its checks has done so without a break.
func (pv *prover) healthyFor(p *api.Program) time.Duration {
	return time.Duration(pv.supervisor.AtNs - p.GetHealthySinceNs())
}
