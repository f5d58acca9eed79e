package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"
)

// When a build has failed on one host out of a few, that may be an accident or the first sign of a bad build. A trial finds
// out which. The rollout goes no further until a second host, the peer, has run the build for as long as the first did.
// If the peer fails too, the build is blamed. Otherwise the rollout goes on.

const (
	// trialMargin allows for the peer to fail a little later after its start than the first host did.
	trialMargin = 3 * time.Second
	// maxTimedHosts is the most hosts among which a single failure can matter: with more, a success can do without one.
	maxTimedHosts = 200
)

// A trial holds the times from which the peer's running time is worked out. A new leader has missed the true times, and so
// waits less.
type trial struct {
	startedAt    map[uint32]time.Duration // when each host was first seen to have started the build
	firstFailure time.Duration            // zero if no host has failed
}

func (p *progress) timeTrial() {
	if count(p.assigned) >= maxTimedHosts {
		return
	}
	for host := range roaring.Values(p.started) {
		if _, known := p.trial.startedAt[host]; !known {
			p.trial.startedAt[host] = p.now()
		}
	}
	if p.trial.firstFailure == 0 && !p.evidence.failed.IsEmpty() {
		p.trial.firstFailure = p.now()
	}
}

// trialPeers returns the hosts that could be the peer. It is empty if no trial is called for. The hosts are in the failed
// host's region if possible, since a build can be bad in one region only.
func (p *progress) trialPeers() *roaring.Bitmap {
	if count(p.evidence.failed) != 1 || count(p.assigned) >= flakyOneIn && !p.cannotSucceed() {
		return roaring.New()
	}
	able := roaring.AndNot(p.holding, roaring.FastOr(p.evidence.failed, p.evidence.stableFails, p.cannotRun()))
	for _, region := range p.state.Regions() {
		if region.Hosts.Intersects(p.evidence.failed) && region.Hosts.Intersects(able) {
			return roaring.And(able, region.Hosts)
		}
	}
	return able
}

// needsPeer reports whether to add one of the peers to the wave now. It first waits to see whether the wave's other hosts
// fail, so that a build that is bad everywhere reaches as few hosts as possible.
func (p *progress) needsPeer(peers *roaring.Bitmap) bool {
	if peers.IsEmpty() || peers.Intersects(p.assigned) || !p.mayChangeWave() || count(p.silent()) > 1 {
		return false
	}
	others := roaring.AndNot(p.assigned, roaring.Or(p.evidence.failed, p.cannotRun()))
	noneCanTry := !others.Intersects(p.holding) && p.hadTimeForReports()
	return others.IsEmpty() || noneCanTry || p.outlastedFailure(others)
}

// outlastedFailure reports whether one of these hosts is healthy, and has run the build for longer than the failed host did.
func (p *progress) outlastedFailure(hosts *roaring.Bitmap) bool {
	if hosts.IsEmpty() {
		return false
	}
	lasted := p.trial.firstFailure - p.trial.startedAt[p.evidence.failed.Minimum()]
	for host := range roaring.Values(roaring.And(hosts, p.healthy)) {
		if p.now() >= p.trial.startedAt[host]+lasted+trialMargin {
			return true
		}
	}
	return false
}
