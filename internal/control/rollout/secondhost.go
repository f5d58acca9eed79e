package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/reports"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// When a build has failed on one host out of a few, that may be an accident or the first sign of a bad build. The rollout goes
// no further until a second host has run the build for as long as the first did. If that fails too, the build is rolled back.

const (
	// secondHostMargin allows for the second host to fail a little later after its start than the first did.
	secondHostMargin = 3 * time.Second
	// maxTimedHosts is the most hosts among which a single failure can matter: with more, a success can do without one.
	maxTimedHosts = 200
)

// firstHost holds the times from which the first failed host's running time is worked out. A new leader has missed the true
// times, and so waits less.
type firstHost struct {
	startedAt map[uint32]time.Duration // when each host was first seen to have started the build
	failedAt  time.Duration            // zero if no host has failed
	// A host does not blame the build for every failure. But its time as a second host starts again at each.
	failures    reports.FailureCounts // the most ever reported, so that a host that was away is not taken to have failed again
	lastFailure map[uint32]time.Duration
}

func (p *progress) timeFirstHost() {
	if fleet.Count(p.assigned) >= maxTimedHosts {
		return
	}
	for host := range roaring.Values(p.started) {
		if _, known := p.firstHost.startedAt[host]; !known {
			p.firstHost.startedAt[host] = p.Now()
		}
	}
	for host := range roaring.Values(p.failures.Since(p.firstHost.failures)) {
		p.firstHost.lastFailure[host] = p.Now()
	}
	for i, hosts := range p.failures {
		p.firstHost.failures[i] = roaring.Or(hosts, cmp.Or(p.firstHost.failures[i], hosts))
	}
	if p.firstHost.failedAt == 0 && !p.failed.IsEmpty() {
		p.firstHost.failedAt = p.Now()
	}
}

// secondHosts returns the hosts that could try the build after it has failed on exactly one. It is empty if no such try is
// needed. They are in the failed host's region if possible, since a build can be bad in one region only. If it does well there,
// the other replicas of that host's shard come next, since it can be bad in one shard only too.
func (p *progress) secondHosts() *roaring.Bitmap {
	if fleet.Count(p.failed) != 1 || p.sparesHealthyHosts() || fleet.Count(p.assigned) >= FlakyOneIn && !p.cannotSucceed() {
		return roaring.New()
	}
	able := roaring.AndNot(p.holding, roaring.FastOr(p.failed, p.evidence.flaky, p.cannotRun(), p.neededInWaves()))
	near := able
	for _, region := range p.State.Regions() {
		if region.Hosts.Intersects(p.failed) && region.Hosts.Intersects(able) {
			near = roaring.And(able, region.Hosts)
		}
	}
	if shards := p.finestShards(p.Policy); shards != nil && p.outlastedFailure(near) {
		for s := range shards.shardsOf(p.failed) {
			if replicas := slices.Collect(s.among(able)); len(replicas) > 0 {
				return roaring.BitmapOf(replicas...)
			}
		}
	}
	return near
}

// sparesHealthyHosts reports whether a second try is too dear: in an incident, a program that is stopped first may not come back.
func (p *progress) sparesHealthyHosts() bool {
	return p.svc.Incident(api.Incident_KIND_PROGRAMS) != nil && p.Release.Run.GetReplace() == api.Run_REPLACE_STOP_FIRST
}

// needsSecondHost reports whether to add one of those hosts to the wave now. It first waits to see whether the wave's other hosts
// fail, so that a build that is bad everywhere reaches as few hosts as possible.
func (p *progress) needsSecondHost(second *roaring.Bitmap) bool {
	if second.IsEmpty() || second.Intersects(p.assigned) || !p.mayChangeWave() || fleet.Count(p.silent()) > 1 {
		return false
	}
	others := roaring.AndNot(p.assigned, roaring.Or(p.failed, p.cannotRun()))
	// A host that has started the build and says no more may have been taken down by it, and gets time to come back.
	mayComeBack := others.Intersects(p.started) && p.Now() < p.firstHost.failedAt+deadlySilence
	noneCanTry := !others.Intersects(p.holding) && p.HadTimeForReports() && !mayComeBack
	return others.IsEmpty() || noneCanTry || p.outlastedFailure(others)
}

// outlastedFailure reports whether one of these hosts is healthy, and has run the build without a failure for longer than the failed host did.
func (p *progress) outlastedFailure(hosts *roaring.Bitmap) bool {
	if hosts.IsEmpty() {
		return false
	}
	lasted := p.firstHost.failedAt - p.firstHost.startedAt[p.failed.Minimum()]
	for host := range roaring.Values(roaring.And(hosts, p.healthy)) {
		if p.Now() >= max(p.firstHost.startedAt[host], p.firstHost.lastFailure[host])+lasted+secondHostMargin {
			return true
		}
	}
	return false
}
