package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// When a build has failed on one host of a few, that may be an accident or the first sign of a bad build. So the rollout
// goes no further until a peer of that host has run the build for just as long. Either the peer fails too, and the build is
// blamed, or it clears the build.

const (
	// trialMargin allows for the peer to fail a little later in its life than the first host did.
	trialMargin = 3 * time.Second
	// maxTimedHosts is the most hosts among which a single failure can matter: with more, a success can do without one.
	maxTimedHosts = 200
)

// A trial holds the times that tell how long a peer must run. A new leader has missed them, and so waits less.
type trial struct {
	startedAt    map[uint32]time.Duration
	firstFailure time.Duration // zero if there has been none
}

func (l *Leader) timeTrial(v view) {
	if count(v.assigned) >= maxTimedHosts {
		return
	}
	for host := range roaring.Values(v.started) {
		if _, known := v.trial.startedAt[host]; !known {
			v.trial.startedAt[host] = l.time()
		}
	}
	if v.trial.firstFailure == 0 && !v.evidence.failed.IsEmpty() {
		v.trial.firstFailure = l.time()
	}
}

// peers returns the hosts that could be the second witness, which is none unless a trial is called for. They are in the
// failed host's region if possible, since a build can be bad in one region only.
func (l *Leader) peers(v view) *roaring.Bitmap {
	if count(v.evidence.failed) != 1 || count(v.assigned) >= flakyOneIn && !v.outOfReach() {
		return roaring.New()
	}
	able := roaring.AndNot(v.holding, roaring.FastOr(v.evidence.failed, v.evidence.stableFails, v.cannotRun()))
	for _, region := range l.state.Regions() {
		if region.Hosts.Intersects(v.evidence.failed) && region.Hosts.Intersects(able) {
			return roaring.And(able, region.Hosts)
		}
	}
	return able
}

// needsPeer reports whether to add a peer to the wave now. The wave's other hosts get their chance to fail first, so that a
// build that is bad everywhere reaches no more hosts than it must.
func (l *Leader) needsPeer(v view, peers *roaring.Bitmap) bool {
	if peers.IsEmpty() || peers.Intersects(v.assigned) || !v.mayChangeWave() || count(v.silent()) > 1 {
		return false
	}
	others := roaring.AndNot(v.assigned, roaring.Or(v.evidence.failed, v.cannotRun()))
	allUnheard := !others.Intersects(v.holding) && l.time() >= l.began+fleet.ReportLife
	return others.IsEmpty() || allUnheard || l.cleared(v, others)
}

// cleared reports whether one of these hosts is healthy, and has run the build for as long as the failed host had.
func (l *Leader) cleared(v view, hosts *roaring.Bitmap) bool {
	if hosts.IsEmpty() {
		return false
	}
	lasted := v.trial.firstFailure - v.trial.startedAt[v.evidence.failed.Minimum()]
	for host := range roaring.Values(roaring.And(hosts, v.healthy)) {
		if l.time() >= v.trial.startedAt[host]+lasted+trialMargin {
			return true
		}
	}
	return false
}
