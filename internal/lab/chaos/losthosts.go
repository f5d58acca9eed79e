package chaos

import (
	"errors"
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// AddCountRules gives the first service ignore_silent and ignore_slow, each at its quickest.
func AddCountRules(s *scenario.Scenario) error {
	s.Services[0].IgnoreSilent, s.Services[0].IgnoreSlow = 10, 10
	return s.Complete()
}

// loseHosts takes down the hosts and relays of a region, or one host, for long enough that the rules apply. Half of the time an
// operator excludes the region until it is back.
func (c *maintainer) loseHosts() error {
	lost := []*testbed.Node{pick(c.rng, c.bed.Nodes(host))}
	region := lost[0].Region
	inRegion := func(role scenario.Role) []*testbed.Node {
		return slices.DeleteFunc(c.bed.Nodes(role), func(n *testbed.Node) bool { return n.Region != region })
	}
	var undos []func() error
	var errs []error
	inject := func(spec scenario.Fault, nodes []*testbed.Node) {
		undo, err := c.inject(spec, nodes...)
		if errs = append(errs, err); err == nil {
			undos = append(undos, undo)
		}
	}
	if c.rng.IntN(3) > 0 {
		lost = inRegion(host)
		inject(scenario.Fault{Do: scenario.Kill}, inRegion(relay))
	}
	inject(scenario.Fault{Do: pick(c.rng, []string{scenario.Kill, scenario.PowerLoss})}, lost)
	if c.linger(8); c.rng.IntN(2) == 0 {
		inject(scenario.Fault{Do: scenario.Exclude, UntilBack: true, Target: scenario.Target{Role: host, Region: region}}, inRegion(host))
	}
	wait.Sleep(c.during, between(c.rng, 15, 30))
	for _, undo := range undos {
		errs = append(errs, undo())
		c.linger(6)
	}
	return errors.Join(errs...)
}

func (c *maintainer) keepLosingHosts() error {
	for wait.Sleep(c.during, between(c.rng, 2, 20)) {
		if err := c.loseHosts(); err != nil {
			return err
		}
	}
	return nil
}
