package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host keeps a healthy program that was rolled back if the stable release fails to start beside it. That program may hold a lock, or it may
// have migrated a database, and only a stop tells which. So at half of the rollback's deadline one host is told to stop it first. Others follow
// only once every host that has been told is healthy on the stable release.
//
// The invariant: until some host has come back in this way, only one has been told, and that is not the last which serves.

// followersPerHost is how many more hosts of a region are told for each there that has come back. Each region may have its own database.
const followersPerHost = 3

// StopFirstOn returns the command that tells further hosts to stop a rolled-back program first, or nil.
func (t *Tracker) StopFirstOn(svc *state.Service) *api.Command {
	if len(svc.Recalls) == 0 || svc.Spec.Policy.GetNeverStopFirst() {
		return nil
	}
	keepers := t.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_KEEPS_ROLLED_BACK)
	if keepers.IsEmpty() {
		return nil
	}
	keepers = roaring.FastAnd(keepers, svc.Members(), t.Reports.Present())
	for _, recall := range svc.Recalls {
		keeping := roaring.And(keepers, t.Reports.Hosts(svc.Name(), api.Fact_KIND_SERVES, recall.Release))
		if keeping.IsEmpty() {
			continue
		}
		if halfway := fleet.Millis(recall.DueFleetMs - svc.Spec.Policy.RollbackDeadlineMs/2); t.Now() < halfway {
			t.WakeAt(svc.Name(), halfway)
		} else if next := t.nextToStopFirst(svc, recall, keeping); !next.IsEmpty() {
			order := &api.Recall{Rollout: recall.Rollout, Release: recall.Release, StopFirstHosts: fleet.EncodeHosts(next)}
			return &api.Command{Kind: &api.Command_StopFirstOn{StopFirstOn: order}}
		}
	}
	return nil
}

func (t *Tracker) nextToStopFirst(svc *state.Service, recall *api.Recall, keeping *roaring.Bitmap) *roaring.Bitmap {
	told, next := fleet.Hosts(recall.StopFirstHosts), roaring.New()
	onStable := t.reportedOfStable(svc, api.Fact_KIND_HEALTHY, (*api.Release).GetId)
	back, serving := roaring.And(told, onStable), roaring.Or(keeping, onStable)
	isFirst, allAreBack := told.IsEmpty(), back.Equals(told)
	if !allAreBack || isFirst && fleet.Count(serving) < 2 {
		return next
	}
	spares := t.shardsSpare(svc, serving)
	if lastCall := fleet.Millis(recall.LastCallFleetMs); t.Now() < lastCall {
		t.WakeAt(svc.Name(), lastCall)
	} else if !isFirst {
		spares = func(uint32) bool { return true }
	}
	for _, region := range t.State.Regions() {
		places := max(1, followersPerHost*fleet.Count(roaring.And(back, region.Hosts)))
		for it := roaring.And(keeping, region.Hosts).Iterator(); it.HasNext() && places > 0; {
			if host := it.Next(); !told.Contains(host) && spares(host) {
				next.Add(host)
				places--
			}
		}
		if isFirst && !next.IsEmpty() {
			break
		}
	}
	return next
}

// shardsSpare returns a function that takes a host from the serving ones, if its shards then still have their min_healthy. A turnBudget
// does not fit here, since it counts a host that has been told to leave its program as down already.
func (t *Tracker) shardsSpare(svc *state.Service, serving *roaring.Bitmap) func(host uint32) bool {
	bounds, spare := fleet.LabelBounds(svc.Bounds()), map[*shard]int{}
	up, members := &countedSet{hosts: serving}, &countedSet{hosts: svc.Members()}
	return func(host uint32) bool {
		var shards []*shard
		for _, bound := range bounds {
			s := t.shardsBy(bound.Label).ofHost[host]
			if bound.Keep == 0 || s.name == "" {
				continue
			}
			if _, known := spare[s]; !known {
				spare[s] = s.countIn(up) - bound.KeptOf(s.countIn(members))
			}
			if shards = append(shards, s); spare[s] <= 0 {
				return false
			}
		}
		for _, s := range shards {
			spare[s]--
		}
		return true
	}
}
