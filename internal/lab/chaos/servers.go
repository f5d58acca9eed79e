package chaos

import (
	"context"
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// slowServerKinds are drawn beside the usual faults in a run with slow servers.
var slowServerKinds = []kind{
	{scenario.SlowDisk, 15, true, []scenario.Role{controller, store}},
	{scenario.Slow, 10, true, []scenario.Role{controller, store}},
	{scenario.Delay, 5, true, []scenario.Role{controller, store}},
}

// AddStores gives every region a store, so that builds can go around a slow one.
func AddStores(s *scenario.Scenario) error {
	for _, r := range s.Fleet.Regions {
		if !slices.Contains(s.Fleet.Stores, r.Name) {
			s.Fleet.Stores = append(s.Fleet.Stores, r.Name)
		}
	}
	return s.Complete()
}

// worsen makes a server's slowness bad enough, and long enough, for the fleet to act on it.
func (w *generator) worsen(f *scenario.Fault) {
	if !slices.ContainsFunc(slowServerKinds, func(k kind) bool { return k.do == f.Do && slices.Contains(k.roles, f.Target.Role) }) {
		return
	}
	f.For = new(scenario.Seconds(between(w.rng, 5, 25).Seconds()))
	f.MBPerS /= 10
}

// handOver moves the lead a few times in a row. Under faults any of these orders may be refused, or another controller may win.
func (c *maintainer) handOver(ctx context.Context) error {
	for range 1 + c.rng.IntN(3) {
		reason := c.name("hand-over ")
		args := []string{"controllers", "hand-over", "--reason", reason}
		if c.rng.IntN(2) == 0 {
			args = append(args, pick(c.rng, c.bed.Nodes(controller)).Name)
		}
		failure := c.step(history.HandOver, nil, func() error {
			_, _, err := c.once(ctx, args...)
			return err
		})
		if failure != nil {
			continue
		}
		if err := c.awaitAudit(ctx, reason); err != nil {
			return err
		}
	}
	return nil
}
