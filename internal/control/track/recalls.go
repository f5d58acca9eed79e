package track

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// narrowRecall forgets the hosts that have come back from a rollback, so that no later leader takes their silence for the old release.
func (tr *Track) narrowRecall(left *api.Recall) {
	for _, recall := range tr.Recalls {
		if recall.Rollout == left.Rollout && recall.Release == left.Release {
			recall.Hosts = fleet.EncodeHosts(roaring.And(fleet.Hosts(recall.Hosts), fleet.Hosts(left.Hosts)))
		}
	}
}

// listedRollbacks is how many a goal lists. A host that has missed more has missed these too.
const listedRollbacks = 8

// RecentRollbacks is the goal's field of that name.
func (tr *Track) RecentRollbacks() (digests []byte) {
	for _, recall := range tr.Recalls[max(0, len(tr.Recalls)-listedRollbacks):] {
		if build := tr.Rollout(recall.Rollout).GetRelease().GetBuild(); tr.Barred(build) == nil {
			digests = append(digests, fleet.RollbackDigest(build, recall.Rollout)...)
		}
	}
	return digests
}
