package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// narrowRecall forgets the hosts that have come back from a rollback, so that no later leader takes their silence for the old release.
func (svc *Service) narrowRecall(left *api.Recall) {
	for _, recall := range svc.Recalls {
		if recall.Rollout == left.Rollout && recall.Release == left.Release {
			recall.Hosts = fleet.EncodeHosts(roaring.And(Hosts(recall.Hosts), Hosts(left.Hosts)))
		}
	}
}
