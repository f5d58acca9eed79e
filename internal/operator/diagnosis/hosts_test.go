package diagnosis

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestLostAndSlowHostsComeWithTheirCommand(t *testing.T) {
	two := &api.SomeHosts{Count: 2, Names: []string{"h1", "h2"}}
	silent := func(hosts uint32, places ...*api.DarkPlace) *api.ServiceStatus {
		return &api.ServiceStatus{Health: &api.ServiceHealth{Hosts: hosts, Silent: two}, DarkPlaces: places}
	}
	slow := func(hosts uint32, ignored bool) *api.ServiceStatus {
		return &api.ServiceStatus{
			Rollout: &api.Rollout{HostCount: hosts}, Stragglers: []*api.Stragglers{{Hosts: two, Bottleneck: api.Bottleneck_BOTTLENECK_DISK, Ignored: ignored}},
		}
	}
	rack := &api.DarkPlace{Selector: "region=eu rack=r7", Hosts: 2}
	for _, c := range []struct {
		status *api.ServiceStatus
		want   string
	}{
		{silent(10, rack), "`fleetwave hosts exclude region=eu rack=r7 --until-back --reason outage`"},
		{silent(10), "`fleetwave hosts exclude h1 h2 --until-back --reason outage`"},
		{silent(400, rack), ""},
		{slow(10, false), "Held up by the disk: h1, h2. mend that, set `rollout.ignore_slow`, or run `fleetwave hosts exclude h1 h2 --reason slow`"},
		{slow(10, true), "Held up by the disk, and out of the count: h1, h2"},
		{slow(400, false), ""},
	} {
		problems := Diagnose(nil, []*api.ServiceStatus{c.status})
		if !strings.Contains(fmt.Sprint(problems), c.want) || (len(problems) == 0) != (c.want == "") {
			t.Errorf("want %q, got %v", c.want, problems)
		}
	}
}
