package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file is the only one that says which hosts use up a service's rollout.max_unavailable. Waves, rollbacks, drains, unpins and the turns
// that hosts ask for all go by it. See journal/one-budget-of-turns.md.

// unavailable returns the counted hosts that report and are down, and every host that a turn has taken down or may yet. A counted host that
// falls silent in its turn keeps its place. One that is out of the count has a place only while its turn is getting somewhere.
func (r *replicas) unavailable(svc *state.Service, counted *roaring.Bitmap) *roaring.Bitmap {
	present, healthy := r.Reports.Present(), r.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_HEALTHY)
	down := roaring.AndNot(roaring.And(counted, present), healthy)

	withTurn := roaring.Or(fleet.Hosts(svc.Turns.GetAdmitted()), r.resumed)
	if track.TakingTurnsBack(svc.Turns) { // A waiting host goes back by itself unless it is steady on the release that it is to leave.
		withTurn.Or(roaring.And(fleet.Hosts(svc.Turns.Waiting), present))
	}
	withTurn.And(roaring.Or(counted, healthy))
	withTurn.And(roaring.AndNot(svc.Members(), roaring.Or(svc.Drained(), r.steady)))
	return roaring.FastOr(down, withTurn, roaring.And(r.switching.hosts, present))
}

// inTurn returns the hosts that have yet to finish a turn. One that was down when it got that may have come up since, and be about to stop.
func (r *replicas) inTurn() *roaring.Bitmap { return roaring.Or(r.switching.hosts, r.admitted) }

// noteAdmitted follows the hosts that a wave or a rollback has given turns. One that falls silent in its turn keeps that for a while.
func (r *replicas) noteAdmitted(svc *state.Service, now standing) {
	present := r.Reports.Present()
	silent := roaring.AndNot(r.admitted, present)
	silent.AndNot(r.presence.silent.joinedBy(silent, r.Now()-silentTurn))
	r.admitted = roaring.And(fleet.Hosts(svc.Turns.GetAdmitted()), roaring.Or(present, silent))
	r.admitted.AndNot(roaring.Or(now.steady, now.ended))
}

// takenByData returns the hosts on which the turns of other services, or of the program's other tracks, may stop a program. It leaves
// out those that the program's own turns have taken already.
func (r *replicas) takenByData(program, chooser *state.Service) *roaring.Bitmap {
	hosts, promised := roaring.AndNot(r.restartsInTurn(program), r.asking), r.promisedToOthers(program, chooser)
	if chooser.Name() == program.Name() { // Only its own promise is of use to a host that asks.
		promised.AndNot(r.asking)
	}
	hosts.Or(promised)
	hosts.And(roaring.AndNot(r.members, r.switching.hosts))
	return hosts
}

// idleBudget is the budget for the turns of hosts in any stage.
func (r *replicas) idleBudget(svc *state.Service) *turnBudget {
	policy := svc.TurnPolicy()
	return r.budget(policy.MaxUnavailable, fleet.LabelBounds(policy), r.members, r.unavailable(svc, roaring.AndNot(svc.Counted(), r.unstarted)))
}

// budgetOfTurns is the budget for the stages in which hosts take turns.
func (t *Term) budgetOfTurns(svc *state.Service, total *api.Amount, bounds []fleet.LabelBound, unavailable *roaring.Bitmap) *turnBudget {
	whole := roaring.AndNot(t.stagesTakingTurns(svc), svc.Main().Canaries())
	return t.Tracker(svc.Name()).replicas.budget(total, bounds, whole, roaring.Or(unavailable, t.downOnOtherTracks(svc)))
}
