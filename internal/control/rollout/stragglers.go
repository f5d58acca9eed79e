package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host is behind while it reports, and has yet to do what half of the others have done: fetch the build, or start it once told to.
// None of the build's code has run there, so the build is not to blame. A program that is slow to get ready may be its fault.
//
// The rule ignore_slow takes hosts that stay behind out of the count, so that 1% of slow disks do not make every commit four times
// slower. It is off by default, because a success then no longer means 99.5% of all hosts, and a host that needs longer than a rollout
// for each build runs old code for as long as the branch is busy. Turn it on where that is the lesser harm. See journal/slow-hosts.md.

// nameStragglersAfter is how long a host must have been behind for the status to name it.
const nameStragglersAfter = 10 * time.Second

var bottlenecks = []api.Bottleneck{api.Bottleneck_BOTTLENECK_DISK, api.Bottleneck_BOTTLENECK_LINK, api.Bottleneck_BOTTLENECK_PROCESSOR}

type stragglers struct {
	behind stopwatch
	lookAt time.Duration
	// named are those that the status shows, and toIgnore those that the rule should now take out of the count.
	named, toIgnore *roaring.Bitmap
	// blockedBefore are the hosts that could start no program before they were told to run this one.
	blockedBefore *roaring.Bitmap
}

func newStragglers(r *api.Rollout) stragglers {
	return stragglers{named: roaring.New(), toIgnore: fleet.Hosts(r.HostNotes.GetSlow()), blockedBefore: roaring.New()}
}

func (p *progress) timeStragglers() {
	s := &p.stragglers
	blocked := p.reported(api.Fact_KIND_BLOCKED, "")
	s.blockedBefore.Or(roaring.AndNot(blocked, p.toldAmong(blocked)))
	if p.Now() < s.lookAt || !p.HadTimeForReports() {
		return
	}
	s.lookAt = p.Now() + checkSilenceEvery
	ignored := fleet.Hosts(p.HostNotes.GetSlow())
	present := roaring.And(roaring.Or(p.counted, ignored), p.Reports.Present())
	lagging := func(hosts, done *roaring.Bitmap) *roaring.Bitmap {
		if 2*int(hosts.AndCardinality(done)) < fleet.Count(hosts) {
			return roaring.New()
		}
		return roaring.AndNot(hosts, done)
	}
	// A start that the host refuses may be the fault of the release's settings, unless it has refused others too.
	failing := roaring.Or(p.reported(api.Fact_KIND_FAILED, p.Id), roaring.AndNot(p.failures.AtLeast(1), s.blockedBefore))
	tried := roaring.Or(p.reported(api.Fact_KIND_STARTED, p.Id), failing)
	behind := roaring.Or(lagging(present, p.reported(api.Fact_KIND_HOLDS, p.Release.Build)), lagging(p.toldAmong(present), tried))
	behind.AndNot(roaring.Or(tried, p.started))
	s.behind.update(p.Now(), behind)
	s.named = s.behind.joinedBy(behind, p.Now()-nameStragglersAfter)

	// A host that catches up in the last wave would hold the rollout up for a whole bake, so only a failure or its loss makes it count again.
	staying := roaring.And(ignored, behind)
	if track.InLastWave(p.Rollout) {
		staying = roaring.AndNot(roaring.And(ignored, present), failing)
	}
	policy := p.svc.Spec.Policy
	room := p.svc.MayIgnoreSlow(p.countable, fleet.Count(fleet.Hosts(p.IgnoredHosts)))
	s.toIgnore = fleet.FirstHosts(staying, room)
	farBehind := s.behind.joinedBy(roaring.AndNot(behind, staying), p.Now()-fleet.Millis(policy.IgnoreSlow.GetAfterMs()))
	s.toIgnore.Or(fleet.FirstHosts(farBehind, room-fleet.Count(s.toIgnore)))
}

// heldUpBy ends a sentence about a host with what it says that it mostly waits for, if it says.
func (p *progress) heldUpBy(host uint32) string {
	for _, b := range bottlenecks {
		if p.reported(api.Fact_KIND_HELD_UP_BY, b.String()).Contains(host) {
			return ", held up by its " + fleet.BottleneckName(b)
		}
	}
	return ""
}

// describeStragglers groups the hosts that are far behind by whether they count, how far they have come, and their bottleneck.
func (p *progress) describeStragglers() (groups []*api.Stragglers) {
	holding := p.reported(api.Fact_KIND_HOLDS, p.Release.Build)
	for _, ignored := range []bool{false, true} {
		for _, holdBuild := range []bool{false, true} {
			hosts := inOrOutOf(inOrOutOf(p.stragglers.named, p.counted, !ignored), holding, holdBuild)
			add := func(some *roaring.Bitmap, b api.Bottleneck) {
				if named := p.SomeHosts(some); named != nil {
					groups = append(groups, &api.Stragglers{Hosts: named, HoldBuild: holdBuild, Bottleneck: b, Ignored: ignored})
				}
			}
			for _, b := range bottlenecks {
				heldUp := p.reported(api.Fact_KIND_HELD_UP_BY, b.String())
				add(roaring.And(hosts, heldUp), b)
				hosts.AndNot(heldUp)
			}
			add(hosts, api.Bottleneck_BOTTLENECK_UNSPECIFIED)
		}
	}
	return groups
}

// inOrOutOf returns those of some hosts that are in a set, or else those that are not.
func inOrOutOf(hosts, set *roaring.Bitmap, in bool) *roaring.Bitmap {
	if in {
		return roaring.And(hosts, set)
	}
	return roaring.AndNot(hosts, set)
}
