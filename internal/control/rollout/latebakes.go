package rollout

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// lateBakes follows the hosts that missed part of the last bake, as by a reboot, and so must serve one of their own. It only tells the
// train when the rollout is likely to end, so that the next one takes a fresh commit, and hosts prefetch none in vain.
type lateBakes struct {
	hosts *roaring.Bitmap
	// baking has those that are healthy.
	baking stopwatch
	// mostHealthy is the most hosts that have been healthy at once.
	mostHealthy int
}

func (p *progress) timeLateBakes() {
	l := &p.lateBakes
	if ends, baking := state.BakedAt(p.Rollout); baking && state.InLastWave(p.Rollout) && p.now() < ends {
		l.hosts.Or(roaring.AndNot(p.counted, p.healthy))
	}
	l.mostHealthy = max(l.mostHealthy, count(p.healthy))
	l.baking.update(p.now(), roaring.And(l.hosts, p.healthy))
}

// lateBakesEnd is when enough of those bakes will be over for a success, if as many hosts are healthy then as ever. It is zero if a
// success needs none of them.
func (p *progress) lateBakesEnd() time.Duration {
	baking, spare := &p.lateBakes.baking, max(0, p.lateBakes.mostHealthy-state.Needed(p.Rollout))
	if count(baking.hosts) <= spare {
		return 0
	}
	var starts []time.Duration
	for host := range roaring.Values(baking.hosts) {
		starts = append(starts, baking.since(host))
	}
	slices.Sort(starts)
	return starts[len(starts)-1-spare] + fleet.Millis(p.Policy.BakeMs)
}
