package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// This file has the maintenance tasks of the controllers in docs/PRODUCTION.md.

// overruleFor is how long the overrule task keeps the stores and a minority of the controllers down.
const overruleFor = 12 * time.Second

// changeControllers replaces one controller, or goes from three to five, or from five to three.
func (c *maintainer) changeControllers(ctx context.Context) error {
	switch count := len(c.bed.Nodes(controller)); {
	case c.rng.IntN(3) > 0:
		return c.addController(ctx, c.anyController(ctx))
	case count == 3:
		return twice(func() error { return c.addController(ctx, nil) })
	default:
		return twice(func() error {
			n := c.anyController(ctx)
			return c.decommission(ctx, n, c.order(ctx, history.Remove, []string{n.Name}, "controllers", "remove", n.Name))
		})
	}
}

func twice(do func() error) error {
	if err := do(); err != nil {
		return err
	}
	return do()
}

// anyController picks a random controller, favouring the leader: it is picked at least half of the time.
func (c *maintainer) anyController(ctx context.Context) *testbed.Node {
	n := pick(c.rng, c.bed.Nodes(controller))
	if c.rng.IntN(2) == 0 {
		if leader, err := c.bed.Leader(ctx); err == nil {
			return leader
		}
	}
	return n
}

// addController adds a controller and promotes it to a voter. If old is not nil, the new one replaces it.
func (c *maintainer) addController(ctx context.Context, old *testbed.Node) error {
	name, region := c.name("controller-"), pick(c.rng, c.bed.Scenario.Fleet.Regions).Name
	if old != nil {
		region = old.Region
	}
	_, err := c.bed.AddController(name, region, func(n *testbed.Node) error {
		return c.order(ctx, history.Add, []string{name}, "controllers", "add", fmt.Sprintf("%s=%s=%s", name, region, n.Address),
			"--from", pick(c.rng, c.bed.Nodes(controller)).IdentityDir, "--dir", n.IdentityDir)
	})
	if err != nil {
		return err
	}
	c.linger(2)
	if old == nil {
		return c.order(ctx, history.Promote, []string{name}, "controllers", "promote", name)
	}
	return c.decommission(ctx, old,
		c.order(ctx, history.Replace, []string{name, old.Name}, "controllers", "promote", name, "--replacing", old.Name))
}

// decommission lets a removed controller run on for a while, and then switches it off. If its removal failed, it only
// returns that error.
func (c *maintainer) decommission(ctx context.Context, n *testbed.Node, failed error) error {
	if failed != nil {
		return failed
	}
	c.linger(5)
	if err := errors.Join(n.Decommission(), c.renewLabCredentials(ctx)); err != nil {
		return err
	}
	// Wait for the new member list to spread. A node that was away while every controller that it knows was replaced would
	// have to enrol again.
	return c.awaitEveryNode(ctx, "to learn that "+n.Name+" is gone", c.bed.Nodes(), func(id *identity.Identity) bool {
		return id.MemberList().GetVersion() >= c.bed.Admin.MemberList().GetVersion()
	})
}

// withoutDataLoss performs a task that is safe only while no server has lost data. It keeps the fault generator from causing
// such a loss meanwhile.
func (c *maintainer) withoutDataLoss(ctx context.Context, do func() error) error {
	select {
	case c.dataLoss <- struct{}{}:
		defer func() { <-c.dataLoss }()
	case <-c.during.Done():
		return nil
	}
	if err := do(); err != nil {
		return err
	}
	return c.awaitControllers(ctx)
}

// awaitControllers waits until every controller is a voter, and has applied every entry that any of them had applied at the
// start. The first pass finds the highest index, and the second waits for it.
func (c *maintainer) awaitControllers(ctx context.Context) error {
	all, want := c.bed.Nodes(controller), uint64(0)
	for _, n := range slices.Concat(all, all) {
		err := testbed.Retry(ctx, recoveryTimeout, n.Name+" to vote", func() error {
			description := c.describe(ctx, n)
			if description.GetLeader() == "" || description.WaitingBecause != "" || len(description.Voters) != len(all) || description.AppliedIndex < want {
				return fmt.Errorf("it says {%v}", description)
			}
			want = description.AppliedIndex
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *maintainer) describe(ctx context.Context, n *testbed.Node) *api.DescribeResponse {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	description, _ := n.Local.Describe(ctx, &api.DescribeRequest{})
	return description
}

// overrule stops the stores and a minority of the controllers, and restarts some of the rest. It then runs `fleetwave
// overrule` on those that wait, or cannot make their decisions durable. No disk has been rewound, so no decision may be
// lost.
func (c *maintainer) overrule(ctx context.Context) error {
	return c.withoutDataLoss(ctx, func() error {
		all := c.bed.Nodes(controller)
		c.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		kill, remaining := scenario.Fault{Do: scenario.Kill}, all[len(all)/2:]
		startMinority, err1 := c.inject(kill, all[:len(all)/2]...)
		startStores, err2 := c.inject(kill, c.bed.Nodes(store)...)
		restart, err3 := c.inject(kill, remaining[:1+c.rng.IntN(len(remaining))]...)
		if err := errors.Join(err1, err2, err3); err != nil {
			return err
		}
		err := restart()
		var reasons []string
		for began := time.Now(); time.Since(began) < overruleFor && wait.Sleep(ctx, time.Second); {
			n, reason := pick(c.rng, remaining), c.name("overruling-")
			if description := c.describe(ctx, n); description.GetWaitingBecause()+description.GetUnsecuredBecause() != "" {
				c.step(history.Overrule, []string{n.Name}, func() error {
					_, _, err := c.once(ctx, "overrule", n.Name, "--reason", reason, "--accept-data-loss")
					if err == nil {
						reasons = append(reasons, reason)
					}
					return err
				})
			}
		}
		err = errors.Join(err, startMinority(), startStores(), c.keepRecorded(ctx))
		for _, reason := range reasons {
			err = errors.Join(err, c.awaitAudit(ctx, reason))
		}
		return err
	})
}

// refound wipes every controller's disk except the leader's, and restores from the leader's log, which has every decision.
func (c *maintainer) refound(ctx context.Context) error {
	return c.withoutDataLoss(ctx, func() error {
		var leader *testbed.Node
		var start func() error
		var others []*testbed.Node
		// It must still lead once the others are dead, or one of them may have decided something without it.
		err := testbed.Retry(ctx, recoveryTimeout, "a leader that outlives the others", func() (err error) {
			if leader, err = c.bed.Leader(ctx); err != nil {
				return err
			}
			others = slices.DeleteFunc(c.bed.Nodes(controller), func(n *testbed.Node) bool { return n == leader })
			if _, err = leader.Local.ListServices(ctx, &api.ListServicesRequest{}); err != nil {
				return err
			}
			began := time.Now()
			if start, err = c.inject(scenario.Fault{Do: scenario.Kill}, others...); err != nil {
				return err
			}
			if !c.describe(ctx, leader).GetIsLeader() || time.Since(began) > 300*time.Millisecond {
				return errors.Join(errors.New("it may not have led to the end"), start())
			}
			return nil
		})
		if err != nil {
			return err
		}
		restart, err := c.destroy(others)
		if err = errors.Join(err, start()); err != nil {
			return err
		}
		return c.restoreAt(ctx, history.Refound, leader, restart)
	})
}

// restore takes a backup, lets the fleet go on, destroys every controller's disk, and restores the backup. The hosts are
// then sent back to what it names.
func (c *maintainer) restore(ctx context.Context) error {
	return c.withoutDataLoss(ctx, func() error {
		file, began := c.bed.Scratch(c.name("backup-")), clock.Boot()
		err := c.step(history.Backup, nil, func() error {
			_, err := c.run(ctx, "backup", file)
			return err
		})
		if err != nil {
			return err
		}
		c.linger(20)
		// Sometimes change the member list first. The change survives the restore, provided that the restoring controller
		// has applied it.
		changes := []func(context.Context) error{c.awaitControllers, c.changeControllers, c.rotateKeys, c.revokeOperator}
		if err := errors.Join(pick(c.rng, changes)(ctx), c.awaitControllers(ctx)); err != nil {
			return err
		}

		c.orders.Lock()
		defer c.orders.Unlock()
		all := c.bed.Nodes(controller)
		restart, err := c.destroy(all)
		if err != nil {
			return err
		}
		c.linger(8)
		wait.Sleep(ctx, askTimeout) // Permits run out, and answers that are on their way arrive.
		for _, s := range c.bed.Scenario.Services {
			c.bed.Service(s.Name).Forget(began)
		}
		err = errors.Join(restart(), c.restoreAt(ctx, history.Restore, pick(c.rng, all), nil, "--backup", file))
		for _, s := range c.bed.Scenario.Services {
			if err == nil {
				o := &operator{Service: c.bed.Service(s.Name), bed: c.bed}
				err = errors.Join(o.ComeToRest(ctx, recoveryTimeout), o.thaw(ctx),
					testbed.Retry(ctx, recoveryTimeout, "the rollouts", func() error { return o.RefreshRollouts(ctx) }))
			}
		}
		return err
	})
}

func (c *maintainer) destroy(nodes []*testbed.Node) (restart func() error, err error) {
	return c.inject(scenario.Fault{Do: scenario.Wipe}, nodes...)
}

// restoreAt is restoreOnly, after which hosts are sent to what is on record.
func (c *maintainer) restoreAt(ctx context.Context, what string, at *testbed.Node, startOthers func() error, flags ...string) error {
	if err := c.restoreOnly(ctx, what, at, startOthers, flags...); err != nil {
		return err
	}
	return c.keepRecorded(ctx)
}

// restoreOnly runs `fleetwave restore` at one controller, starts the others if they are down, and promotes each to a voter
// again.
func (c *maintainer) restoreOnly(ctx context.Context, what string, at *testbed.Node, startOthers func() error, flags ...string) error {
	flags = append([]string{"--recovery-key", c.bed.RecoveryKey()}, flags...)
	reason, inDoubt := c.name("restoring-"), false
	err := c.step(what, []string{at.Name}, func() error {
		return testbed.Retry(ctx, recoveryTimeout, "a restore at "+at.Name, func() error {
			_, code, err := c.once(ctx, append([]string{"restore", at.Name, "--reason", reason, "--accept-data-loss"}, flags...)...)
			// A restore has no idempotency key. If an attempt's outcome is unknown, a majority that answers again shows that
			// it worked.
			if inDoubt = inDoubt || code != exitRefused; err != nil && inDoubt {
				if _, _, unanswered := c.once(ctx, "history"); unanswered == nil {
					return nil
				}
			}
			return err
		})
	})
	if c.linger(3); startOthers != nil {
		err = errors.Join(err, startOthers())
	}
	for _, n := range c.bed.Nodes(controller) {
		if err == nil {
			err = c.order(ctx, history.Promote, []string{n.Name}, "controllers", "promote", n.Name)
		}
	}
	if err != nil {
		return err
	}
	return c.awaitAudit(ctx, reason)
}

// keepRecorded sends the hosts of each service that waits for it to what the controllers have on record. It gives no last goal, so all
// that has been lost stays so.
func (c *maintainer) keepRecorded(ctx context.Context) error {
	return testbed.Retry(ctx, recoveryTimeout, "every service to have a goal", func() error {
		list, err := c.bed.API.ListServices(ctx, &api.ListServicesRequest{})
		for _, s := range list.GetServices() {
			if s.AwaitsKeep && err == nil {
				_, err = c.bed.API.Keep(ctx, &api.KeepRequest{Service: s.Service.Name, Recorded: true, Thaw: true, Reason: "chaos"})
			}
		}
		return err
	})
}
