package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// loseRack kills the hosts of a rack and excludes them with one order. When they are back, that must end by itself.
func (c *maintainer) loseRack(ctx context.Context) error {
	rack := pick(c.rng, c.bed.Nodes(host)).RackName()
	lost := slices.DeleteFunc(c.bed.Nodes(host), func(n *testbed.Node) bool { return n.RackName() != rack })
	var names []string
	for _, n := range lost {
		names = append(names, n.Name)
	}
	revive, err := c.inject(scenario.Fault{Do: scenario.Kill}, lost...)
	if err != nil {
		return err
	}
	c.linger(8)
	err = c.order(ctx, history.Exclude, names, "hosts", "exclude", "-l", "region="+lost[0].Region, "-l", "rack="+rack, "--yes", "--reason", "a lost rack")
	// Some leader must see that they are away.
	err = errors.Join(err, c.awaitHosts(ctx, names, "to be seen to be away", func(n *api.Node) bool {
		return n.ExclusionEnds == api.Node_EXCLUSION_ENDS_ON_RETURN
	}))
	wait.Sleep(c.during, between(c.rng, 0, 15))
	if err = errors.Join(err, revive()); err != nil {
		return err
	}
	return c.step(history.Include, names, func() error {
		return c.awaitHosts(ctx, names, "to count again", func(n *api.Node) bool { return n.ExcludedBecause == "" })
	})
}

func (c *maintainer) awaitHosts(ctx context.Context, names []string, what string, done func(*api.Node) bool) error {
	request := &api.ListHostsRequest{Selector: &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: names}}}}
	return testbed.Retry(ctx, recoveryTimeout, fmt.Sprintf("P6: %v %s", names, what), func() error {
		list, err := c.bed.API.ListHosts(ctx, request)
		if i := slices.IndexFunc(list.GetHosts(), func(h *api.HostStatus) bool { return !done(h.Node) }); i >= 0 {
			return fmt.Errorf("the host is {%v}", list.Hosts[i].Node)
		}
		return err
	})
}
