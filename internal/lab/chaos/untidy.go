package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// untidyPercent is how many of an untidy operator's orders are those of this file.
	untidyPercent = 35
	// mostDropped is how many commits a force push may take off the branch, and revertReach how far back a revert by hand may go.
	mostDropped, revertReach = 3, 4
	// mostOrdersOnBad is how many further orders an operator may give before mending bad settings or a bad secret.
	mostOrdersOnBad = 3
)

// An untidyOperator does what real people do between ships and merges. Any of its orders may be refused, as when there is no
// majority.
type untidyOperator struct {
	*operator
	Options
	// rng is separate from the operator's, whose own orders are then drawn as they are without this one.
	rng *rand.Rand
	// badSettings and badSecret say that the last such change, which may have taken effect, was bad. They are mended once
	// ordersLeft more orders have been given.
	badSettings, badSecret bool
	ordersLeft             int
	// everBadSettings and everBadSecret say that any such change was bad.
	everBadSettings, everBadSecret bool
}

// act may give an order, and reports whether it did.
func (u *untidyOperator) act(ctx, during context.Context) (acted bool, err error) {
	if u.ordersLeft--; (u.badSettings || u.badSecret) && u.ordersLeft < 0 {
		_ = u.mend(ctx) // If that is refused, the next turn tries again.
		return true, nil
	}
	var orders []func(ctx, during context.Context) error
	if u.Settings {
		orders = append(orders, u.changeSettings, u.changeSettings, u.changeSecret, u.unbar, u.freeze)
	}
	if u.UntidyGit && u.HasSource() {
		orders = append(orders, u.revertByHand, u.revertByHand)
	}
	if len(orders) == 0 || u.rng.IntN(100) >= untidyPercent {
		return false, nil
	}
	return true, pick(u.rng, orders)(ctx, during)
}

func (u *untidyOperator) drawChange() testbed.SettingsChange {
	u.ordersLeft = u.rng.IntN(mostOrdersOnBad + 1)
	return testbed.SettingsChange{Bad: u.rng.IntN(3) == 0, Hold: u.rng.IntN(4) == 0, Retry: u.rng.IntN(4) == 0}
}

func (u *untidyOperator) changeSettings(ctx, _ context.Context) error {
	change := u.drawChange()
	refused := u.ChangeSettings(ctx, change) != nil
	u.badSettings = change.Bad || u.badSettings && refused
	u.everBadSettings = u.everBadSettings || change.Bad
	return nil
}

func (u *untidyOperator) changeSecret(ctx, _ context.Context) error {
	change := u.drawChange()
	refused := u.ChangeSecret(ctx, change) != nil
	u.badSecret = change.Bad || u.badSecret && refused
	u.everBadSecret = u.everBadSecret || change.Bad
	return nil
}

// allowForRestores has the next mend replace whatever has ever been bad, if a restore may have undone an earlier mend.
func (u *untidyOperator) allowForRestores() {
	if slices.Contains(u.Tasks, "restore") {
		u.badSettings, u.badSecret = u.everBadSettings, u.badSecret || u.everBadSecret
	}
}

// mend replaces a bad secret, and then bad settings. The secret goes first, since applying a service takes its newest version.
func (u *untidyOperator) mend(ctx context.Context) error {
	if u.badSecret {
		if err := u.ChangeSecret(ctx, testbed.SettingsChange{}); err != nil {
			return err
		}
		u.badSecret = false
	}
	if u.badSettings {
		if err := u.ChangeSettings(ctx, testbed.SettingsChange{Retry: u.rng.IntN(2) == 0}); err != nil {
			// A restore may have undone the secret that the settings name, and an abort or a rollback may have rejected it.
			code := connect.CodeOf(err)
			u.badSecret = code == connect.CodeInvalidArgument || code == connect.CodeFailedPrecondition && refusesAnUndoneSecret(err, u.Rollouts(0))
			return err
		}
		u.badSettings = false
	}
	return nil
}

// refusesAnUndoneSecret reports whether a refusal names a version of the secret that an operator has rejected, by undoing the rollout that brought it.
func refusesAnUndoneSecret(refusal error, rollouts []testbed.Rollout) bool {
	secret := func(r *api.Release) *api.SecretRef { return r.GetRun().GetSecrets()[program.EnvSecret] }
	return slices.ContainsFunc(rollouts, func(r testbed.Rollout) bool {
		cause, brought := r.Ending.GetCause(), secret(r.Release)
		undone := cause == api.Cause_CAUSE_ABORTED || cause == api.Cause_CAUSE_OPERATOR || r.Withdrawal != nil
		return undone && brought.GetId() != secret(r.Previous).GetId() &&
			strings.Contains(refusal.Error(), fmt.Sprintf("version %d of secret %s was rejected", brought.GetVersion(), brought.GetName()))
	})
}

// unbar lifts one of the service's bars, whether or not the build deserves it.
func (u *untidyOperator) unbar(ctx, _ context.Context) error {
	service, _ := u.bed.API.GetService(ctx, &api.GetServiceRequest{Service: u.Name})
	if len(service.GetBarred()) == 0 {
		return nil
	}
	build := service.Barred[len(service.Barred)-1].Build
	if u.rng.IntN(3) == 0 {
		build = pick(u.rng, service.Barred).Build
	}
	u.liftBar(ctx, build)
	return nil
}

func (u *untidyOperator) liftBar(ctx context.Context, build string) {
	order := &api.LiftBarRequest{Service: u.Name, Build: build, Reason: "chaos"}
	_ = testbed.PlainOrder(ctx, func(key string) error {
		order.Key = key
		err := u.bed.API.Aim(ctx, order)
		if err == nil {
			_, err = u.bed.API.LiftBar(ctx, order)
		}
		return err
	})
}

// freeze holds the service for a few seconds, during which a commit is merged if it has a repository.
func (u *untidyOperator) freeze(ctx, during context.Context) (err error) {
	_ = testbed.PlainOrder(ctx, func(key string) error {
		_, err := u.bed.API.Freeze(ctx, &api.ServiceOrder{Key: key, Service: u.Name, Reason: "chaos"})
		return err
	})
	if u.HasSource() {
		err = u.deliver(u.Next(pick(u.rng, contents), sound[0]))
	}
	wait.Sleep(during, between(u.rng, 1, 8))
	return errors.Join(err, u.thaw(ctx))
}

// revertByHand reverts a recent commit, and prefers a bad one, so that it races with Fleetwave's own reverts.
func (u *untidyOperator) revertByHand(context.Context, context.Context) error {
	recent := u.merged[max(len(u.merged)-revertReach, 0):]
	if len(recent) == 0 {
		return nil
	}
	c := pick(u.rng, recent)
	if i := slices.IndexFunc(recent, func(c *branch.Commit) bool { return c.Bad }); i >= 0 && u.rng.IntN(3) > 0 {
		c = recent[i]
	}
	return u.RevertByHand(c.Commit, u.rng.IntN(3) == 0)
}

// drawForm may make a commit a merge commit or a force push.
func (u *untidyOperator) drawForm(p *branch.Plan) {
	if !u.UntidyGit {
		return
	}
	p.AsMerge = u.rng.IntN(4) == 0
	if u.rng.IntN(6) == 0 {
		p.Replaces = 1 + u.rng.IntN(mostDropped)
	}
}
