package diagnosis

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestALostRackIsOneProblemWithOneCommandForAllItsServices(t *testing.T) {
	rack := &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"eu"}}, "rack": {AnyOf: []string{"r7"}}}}
	status := func(service string, areMost bool) *api.ServiceStatus {
		return &api.ServiceStatus{
			Service: service, Absentees: []*api.Absentees{{Selector: rack, Count: 2, AreMost: areMost}},
			Health: &api.ServiceHealth{Hosts: 9, Silent: &api.SomeHosts{Count: 2, Names: []string{"h1", "h2"}}},
		}
	}
	problems := silentHosts([]*api.ServiceStatus{status("a", false), status("b", true)})
	p := problems[0]
	if len(problems) != 1 || !strings.HasSuffix(p.Next, " with `fleetwave hosts exclude -l rack=r7 -l region=eu --reason lost`") ||
		!strings.Contains(p.Detail, "No host reports from rack r7 in eu.") || len(p.Exclusions) != 1 || !p.Exclusions[0].AreMost {
		t.Errorf("the problems are %+v", problems)
	}
}

func TestStragglersAreAProblemIfTheySetThePaceOrAreIgnored(t *testing.T) {
	two := &api.SomeHosts{Count: 2, Names: []string{"h2", "h1"}}
	for _, c := range []struct {
		hosts   uint32
		ignored bool
		want    string
	}{
		{10, false, "`fleetwave hosts exclude h1 h2 --reason slow`"},
		{1000, false, ""},
		{1000, true, "`fleetwave hosts show h2`"},
	} {
		problems := stragglers(&api.ServiceStatus{
			Service: "a", Rollout: &api.Rollout{HostCount: c.hosts},
			Stragglers: []*api.Stragglers{{Hosts: two, Bottleneck: api.Bottleneck_BOTTLENECK_DISK, Ignored: c.ignored}},
		})
		if (len(problems) == 0) != (c.want == "") {
			t.Errorf("%+v: the problems are %+v", c, problems)
		}
		for _, p := range problems {
			if p.Grave || !strings.Contains(p.Next, c.want) || !strings.HasPrefix(p.Detail, "Still fetching the build, and held up by the disk: h1, h2.") {
				t.Errorf("%+v: the problem is %+v", c, p)
			}
		}
	}
}
