package rollout

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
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
	ends, baking := track.BakedAt(p.Rollout)
	if !baking || !track.InLastWave(p.Rollout) {
		return
	}
	if l.hosts == nil {
		l.hosts = roaring.New()
	}
	if p.Now() < ends && p.HadTimeForReports() {
		l.hosts.Or(roaring.AndNot(p.counted, p.healthy))
	}
	l.mostHealthy = max(l.mostHealthy, fleet.Count(p.healthy))
	l.baking.update(p.Now(), roaring.And(l.hosts, p.healthy))
}

// LateBakesEnd is when enough of those bakes will be over for a success, if as many hosts are healthy then as ever. It is zero if a
// success needs none of them.
func (t *Tracker) LateBakesEnd(svc *state.Service) time.Duration {
	p := t.progressOf(svc.Running())
	if p == nil || p.lateBakes.hosts == nil {
		return 0
	}
	baking, spare := &p.lateBakes.baking, max(0, p.lateBakes.mostHealthy-track.Needed(p.Rollout))
	if fleet.Count(baking.hosts) <= spare {
		return 0
	}
	var starts []time.Duration
	for host := range roaring.Values(baking.hosts) {
		starts = append(starts, baking.since(host))
	}
	slices.Sort(starts)
	return starts[len(starts)-1-spare] + fleet.Millis(p.Policy.BakeMs)
}
