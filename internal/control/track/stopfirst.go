package track

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// stopFirstOn adds to the hosts that are to stop a recalled program first.
func (tr Editor) stopFirstOn(order *api.Recall) {
	for _, recall := range tr.Recalls {
		if recall.Release != order.Release {
			continue
		}
		if recall.StopFirstHosts == nil && recall.Rollout == order.Rollout {
			tr.registry.Record(orders.ByTrain, "told one host to stop rollout %s of %s first, since the earlier release does not start beside it", order.Rollout, tr.Name())
		}
		recall.StopFirstHosts = fleet.EncodeHosts(roaring.Or(fleet.Hosts(recall.StopFirstHosts), fleet.Hosts(order.StopFirstHosts)))
	}
}

// stopFirstHosts is the goal's field of that name.
func (tr *Track) stopFirstHosts() (byRelease map[string][]byte) {
	for _, recall := range tr.Recalls {
		if recall.StopFirstHosts == nil || recall.Superseded && fleet.Hosts(recall.Hosts).IsEmpty() || tr.Spec.Policy.GetNeverStopFirst() {
			continue
		}
		if byRelease == nil {
			byRelease = map[string][]byte{}
		}
		byRelease[recall.Release] = recall.StopFirstHosts
	}
	return byRelease
}

// stopFirstThrough returns the sequence of the newest release that hosts stop before they go back from it, or zero. An order says so
// for what has been rolled back by then, and the service's file for every rollback.
func (tr *Track) stopFirstThrough() uint64 {
	through := tr.StopFirstThrough
	if tr.Spec.Policy.GetStopFirstOnRollback() {
		for _, r := range tr.Rollouts {
			if isUndone(r) {
				through = max(through, r.Release.Sequence)
			}
		}
		for _, t := range tr.Tryouts { // Hosts leave a tryout's release however it has ended.
			if r := rolloutOf(t); r.GetEnding() != nil {
				through = max(through, r.Release.Sequence)
			}
		}
	}
	return through
}
