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

// This file has the maintenance tasks of docs/CONTROLLERS.md.

// overruleFor is how long the overrule task keeps the stores and a minority of the controllers down.
const overruleFor = 12 * time.Second

// changeControllers replaces one controller, or goes from three to five, or from five to three.
func (c *caretaker) changeControllers(ctx context.Context) error {
	switch count := len(c.bed.Nodes(controller)); {
	case c.rng.IntN(3) > 0:
		return c.recruit(ctx, c.anyController(ctx))
	case count == 3:
		return both(func() error { return c.recruit(ctx, nil) })
	default:
		return both(func() error {
			n := c.anyController(ctx)
			return c.dismiss(ctx, n, c.order(ctx, history.Remove, []string{n.Name}, "controllers", "remove", n.Name))
		})
	}
}

func both(do func() error) error {
	if err := do(); err != nil {
		return err
	}
	return do()
}

// anyController picks a random controller, favouring the leader: it is picked at least half of the time.
func (c *caretaker) anyController(ctx context.Context) *testbed.Node {
	n := pick(c.rng, c.bed.Nodes(controller))
	if c.rng.IntN(2) == 0 {
		if leader, err := c.bed.Leader(ctx); err == nil {
			return leader
		}
	}
	return n
}

// addController adds a controller and promotes it to a voter. If old is not nil, the new one replaces it.
func (c *caretaker) recruit(ctx context.Context, old *testbed.Node) error {
	name, region := c.name("controller-"), pick(c.rng, c.bed.Scenario.Fleet.Regions).Name
	if old != nil {
		region = old.Region
	}
	_, err := c.bed.Recruit(name, region, func(n *testbed.Node) error {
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
	return c.dismiss(ctx, old,
		c.order(ctx, history.Replace, []string{name, old.Name}, "controllers", "promote", name, "--replacing", old.Name))
}

// decommission lets a removed controller run on for a while, and then switches it off. If its removal failed, it only
// returns that error.
func (c *caretaker) dismiss(ctx context.Context, n *testbed.Node, failed error) error {
	if failed != nil {
		return failed
	}
	c.linger(5)
	if err := errors.Join(n.Dismiss(), c.catchUp(ctx)); err != nil {
		return err
	}
	// Wait for the new member list to spread. A node that was away while every controller that it knows was replaced would
	// have to enrol again.
	return c.awaitEveryNode(ctx, "to hear that "+n.Name+" is gone", c.bed.Nodes(), func(id *identity.Identity) bool {
		return id.MemberList().GetVersion() >= c.bed.Admin.MemberList().GetVersion()
	})
}

// withoutDataLoss performs a task that is safe only while no server has lost data. It keeps the fault generator from causing
// such a loss meanwhile.
func (c *caretaker) withWholeDisks(ctx context.Context, do func() error) error {
	select {
	case c.losing <- struct{}{}:
		defer func() { <-c.losing }()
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
func (c *caretaker) awaitControllers(ctx context.Context) error {
	all, want := c.bed.Nodes(controller), uint64(0)
	for _, n := range slices.Concat(all, all) {
		err := testbed.Retry(ctx, recoveryTimeout, n.Name+" to vote", func() error {
			says := c.describe(ctx, n)
			if says.GetLeader() == "" || says.WaitingBecause != "" || len(says.Voters) != len(all) || says.AppliedIndex < want {
				return fmt.Errorf("it says {%v}", says)
			}
			want = says.AppliedIndex
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *caretaker) describe(ctx context.Context, n *testbed.Node) *api.DescribeResponse {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	says, _ := n.Near.Describe(ctx, &api.DescribeRequest{})
	return says
}

// overrule stops the stores and a minority of the controllers, and restarts some of the rest. It then runs `fleetwave
// overrule` on those that wait, or cannot make their decisions durable. No disk has been rewound, so no decision may be
// lost.
func (c *caretaker) overrule(ctx context.Context) error {
	return c.withWholeDisks(ctx, func() error {
		all := c.bed.Nodes(controller)
		c.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		kill, rest := scenario.Fault{Do: scenario.Kill}, all[len(all)/2:]
		startMinority, err1 := c.strike(kill, all[:len(all)/2]...)
		startStores, err2 := c.strike(kill, c.bed.Nodes(store)...)
		restart, err3 := c.strike(kill, rest[:1+c.rng.IntN(len(rest))]...)
		if err := errors.Join(err1, err2, err3); err != nil {
			return err
		}
		err := restart()
		var reasons []string
		for began := time.Now(); time.Since(began) < overruleFor && wait.Sleep(ctx, time.Second); {
			n, reason := pick(c.rng, rest), c.name("overruling-")
			if says := c.describe(ctx, n); says.GetWaitingBecause()+says.GetUnsecuredBecause() != "" {
				c.step(history.Overrule, []string{n.Name}, func() error {
					_, _, err := c.once(ctx, "overrule", n.Name, "--reason", reason, "--accept-data-loss")
					if err == nil {
						reasons = append(reasons, reason)
					}
					return err
				})
			}
		}
		err = errors.Join(err, startMinority(), startStores())
		for _, reason := range reasons {
			err = errors.Join(err, c.onRecord(ctx, reason))
		}
		return err
	})
}

// refound wipes every controller's disk except the leader's, and restores from the leader's log, which has every decision.
func (c *caretaker) refound(ctx context.Context) error {
	return c.withWholeDisks(ctx, func() error {
		var leader *testbed.Node
		var start func() error
		var others []*testbed.Node
		// It must still lead once the others are dead, or one of them may have decided something without it.
		err := testbed.Retry(ctx, recoveryTimeout, "a leader that outlives the others", func() (err error) {
			if leader, err = c.bed.Leader(ctx); err != nil {
				return err
			}
			others = slices.DeleteFunc(c.bed.Nodes(controller), func(n *testbed.Node) bool { return n == leader })
			if _, err = leader.Near.ListServices(ctx, &api.ListServicesRequest{}); err != nil {
				return err
			}
			began := time.Now()
			if start, err = c.strike(scenario.Fault{Do: scenario.Kill}, others...); err != nil {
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
		return c.startAgain(ctx, history.Refound, leader, restart)
	})
}

// restore takes a backup, lets the fleet go on, destroys every controller's disk, and restores the backup. The hosts must
// then go back to what it names.
func (c *caretaker) restore(ctx context.Context) error {
	return c.withWholeDisks(ctx, func() error {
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

		c.desk.Lock()
		defer c.desk.Unlock()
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
		err = errors.Join(restart(), c.startAgain(ctx, history.Restore, pick(c.rng, all), nil, "--backup", file))
		for _, s := range c.bed.Scenario.Services {
			if err == nil {
				o := &operator{Service: c.bed.Service(s.Name), bed: c.bed}
				err = errors.Join(o.Converge(ctx, recoveryTimeout), o.thaw(ctx),
					testbed.Retry(ctx, recoveryTimeout, "the rollouts", func() error { return o.Sweep(ctx) }))
			}
		}
		return err
	})
}

func (c *caretaker) destroy(nodes []*testbed.Node) (restart func() error, err error) {
	return c.strike(scenario.Fault{Do: scenario.Wipe}, nodes...)
}

// restoreAt runs `fleetwave restore` at one controller, starts the others if they are down, and promotes each to a voter
// again.
func (c *caretaker) startAgain(ctx context.Context, what string, at *testbed.Node, startOthers func() error, flags ...string) error {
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
	return c.onRecord(ctx, reason)
}
