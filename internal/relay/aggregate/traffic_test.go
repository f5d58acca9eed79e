package aggregate

import (
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

func TestTrafficIsAddedUpAfterTheWarmUpAndTravelsOnlyInHeartbeats(t *testing.T) {
	b := newBench(t)
	g := &api.Goal{
		Service: "web", Epoch: 1, Stable: &api.Release{Id: "old", Rollout: "r1"}, Traffic: &api.TrafficPolicy{WarmUpMs: 1500},
		Assignments: []*api.Assignment{{AllHosts: true, Release: &api.Release{Id: "new", Rollout: "r2"}}},
	}
	l := b.lead(1, sign(g))
	counts := func(requests, failed uint64) *api.RequestCounts {
		return &api.RequestCounts{Failed: failed, ByLatency: []uint64{requests}}
	}
	hosts := []*Host{b.join(1, "east"), b.join(2, "east"), b.join(3, "east")}
	for _, h := range hosts {
		b.report(h, healthy("web", 1, "any"))
	}
	b.up(l)
	for second := range uint64(5) {
		for i, h := range hosts {
			sent := &api.HostTraffic{Service: "web", Release: "new", Rollout: "r2", Past: counts(1000, 0), Total: counts(100*second, 10*second)}
			if i == 0 {
				sent.Release, sent.Rollout, sent.Total = "old", "r1", counts(1000+100*second, 0)
			}
			b.must(b.FromHost(b.now, h, &api.HostToRelay{Repeat: true, Traffic: []*api.HostTraffic{sent, sent}}))
		}
		b.pass(time.Second)
	}
	b.want("when a message is due", b.Due(l), Never)
	sum := b.Heartbeat(l).GetSummary().GetTraffic().GetSums()[0]
	b.want("the sums", []uint64{sum.Candidate.Requests, sum.Candidate.Failed, sum.Control.Requests, sum.Control.Failed}, "[400 40 200 0]")

	g.Epoch, g.Assignments = 2, nil
	b.must(b.FromLeader(b.now, l, &api.FromLeader{Term: 1, Goals: []*api.Signed{sign(g)}}))
	if cleared := b.Heartbeat(l).GetSummary().GetTraffic(); cleared == nil || len(cleared.Sums) > 0 || b.Heartbeat(l).Summary != nil {
		t.Error("after the rollout, one heartbeat should clear the sums and the next should be empty")
	}

	impossible := &api.HostTraffic{Service: "web", Total: counts(1, 2)}
	if b.FromHost(b.now, hosts[0], &api.HostToRelay{Traffic: []*api.HostTraffic{impossible}}) == nil {
		t.Error("more failures than requests were accepted")
	}
}

func TestACanaryRunIsComparedWithTheReleaseThatIsBeingRolledOut(t *testing.T) {
	g := &api.Goal{Stable: &api.Release{Id: "stable"}, Assignments: []*api.Assignment{
		{Group: fleet.CanaryPermitGroup(1), Release: &api.Release{Id: "tried", Rollout: "run"}},
		{Group: fleet.CanaryPermitGroup(2), Release: &api.Release{Id: "also tried", Rollout: "other run"}},
		{Release: &api.Release{Id: "rolling", Rollout: "rollout"}},
	}}
	for candidate, controls := range map[string][]string{"run": {"stable", "rolling"}, "rollout": {"stable"}} {
		for _, release := range []string{"stable", "tried", "also tried", "rolling"} {
			if got := isControl(g, candidate, release); got != slices.Contains(controls, release) {
				t.Errorf("whether %s is a control for the %s: %v", release, candidate, got)
			}
		}
	}
}

// The last wave has no control. The whole fleet is slow for a while, and as that ends two hosts come back to the stable release.
func TestHostsThatComeBackFromATryoutAreNoControl(t *testing.T) {
	comeBackAfterASlowTime(t, fleet.PinGroupPrefix+fleet.TryoutPrefix+"t1")
}

func TestCanariesThatComeBackDuringAWaveAreNoControl(t *testing.T) {
	comeBackAfterASlowTime(t, fleet.CanaryPermitGroup(1))
}

func comeBackAfterASlowTime(t *testing.T, group string) {
	b := newBench(t)
	stable, next := &api.Release{Id: "old", Rollout: "r1"}, &api.Release{Id: "new", Rollout: "r2"}
	g := &api.Goal{Service: "web", Epoch: 1, Stable: stable, Traffic: &api.TrafficPolicy{}, Assignments: []*api.Assignment{
		{Group: group, Hosts: fleet.EncodeHosts(roaring.BitmapOf(1, 2)), Release: stable},
		{AllHosts: true, Release: next},
	}}
	l := b.lead(1, sign(g))
	var hosts []*Host
	for number := range uint32(18) {
		hosts = append(hosts, b.join(number+1, "east"))
		b.down(hosts[number])
		b.report(hosts[number], healthy("web", 1, "any"))
	}
	b.up(l)
	counts := func(quick, slow uint64) *api.RequestCounts {
		byLatency := make([]uint64, traffic.Buckets)
		byLatency[0], byLatency[traffic.Buckets-1] = quick, slow
		return &api.RequestCounts{ByLatency: byLatency}
	}
	const slowFor, perSecond = 6, 20
	for second := range uint64(slowFor + 5) {
		for i, h := range hosts {
			quick, slow := perSecond*(second-min(second, slowFor)), perSecond*min(second, slowFor)
			sent := &api.HostTraffic{Service: "web", Release: next.Id, Rollout: next.Rollout, Past: counts(1000, 0), Total: counts(quick, slow)}
			if i < 2 && second < slowFor {
				sent.Release, sent.Rollout = "tried", "t1"
			} else if i < 2 {
				sent.Release, sent.Rollout, sent.Total = stable.Id, stable.Rollout, counts(quick, 0)
			}
			b.must(b.FromHost(b.now, h, &api.HostToRelay{Repeat: true, Traffic: []*api.HostTraffic{sent}}))
		}
		b.pass(time.Second)
	}
	// Only a verdict with a control bars a build.
	if v := traffic.Judge([][]*api.TrafficSum{b.Heartbeat(l).GetSummary().GetTraffic().GetSums()}); v.Result != traffic.Bad || v.Controlled {
		t.Errorf("the verdict is %v; has it a control: %t", v, v.Controlled)
	}
}
