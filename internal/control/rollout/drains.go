package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// chooseDrains returns those of the hosts under an order to drain that get their turns now. A host that is down takes no place.
func (r *replicas) chooseDrains(svc *state.Service, ordered *roaring.Bitmap, budget *turnBudget) *roaring.Bitmap {
	if ordered.IsEmpty() {
		return roaring.New()
	} else if fleet.IsDataService(svc.Spec.Run) { // It stops no program, and so needs no turn.
		return roaring.AndNot(ordered, r.stillReading(svc))
	}
	if !fleet.BoundsUnavailable(svc.TurnPolicy()) { // One goes at a time, however many others are down.
		budget.places = 1 - int(roaring.And(svc.Drained(), r.Reports.Present()).AndCardinality(roaring.AndNot(r.members, r.stopped)))
	}
	// A host that says nothing of its program, or cannot check it, may well be serving.
	serving := roaring.Or(r.healthy, r.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_UNCHECKED))
	down := roaring.AndNot(ordered, serving)
	hopeless := roaring.AndNot(r.ended, r.failing) // One that has only crashed again is about to be back, and its shard may need it.
	chosen := roaring.Or(roaring.And(down, hopeless), budget.spared(roaring.AndNot(down, hopeless)))
	return r.withinProgramsBounds(svc, roaring.Or(chosen, budget.choose(roaring.And(ordered, serving))))
}

// withUndrainedReader returns the hosts on which some reader of a data service has not had its turn to drain, whether or not it is up.
func (t *Term) withUndrainedReader(data *state.Service) *roaring.Bitmap {
	hosts := roaring.New()
	for _, reader := range t.State.Readers(data) {
		hosts.Or(roaring.AndNot(reader.Members(), reader.Drained()))
	}
	return hosts
}

// stillReading returns those hosts, and the ones on which a reader has had its turn and may yet have it taken back.
func (t *Term) stillReading(data *state.Service) *roaring.Bitmap {
	hosts := t.withUndrainedReader(data)
	for _, reader := range t.State.Readers(data) {
		hosts.Or(t.Reports.HostsWithAny(reader.Name(), api.Fact_KIND_SERVES))
	}
	return hosts
}

func (r *replicas) noteDrained(drained, stopped *roaring.Bitmap) {
	r.yetToStop.Or(roaring.AndNot(drained, r.drained))
	r.yetToStop.And(roaring.AndNot(drained, stopped))
	r.drained = drained
}

// Stopped returns the drained hosts, without those that may still be serving.
func (t *Tracker) Stopped(svc *state.Service) *roaring.Bitmap {
	if t.replicas.goal == nil {
		return svc.Drained()
	}
	return roaring.AndNot(roaring.And(svc.Drained(), t.replicas.drained), t.replicas.yetToStop)
}

// DrainWaitsFor returns the hosts that are down, if a drain is waiting and they use up rollout.max_unavailable.
func (t *Tracker) DrainWaitsFor(svc *state.Service) *roaring.Bitmap {
	r, waiting := t.replicas, roaring.AndNot(svc.ToDrain(), svc.Drained())
	if r.goal == nil || waiting.IsEmpty() || !r.HadTimeForReports() {
		return roaring.New()
	}
	budget := r.idleBudget(svc)
	if waiting.AndNot(budget.needed(waiting)); filter(waiting, budget.hasPlaceFor).IsEmpty() && !waiting.IsEmpty() {
		return roaring.AndNot(budget.unavailable, r.switching.hosts)
	}
	return roaring.New()
}

// IsStopping reports whether a host's program is about to be stopped, or the host is drained and has yet to say that it runs nothing.
func (t *Tracker) IsStopping(svc *state.Service, host uint32) bool {
	if svc.Drained().Contains(host) && t.Reports.Present().Contains(host) {
		return !t.HadTimeForReports() || t.replicas.goal != svc.Goal || !t.replicas.stopped.Contains(host)
	}
	return t.Reports.Hosts(svc.Name(), api.Fact_KIND_STOPPING, "").Contains(host)
}

// EndDrains returns the command that ends the drains which have lasted as long as their orders said, or nil.
func (t *Term) EndDrains() *api.Command {
	if t.Now() < t.checkDrainsAt {
		return nil
	}
	t.checkDrainsAt = t.Now() + checkSilenceEvery
	if expired := t.State.ExpiredDrains(t.Stamp.FleetMs); !expired.IsEmpty() {
		return &api.Command{Kind: &api.Command_EndDrains{EndDrains: fleet.EncodeHosts(expired)}}
	}
	return nil
}
