package diagnosis

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestTooFewBuildersAreOneProblemForAllServices(t *testing.T) {
	problems := Diagnose(nil, []*api.ServiceStatus{
		{Service: "ads", Shortage: &api.Shortage{CommitsPerHour: 20, BuildMs: 300_000, Builders: 10, BuildersWanted: 40}},
		{Service: "docs"},
		{Service: "search", Shortage: &api.Shortage{
			CommitsPerHour: 620, BuildMs: 300_400, CanaryRunMs: 65_000, Builders: 10, BuildersWanted: 40,
			CanaryGroups: 6, CanaryGroupsWanted: 19, CanaryHostsWanted: 38,
		}},
	})
	if len(problems) != 2 || !slices.Equal(problems[1].Services, []string{"ads", "search"}) {
		t.Fatalf("the problems are %+v", problems)
	}
	for i, want := range [][]string{
		{"search has 6 groups, and 19 would do", "takes 1m5s", "{share: 38}"},
		{"the fleet has 10, and 40 would do", "search has had 620 commits an hour, and a build takes 5m0s", "start 30 more"},
	} {
		p := problems[i]
		if !strings.Contains(p.Title, want[0]) || !strings.Contains(p.Detail, want[1]) || !strings.Contains(p.Next, want[2]) || p.Grave {
			t.Errorf("got %+v, want %q", p, want)
		}
	}
}
