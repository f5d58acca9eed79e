package rollout

import (
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// One host that fails many requests is too little for a verdict, since the host may be at fault. But it is no reason to go on either.
// So such a wave takes one more host and bakes again, until a host has served well or the verdict is bad.

// maxWidening is how many hosts beyond its size a wave takes for that. Some may get no requests.
const maxWidening = 3

// resolveDoubt returns the next step of an early wave whose bake has left such a doubt, or false if there is none.
func (p *progress) resolveDoubt(name string, bakeEnded time.Duration) (Decision, bool) {
	wave, doubts := track.OpenWave(p.Rollout), p.traffic.watch.Doubts
	if !p.traffic.decides() || track.InLastWave(p.Rollout) || wave.PromotedBy != "" {
		return Decision{}, false
	}
	if p.traffic.watch.Confirming() { // No wave opens on that, however short the time is.
		return Decision{Wait: Waitf("a verdict from the traffic of %s", name)}, true
	}
	able := p.hostsToWiden(doubts)
	// A region that has no other host cannot settle its doubt. It is enough then that the build serves well elsewhere.
	if len(doubts) == 0 || able.IsEmpty() && !slices.Contains(doubts, traffic.WholeFleet) {
		return Decision{}, false
	}
	// A host that has been added gets its time to start, and to be sent requests.
	_, hopeful := p.waitsForTraffic(bakeEnded)
	starting := !roaring.AndNot(roaring.And(p.assigned, p.present), roaring.Or(p.healthy, p.failed)).IsEmpty() || !p.waiting.IsEmpty()
	switch {
	case !p.mayChangeWave() || (wave.ExtraHosts > 0 || able.IsEmpty()) && (hopeful || starting):
		return Decision{Wait: Waitf("a second host to show whether the build fails requests in %s", name)}, true
	case able.IsEmpty() || wave.ExtraHosts >= maxWidening+wave.Size/10:
		p.fail(api.Cause_CAUSE_STALLED, fmt.Sprintf("its traffic is %v, and no other host has shown whether the build is at fault", p.traffic.watch))
		return Decision{Command: p.failure}, true
	}
	widen := p.openWaveCommand(len(p.Waves)-1, p.spreadOverRacks(able, 1))
	widen.GetOpenWave().RestartBake = true
	return Decision{Command: widen}, true
}

// hostsToWiden returns the hosts that could settle a doubt. They are in its region if possible, since a build can be bad in one region only.
func (p *progress) hostsToWiden(doubts []string) *roaring.Bitmap {
	able := roaring.AndNot(roaring.And(p.holding, p.present), roaring.FastOr(p.assigned, p.waiting, p.evidence.flaky))
	for _, region := range p.State.Regions() {
		if slices.Contains(doubts, region.Name) && region.Hosts.Intersects(able) {
			return roaring.And(able, region.Hosts)
		}
	}
	if slices.Contains(doubts, traffic.WholeFleet) {
		return able
	}
	return roaring.New()
}
