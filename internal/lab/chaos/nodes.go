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
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// This file has the maintenance tasks of docs/PRODUCTION.md.

const (
	// A certificate lasts a year, and renews itself after three months.
	year, renewalDue = 365 * 24 * time.Hour, 100 * 24 * time.Hour
	renewalTakes     = 5 * time.Second
)

// awaitEveryNode waits until the identity on each node's disk satisfies a condition.
func (c *maintainer) awaitEveryNode(ctx context.Context, what string, nodes []*testbed.Node, shows func(*identity.Identity) bool) error {
	return testbed.Each(nodes, func(n *testbed.Node) error {
		return testbed.Retry(ctx, recoveryTimeout, n.Name+" "+what, func() error {
			id, err := identity.Load(n.IdentityDir)
			if err == nil && !shows(id) {
				err = errors.New("its identity folder does not show that")
			}
			return err
		})
	})
}

// rotateKeys has the fleet's keys stolen, and then rotates and retires them. Every node must renew its certificate by
// itself, even a host that is down throughout.
func (c *maintainer) rotateKeys(ctx context.Context) error {
	stolen, err := identity.Load(pick(c.rng, c.bed.Nodes(controller)).IdentityDir)
	if err != nil {
		return err
	}
	// The first thief forges a new admin's session, and the second impersonates the first admin. The third does too, but starts only
	// after the keys are retired.
	thieves := []string{c.name(history.ThiefPrefix), c.name(history.ThiefPrefix), c.name(history.ThiefPrefix)}
	forged, generation, keys := make([]*identity.Identity, 3), stolen.Generation(), stolen.Authority()
	for i, name := range []string{thieves[0], identity.FirstAdmin, identity.FirstAdmin} {
		admin := &api.Node{Name: name, Role: api.Role_ROLE_ADMIN}
		if name != identity.FirstAdmin {
			admin.Session = &api.Session{SignOuts: stolen.MemberList().GetSignOuts()}
		}
		if forged[i], err = keys.NewIdentity(admin, stolen.SignedMemberList()); err != nil {
			return err
		}
	}
	c.steal(ctx, thieves[0], forged[0])
	c.steal(ctx, thieves[1], forged[1])
	away := func() error { return nil }
	if c.rng.IntN(3) == 0 {
		if away, err = c.inject(c.outage(), pick(c.rng, c.bed.Nodes(host))); err != nil {
			return err
		}
	}
	if err := errors.Join(c.order(ctx, history.Rotate, nil, "keys", "rotate"), c.renewLabCredentials(ctx)); err != nil {
		return err
	}
	c.linger(3)
	if err := errors.Join(c.order(ctx, history.Retire, thieves, "keys", "retire"), away(), c.renewLabCredentials(ctx)); err != nil {
		return err
	}
	c.steal(ctx, thieves[2], forged[2])
	return c.awaitEveryNode(ctx, "to renew under the new keys", c.bed.Nodes(), func(id *identity.Identity) bool {
		return id.Node().Generation > generation
	})
}

// renew sets every clock forward by three months and restarts the nodes, each of which must renew its certificate. When the
// clocks are put back, they must go on working with certificates dated in the future. Renewal without a restart is too slow
// for a short run, and is tested in package client.
func (c *maintainer) renew(ctx context.Context) error {
	late := c.bed.Nodes()
	putBack, err := c.inject(scenario.Fault{Do: scenario.ClockSkew, S: scenario.Seconds(renewalDue.Seconds())}, late...)
	if err != nil {
		return err
	}
	return errors.Join(testbed.Retry(ctx, recoveryTimeout, "every node to renew", func() error {
		late = slices.DeleteFunc(late, func(n *testbed.Node) bool {
			id, err := identity.Load(n.IdentityDir)
			return err == nil && time.Until(id.Expires()) > year+renewalDue/2
		})
		if len(late) == 0 {
			return nil
		}
		err := testbed.Each(late, func(n *testbed.Node) error { return c.restart(ctx, n) })
		wait.Sleep(ctx, renewalTakes)
		return errors.Join(err, fmt.Errorf("%s has not", late[0].Name))
	}), putBack())
}

// revokeOperator enrols an admin, has its credentials stolen, and revokes them.
func (c *maintainer) revokeOperator(ctx context.Context) error {
	thief := c.name(history.ThiefPrefix)
	folder, err := c.login(ctx, thief)
	if err != nil {
		return err
	}
	id, err := identity.Load(folder)
	if err != nil {
		return err
	}
	c.steal(ctx, thief, id)
	c.linger(3)
	return c.changeNode(ctx, history.Revoke, thief)
}

func (c *maintainer) changeNode(ctx context.Context, what, name string) error {
	reason := c.name("maintenance-")
	args := []string{"hosts", what, name, "--reason", reason}
	if what == history.Exclude { // The host may be most of its stage.
		args = append(args, "--yes")
	}
	if err := c.order(ctx, what, []string{name}, args...); err != nil {
		return err
	}
	return c.awaitAudit(ctx, reason)
}

// revokeNode revokes a node's key, leaves it running without one, and enrols it again.
func (c *maintainer) revokeNode(ctx context.Context) error {
	role := pick(c.rng, []scenario.Role{host, host, store, relay, builder})
	n, roleName := pick(c.rng, c.bed.Nodes(role)), string(role)
	if role == relay {
		roleName = "relay"
	}
	if err := c.changeNode(ctx, history.Revoke, n.Name); err != nil {
		return err
	}
	c.linger(15)
	create := []string{"token", "create", "--role", roleName, "--name", n.Name}
	if role == host {
		create = append(create, "--any-host")
	}
	token, err := c.run(ctx, create...)
	if err != nil {
		return err
	}
	if role == host {
		role = agent
	}
	restart, err := c.inject(scenario.Fault{Do: scenario.Kill, Target: scenario.Target{Role: role}}, n)
	if err != nil {
		return err
	}
	err = c.step(history.Enrol, []string{n.Name}, func() error { return n.EnrolAgain(ctx, recoveryTimeout, token) })
	return errors.Join(err, restart())
}

// exclude excludes a host from rollouts, and later includes it again. Meanwhile that host, another host or none is down.
func (c *maintainer) exclude(ctx context.Context) (err error) {
	n, revive := pick(c.rng, c.bed.Nodes(host)), func() error { return nil }
	if dead := pick(c.rng, []*testbed.Node{n, n, pick(c.rng, c.bed.Nodes(host)), nil}); dead != nil {
		if revive, err = c.inject(c.outage(), dead); err != nil {
			return err
		}
	}
	c.linger(4)
	if err := c.changeNode(ctx, history.Exclude, n.Name); err != nil {
		return err
	}
	c.linger(15)
	err = c.changeNode(ctx, history.Include, n.Name)
	c.linger(4)
	return errors.Join(err, revive())
}

// upgrade restarts every node in the runbook's order, on the other binary if there is one.
func (c *maintainer) upgrade(ctx context.Context) error {
	for _, n := range slices.Concat(c.bed.Nodes(controller), c.bed.Nodes(store, relay, builder), c.bed.Nodes(host)) {
		if c.bed.Upgrade != "" {
			if err := n.Install(c.bed.Upgrade); err != nil {
				return fmt.Errorf("installing on %s: %w", n.Name, err)
			}
		}
		err := c.restart(ctx, n)
		if err == nil && n.Role == controller {
			err = c.awaitControllers(ctx)
		}
		if err != nil {
			return err
		}
		c.linger(1)
	}
	return nil
}

func (c *maintainer) restart(ctx context.Context, n *testbed.Node) error {
	return c.step(history.Restart, []string{n.Name}, func() error { return n.Restart(ctx, recoveryTimeout) })
}
