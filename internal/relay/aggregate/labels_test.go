package aggregate

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func tierGoal(epoch uint64, tiers ...string) *api.Goal {
	return &api.Goal{
		Service: "web", Epoch: epoch, Stable: &api.Release{Id: "new"}, Hosts: &api.Selector{Labels: map[string]*api.Values{"tier": {AnyOf: tiers}}},
	}
}

func TestAHostsOldLabelsCountOnlyWhereTheyMakeADifference(t *testing.T) {
	for _, c := range []struct {
		tiers     []string
		asks      int
		dismissed bool
	}{{[]string{"old", "new"}, 1, false}, {[]string{"new"}, 0, false}, {[]string{"old"}, 0, false}, {[]string{"neither"}, 0, true}} {
		b, g := newBench(t), tierGoal(3, c.tiers...)
		certified, listed := node(1, "east"), node(1, "east")
		certified.Labels, listed.Labels = map[string]string{"tier": "old"}, map[string]string{"tier": "new"}
		b.must(b.FromLeader(b.now, b.lead(1, sign(g)), &api.FromLeader{
			Term: 1, Directory: []*api.Node{listed}, Dismissals: []*api.Signed{sign(fleet.Dismissal(g))},
		}))
		h, _ := b.Join(certified)
		b.report(h, healthy("web", 1, "new"))
		b.ask(h, 1, "new")
		if dismissed := slices.Contains(b.down(h), "web@2"); dismissed != c.dismissed || h.asks != c.asks {
			t.Errorf("for a service on %v it has %d asks, and was dismissed: %v", c.tiers, h.asks, dismissed)
		}
	}
}
