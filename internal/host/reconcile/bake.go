package reconcile

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A supervisor knows how long its program has been healthy, and a reboot loses that. So a host saves that its candidate has served
// a whole bake. That stands until the candidate fails here. Parts of a bake never add up, because the build may be what ended each.

// reviewBake saves that the candidate has served its bake, once the supervisor has confirmed it.
func (pv *prover) reviewBake() {
	r, p, bake := pv.assigned.Release, pv.serving(), fleet.Millis(pv.assigned.BakeMs)
	if bake == 0 || !pv.hasCandidate() {
		return
	}
	if pv.hasUncountedFailure(r) { // Counting it must wait for the build to be verified, and a reboot could come first.
		pv.voidBake(r)
		return
	}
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

// voidBake makes the release serve another bake.
func (rs *releases) voidBake(r *api.Release) {
	if rs.record(r).GetServedBakeMs() != 0 {
		rs.edit(r).ServedBakeMs = 0
	}
}

// hasServedBake reports whether the program is the candidate's, and that has served a bake of this length here and not failed since.
func (pv *prover) hasServedBake(p *api.Program, bakeMs int64) bool {
	unblemished := !faulty(p) && !pv.hasUncountedFailure(p.Release) && len(pv.lost) == 0 && p.AdoptedNs == 0
	return pv.isCandidate(p) && unblemished && pv.record(pv.assigned.Release).GetServedBakeMs() >= bakeMs
}
