package rollout

import (
	"cmp"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has what the leader and the train ask about a service's turns.

// ObserveReplicas must come before every decision, and before each goal is published.
func (t *Tracker) ObserveReplicas(svc *state.Service) { t.replicas.look(svc) }

// ChangeTurns returns the command that gives or takes back turns outside a wave, or nil.
func (t *Tracker) ChangeTurns(svc *state.Service) *api.Command { return t.deferrals.decide(svc) }

// FollowTurns must come after the decisions. It returns the challenges for the replicas on which turns rest, and a value for
// Decision.AgainWithin.
func (t *Tracker) FollowTurns(svc *state.Service) (challenges []*api.Challenge, againWithin time.Duration) {
	r, last := t.replicas, t.deferrals.last()
	if r.goal == nil {
		return nil, 0
	}
	challenges = r.callWitnesses(svc)
	timed := len(r.witnesses.calls) > 0 || !r.rejoining.hosts.IsEmpty() || last.atRisk || last.due && r.tooSoon(svc)
	switch {
	case timed:
		t.WakeAt(svc.Name(), max(r.nextLook, t.Now()+StepEvery))
		return challenges, Urgently
	case last.due:
		return challenges, Urgently
	case !r.switching.hosts.IsEmpty() || fleet.KeepsReplicas(svc.TurnPolicy()) && !r.unconfirmed.IsEmpty():
		return challenges, Leisurely
	}
	return challenges, 0
}

// WithholdsPermit reports whether a permit must wait, because it could stop a shard's last replica before its turn has been taken back.
func (t *Tracker) WithholdsPermit(svc *state.Service, want *api.Activation) bool {
	return t.deferrals.withholds(svc, want)
}

// StrandedHosts returns the healthy hosts that no rollout could switch until other replicas of their shards return.
func (t *Tracker) StrandedHosts() *roaring.Bitmap {
	return cmp.Or(t.deferrals.last().stranded, roaring.New())
}

// NeededReplicas returns the hosts that are due to switch or to drain, and wait for their shards' sake.
func (t *Tracker) NeededReplicas(svc *state.Service) *roaring.Bitmap {
	needed := cmp.Or(t.deferrals.last().needed, roaring.New())
	if track.TakingTurnsBack(svc.Turns) && t.turnsBack.value.needed != nil {
		return roaring.Or(needed, t.turnsBack.value.needed)
	} else if p := t.progressOf(svc.Running()); p != nil {
		return roaring.Or(needed, p.neededInWaves())
	} else if len(svc.Queue()) > 0 {
		return roaring.Or(needed, t.StrandedHosts())
	}
	return needed
}

// IsNeeded reports whether a host is among those.
func (t *Tracker) IsNeeded(svc *state.Service, host uint32) bool {
	return t.replicas.goal != nil && t.NeededReplicas(svc).Contains(host)
}

// MarkOfTurns stands in a status's mark for the hosts that wait to drain, and for those that their shards need.
func (t *Tracker) MarkOfTurns(svc *state.Service) uint64 {
	if t.replicas.goal == nil {
		return 0
	}
	return 7*t.Stopped(svc).Checksum() + 5*t.DrainWaitsFor(svc).Checksum() + 3*svc.ToDrain().Checksum() + t.NeededReplicas(svc).Checksum()
}

// ShardThatNeeds names a shard that cannot spare a host, or is empty.
func (t *Tracker) ShardThatNeeds(svc *state.Service, host uint32) string {
	if t.replicas.goal == nil {
		return ""
	}
	return t.replicas.floors(fleet.LabelBounds(svc.TurnPolicy())).neededBy(host)
}

// Dispensable returns those of some hosts that are down, or that their shards can do without.
func (t *Tracker) Dispensable(svc *state.Service, hosts *roaring.Bitmap) *roaring.Bitmap {
	if r := t.replicas; r.goal != nil {
		return roaring.AndNot(hosts, r.floors(fleet.LabelBounds(svc.TurnPolicy())).needed(roaring.And(hosts, r.healthy)))
	}
	return hosts
}

func (t *Term) whyNeeded(svc *state.Service, host uint32) string {
	return fmt.Sprintf("waits, since %s has no healthy replica to spare", cmp.Or(t.Tracker(svc.Name()).ShardThatNeeds(svc, host), "its shard"))
}
