package aggregate

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestATryoutIsComparedWithTheOtherHostsAndIsNobodysControl(t *testing.T) {
	held := &api.Release{Id: "held"}
	tried := &api.Assignment{
		Group: fleet.PinGroupPrefix + fleet.TryoutPrefix + "1", Release: &api.Release{Id: "tried", Rollout: "tryout"}, Good: &api.GoodReleases{Stable: held},
	}
	g := &api.Goal{Stable: &api.Release{Id: "stable"}, Traffic: &api.TrafficPolicy{}, Assignments: []*api.Assignment{
		tried, {Group: fleet.CanaryPermitGroup(1), Release: &api.Release{Id: "on canaries", Rollout: "run"}},
		{Release: &api.Release{Id: "rolling", Rollout: "rollout"}},
	}}
	for candidate, controls := range map[string][]string{"tryout": {"held", "stable", "rolling"}, "run": {"stable", "rolling"}, "rollout": {"stable"}} {
		for _, release := range []string{"held", "stable", "tried", "on canaries", "rolling"} {
			if got := isControl(g, candidate, release); got != slices.Contains(controls, release) {
				t.Errorf("whether %s is a control for the %s: %v", release, candidate, got)
			}
		}
	}

	back := &part{service: &service{goal: g, candidates: comparedCandidates(g)}, sentAssignment: tried}
	if back.score(0, &api.HostTraffic{Release: "stable", Total: &api.RequestCounts{}}); len(back.scores) > 0 {
		t.Error("a host that is back from a tryout is a control")
	}
}
