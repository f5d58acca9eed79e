package train

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Broken canaries look just like an outage. So when they have been failing the stable release for a while, a counted host is borrowed to
// try it beside them. If that host passes while they go on failing, the fault is theirs: the incident ends, and they stay doubted.

// doubtCanariesAfter is how long an incident is left to the canaries alone.
const doubtCanariesAfter = 30 * time.Second

// canariesProbe reports whether there are canaries to probe an incident, so that a borrowed host only checks on them.
func (k *Canaries) canariesProbe(svc *state.Service, incident *api.Incident) bool {
	hosts := roaring.And(k.HostsInRegions(incident.GetRegions()), svc.Canaries())
	return !hosts.IsEmpty() && (!k.HadTimeForReports() || hosts.Intersects(k.Reports.Present()))
}

// canariesFailedSince reports whether a run of the stable release, begun at some time or later, has failed on canaries.
func (k *Canaries) canariesFailedSince(svc *state.Service, since time.Duration) bool {
	for _, run := range slices.Backward(svc.CanaryRuns) {
		if fleet.Millis(run.Ended.FleetMs) < since {
			break
		}
		if run.Commit == "" && run.Result == api.CanaryRun_RESULT_FAILED && fleet.Millis(run.Started.FleetMs) >= since && k.ranOnCanaries(svc, run) {
			return true
		}
	}
	return false
}

func (k *Canaries) ranOnCanaries(svc *state.Service, run *api.CanaryRun) bool {
	return k.State.HostsNamed(run.Hosts).Intersects(svc.Canaries())
}

// mayBeTheCanaries reports whether it is time to ask a counted host. That is much later if its healthy program would have to be stopped.
func (k *Canaries) mayBeTheCanaries(svc *state.Service, incident *api.Incident) bool {
	patience := doubtCanariesAfter
	if svc.Spec.Run.Replace == api.Run_REPLACE_STOP_FIRST {
		patience = restAfterTimeout
	}
	began := fleet.Millis(incident.Began.FleetMs)
	return k.Now() >= began+patience && k.canariesFailedSince(svc, began)
}

// checkOnCanaries keeps the borrowed host trying the stable release, and nothing else.
func (k *Canaries) checkOnCanaries(svc *state.Service, incident *api.Incident) []placement {
	i := slices.IndexFunc(k.groups, func(g *canaryGroup) bool { return g.Borrowed && g.free && !g.live.IsEmpty() })
	if i < 0 || svc.StableIn(int(k.groups[i].Stage)) == nil ||
		k.Now() < fleet.Millis(k.groups[i].Freed.GetFleetMs())+fleet.ProbePause(k.Now()-fleet.Millis(incident.Began.FleetMs)) {
		return nil
	}
	return []placement{runOn(svc, k.groups[i], nil)}
}

// holdsBack reports whether a round's ending must wait. The borrowed host may only be the first to see that an outage is over, and the train
// would then leave before the canaries are trusted again. So its pass counts once they have failed after it.
func (k *Canaries) holdsBack(svc *state.Service, round *rollout.Round, end *api.EndCanaryRound) bool {
	if end == nil || !k.groups[round.Groups[0]-1].Borrowed || !k.besideCanaries {
		return false
	}
	if end.Sides[0].Result == api.CanaryRun_RESULT_FAILED {
		k.borrowedPassedAt = 0
	}
	if end.Sides[0].Result != api.CanaryRun_RESULT_PASSED {
		return false
	}
	k.borrowedPassedAt = cmp.Or(k.borrowedPassedAt, k.Now())
	return !k.canariesFailedSince(svc, k.borrowedPassedAt)
}
