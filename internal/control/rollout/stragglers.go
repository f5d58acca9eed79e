package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host is behind while it reports, and has yet to do what half of the others have done: fetch the build, or start it once told to.
// None of the build's code has run there, so the build is not to blame. A program that is slow to get ready may be its fault.
//
// The rule ignore_slow takes hosts that stay behind out of the count, so that 1% of slow disks do not make every commit four times
// slower. It is off by default, because a success then no longer means 99.5% of all hosts, and a host that needs longer than a rollout
// for each build runs old code for as long as the branch is busy. Turn it on where that is the lesser harm. See journal/lost-hosts.md.

// nameStragglersAfter is how long a host must have been behind for the status to name it.
const nameStragglersAfter = 10 * time.Second

var bottlenecks = []api.Bottleneck{api.Bottleneck_BOTTLENECK_DISK, api.Bottleneck_BOTTLENECK_LINK, api.Bottleneck_BOTTLENECK_PROCESSOR}

type stragglers struct {
	behind  stopwatch
	checkAt time.Duration
	// named are those that the status shows, and toIgnore those that the rule should now take out of the count.
	named, toIgnore *roaring.Bitmap
	// blockedBefore are the hosts that could start no program before they were told to run this one.
	blockedBefore *roaring.Bitmap
}

func (p *progress) timeStragglers() {
	s := &p.stragglers
	if p.now() < s.checkAt {
		return
	}
	s.checkAt = p.now() + checkSilenceEvery
	countable, ignored := state.CountableIn(p.Rollout), state.Hosts(p.SlowHosts)
	present := roaring.And(roaring.Or(p.counted, ignored), p.reports.Present())
	lagging := func(hosts, done *roaring.Bitmap) *roaring.Bitmap {
		if 2*int(hosts.AndCardinality(done)) < count(hosts) {
			return roaring.New()
		}
		return roaring.AndNot(hosts, done)
	}
	blocked := p.reported(api.Fact_KIND_BLOCKED, "")
	s.blockedBefore.Or(roaring.AndNot(blocked, p.toldAmong(blocked)))
	// A start that the host refuses may be the fault of the release's settings, unless it has refused others too.
	failing := roaring.Or(p.reported(api.Fact_KIND_FAILED, p.Id), roaring.AndNot(p.failures.atLeast(1), s.blockedBefore))
	tried := roaring.Or(p.reported(api.Fact_KIND_STARTED, p.Id), failing)
	behind := roaring.Or(lagging(present, p.reported(api.Fact_KIND_HOLDS, p.Release.Build)), lagging(p.toldAmong(present), tried))
	behind.AndNot(roaring.Or(tried, p.started))
	s.behind.update(p.now(), behind)

	// A host that catches up in the last wave would hold the rollout up for a whole bake, so only a failure makes it count again.
	staying := roaring.And(ignored, behind)
	if state.InLastWave(p.Rollout) {
		staying = roaring.AndNot(roaring.And(ignored, present), failing)
	}
	s.toIgnore = roaring.New()
	if policy := p.svc.Spec.Policy; policy.IgnoreSlowAfterMs != 0 {
		room := fleet.MayIgnore(policy, count(countable)) - count(state.Hosts(p.IgnoredHosts))
		s.toIgnore = state.FirstHosts(staying, room)
		farBehind := s.behind.joinedBetween(roaring.AndNot(behind, staying), 0, p.now()-fleet.Millis(policy.IgnoreSlowAfterMs))
		s.toIgnore.Or(state.FirstHosts(farBehind, room-count(s.toIgnore)))
	}
	s.named = s.behind.joinedBetween(behind, 0, p.now()-nameStragglersAfter)
}

// ignoreStragglers returns the command that brings the hosts under ignore_slow up to date, or nil if they are.
func (p *progress) ignoreStragglers() *api.Command {
	if p.stragglers.toIgnore.Equals(state.Hosts(p.SlowHosts)) || !p.hadTimeForReports() {
		return nil
	}
	p.stragglers.checkAt = 0
	return &api.Command{Kind: &api.Command_IgnoreSlowHosts{IgnoreSlowHosts: fleet.EncodeHosts(p.stragglers.toIgnore)}}
}

// bottleneckOf returns what a host says that it mostly waits for.
func (p *progress) bottleneckOf(host uint32) api.Bottleneck {
	for _, b := range bottlenecks {
		if p.reported(api.Fact_KIND_HELD_UP_BY, b.String()).Contains(host) {
			return b
		}
	}
	return api.Bottleneck_BOTTLENECK_UNSPECIFIED
}

// describeStragglers groups the hosts that are far behind by whether they count, and by their bottleneck.
func (p *progress) describeStragglers() (groups []*api.Stragglers) {
	describe := func(hosts *roaring.Bitmap, ignored bool) {
		add := func(some *roaring.Bitmap, b api.Bottleneck) {
			if !some.IsEmpty() {
				groups = append(groups, &api.Stragglers{Hosts: statusReader{p.term}.someHosts(some), Bottleneck: b, Ignored: ignored})
			}
		}
		for _, b := range bottlenecks {
			heldUp := p.reported(api.Fact_KIND_HELD_UP_BY, b.String())
			add(roaring.And(hosts, heldUp), b)
			hosts.AndNot(heldUp)
		}
		add(hosts, api.Bottleneck_BOTTLENECK_UNSPECIFIED)
	}
	describe(roaring.And(p.stragglers.named, p.counted), false)
	describe(roaring.AndNot(p.stragglers.named, p.counted), true)
	return groups
}
