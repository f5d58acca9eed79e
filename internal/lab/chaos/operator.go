package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// An operator looks after one service, by merging commits if it has a repository and otherwise by shipping.
type operator struct {
	*testbed.Service
	bed *testbed.Bed
	rng *rand.Rand
	// orders is held during each order. The restore task locks it to keep operators out while it runs.
	orders sync.Locker
	// shippers draws the shippers' delays and deaths, or is nil for none. It is separate from rng so that a seed gives the
	// same orders either way.
	shippers *rand.Rand
	untidy   *untidyOperator

	recipes   []program.Recipe
	shipments []*testbed.Shipment
	merged    []*branch.Commit
	// step is the one that its commits are said to belong to. No fault in the source outlasts its step.
	step int
}

var (
	contents = []scenario.Content{
		{Kind: scenario.Fresh},
		{Kind: scenario.Edit, Percent: 2, Spots: 5, Shifts: true},
		{Kind: scenario.Relink, Percent: 0.5, Spots: 5, EveryBytes: 256},
	}
	sound = []scenario.Behaviour{
		{Kind: scenario.Healthy}, {Kind: scenario.Healthy}, {Kind: scenario.Healthy, Start: 0.5},
		{Kind: scenario.Healthy, Start: 2.5}, {Kind: scenario.IgnoresSigterm},
		{Kind: scenario.ForksAway}, {Kind: scenario.WritesToBuild},
	}
	// The last two can outlive the bakes, and so become a stable build that hosts cannot keep alive.
	unsound = []scenario.Behaviour{
		{Kind: scenario.CrashOnStart}, {Kind: scenario.CrashOnStart, Regions: []string{"ap-south"}},
		{Kind: scenario.NeverReady}, {Kind: scenario.KillsSupervisor, S: 0.3}, {Kind: scenario.WritesToBuild, S: 0.2},
		{Kind: scenario.CrashAfter, S: 0.3}, {Kind: scenario.UnhealthyAfter, S: 0.1},
		{Kind: scenario.CrashAfter, S: 6}, {Kind: scenario.UnhealthyAfter, S: 5, Regions: []string{"ap-south"}},
	}
)

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func between(rng *rand.Rand, least, most float64) time.Duration {
	return scenario.Seconds(least + rng.Float64()*(most-least)).Duration()
}

// work gives random orders until during ends. The last order may go on after that, until its outcome is known.
func (o *operator) work(ctx, during context.Context) (err error) {
	for during.Err() == nil && err == nil {
		o.orders.Lock()
		err = o.order(ctx, during)
		o.orders.Unlock()
		// Mostly a rollout is left to end. Otherwise the next order falls into the middle of it.
		if wait.Sleep(during, between(o.rng, 0.5, 5)) && o.rng.IntN(3) > 0 {
			testbed.Await(during, func() bool { return o.running() == "" })
		}
	}
	return err
}

// order gives one random order.
func (o *operator) order(ctx, during context.Context) error {
	if acted, err := o.untidy.act(ctx, during); acted {
		return err
	}
	switch draw := o.rng.IntN(100); {
	case draw < 12:
		return o.rollBack(ctx)
	case draw < 18:
		return o.steer(ctx, during)
	case draw < 23 && len(o.recipes) > 0 && !o.HasSource() && len(o.Stages) == 0:
		return o.deliver(pick(o.rng, o.recipes)) // It may be barred, stable, or worth another try.
	case draw < 26 && o.HasSource():
		return o.deliver(o.Next(pick(o.rng, contents), scenario.Behaviour{Kind: scenario.BuildFails}))
	case draw < 42:
		return o.deliver(o.Next(pick(o.rng, contents), o.drawBehaviour(unsound)))
	case draw < 50 && o.HasSource():
		return o.deliver(o.Next(pick(o.rng, contents), scenario.Behaviour{Kind: scenario.BuildFlaky}))
	default:
		return o.deliver(o.Next(pick(o.rng, contents), o.drawBehaviour(sound)))
	}
}

// drawBehaviour passes over programs that write to their build in a run without namespaces, where nothing need stop them.
// It also passes over what cannot be done from a container: to outlive the first process, or to reach the supervisor.
func (o *operator) drawBehaviour(from []scenario.Behaviour) scenario.Behaviour {
	for {
		switch b := pick(o.rng, from); {
		case b.Kind == scenario.WritesToBuild && !o.bed.Network.Shaped():
		case (b.Kind == scenario.ForksAway || b.Kind == scenario.KillsSupervisor) && o.InContainer():
		default:
			return b
		}
	}
}

func (o *operator) running() string {
	if all := o.Rollouts(0); all[len(all)-1].Ending == nil {
		return all[len(all)-1].Id
	}
	return ""
}

func (o *operator) deliver(recipe program.Recipe) error {
	o.recipes = append(o.recipes, recipe)
	if o.HasSource() {
		c, err := o.Merge(o.plan(recipe))
		o.merged = append(o.merged, c)
		return err
	}
	bundle, err := o.Pack(recipe, len(o.recipes))
	if err == nil {
		bundle.Shipper = o.drawShipper()
		o.shipments = append(o.shipments, o.Ship(bundle))
	}
	return err
}

// plan returns the commit of a recipe. Its fault, if it has one, is fixed by the next commit. Where culprits are reverted,
// the fix may take longer, and the commits before it may conflict.
func (o *operator) plan(recipe program.Recipe) *branch.Plan {
	p := &branch.Plan{FixedAfter: 1}
	p.Step, p.Position, p.Start, p.Takes = o.step, len(o.recipes), &recipe.Payload, o.Build
	p.Conduct = program.Conduct{Behaviour: recipe.Behaviour, Hosts: recipe.Hosts}
	if !recipe.Behaviour.Sound() {
		p.Fault, p.Conduct = new(p.Conduct), program.Conduct{Behaviour: sound[0]}
	}
	if p.Fault != nil && o.OnCulprit == scenario.OnCulpritRevert {
		p.FixedAfter, p.Fault.Behaviour.Conflicts = 1+o.rng.IntN(6), o.rng.IntN(2)
	}
	o.untidy.drawForm(p)
	return p
}

func (o *operator) drawShipper() (s scenario.Shipper) {
	if o.shippers != nil {
		if s.Read = scenario.Seconds(1 + 3*o.shippers.Float64()); o.shippers.IntN(5) == 0 {
			s.Dies = s.Read * scenario.Seconds(o.shippers.Float64())
		}
	}
	return s
}

// rollBack undoes the running rollout or the last success, unless that would leave nothing to run.
func (o *operator) rollBack(ctx context.Context) error {
	all := slices.DeleteFunc(o.Rollouts(0), func(r testbed.Rollout) bool {
		return testbed.Outcome(r.Rollout) == scenario.RolledBack || r.Withdrawal != nil
	})
	last := all[len(all)-1]
	if last.Previous == nil || last.Release.Build == all[0].Release.Build {
		return nil
	}
	o.RollBack(ctx, last.Id, "chaos")
	if !o.HasSource() {
		return nil
	}
	wait.Sleep(ctx, between(o.rng, 0, 3))
	return o.thaw(ctx)
}

func (o *operator) thaw(ctx context.Context) error {
	return testbed.Retry(ctx, recoveryTimeout, "a thaw of "+o.Name, func() error { return o.Thaw(ctx, "chaos") })
}

// steer aborts or promotes the running rollout, or pauses it for a while.
func (o *operator) steer(ctx, during context.Context) error {
	id := o.running()
	action := pick(o.rng, []api.SteerRequest_Action{
		api.SteerRequest_ACTION_PAUSE, api.SteerRequest_ACTION_PROMOTE, api.SteerRequest_ACTION_ABORT,
	})
	if id == "" {
		return nil
	}
	// Each order is repeated until its fate is known, so that it cannot take effect after the one that undoes it.
	order := func(action api.SteerRequest_Action) (took bool) {
		_, _, err := testbed.Order(ctx, func(key string) (*api.Rollout, error) {
			return o.bed.API.Steer(ctx, &api.SteerRequest{Key: key, Rollout: id, Action: action, Reason: "chaos"})
		})
		return err == nil
	}
	switch took := order(action); {
	case action == api.SteerRequest_ACTION_PAUSE:
		wait.Sleep(during, between(o.rng, 0, 3))
		if resumed := order(api.SteerRequest_ACTION_RESUME); took && !resumed {
			return o.thaw(ctx) // The rollout has ended, and its pause may have become a freeze.
		}
	case action == api.SteerRequest_ACTION_ABORT && took && (o.HasSource() || len(o.Stages) > 0):
		return o.thaw(ctx) // Aborting a train freezes it, as a rollback does.
	}
	return nil
}

// finish demands that the healed fleet reaches its goal unprompted, and then that one more sound build succeeds.
func (o *operator) finish(ctx context.Context) error {
	defer o.RecordFinalState(ctx, o.Deadline.Duration())
	err := testbed.Retry(ctx, recoveryTimeout, "the fate of every ship of "+o.Name, func() error {
		if slices.ContainsFunc(o.shipments, func(s *testbed.Shipment) bool { return !s.State().Decided() }) {
			return errors.New("one is in doubt")
		}
		return nil
	})
	if err = errors.Join(err, o.ComeToRest(ctx, recoveryTimeout)); err != nil {
		return fmt.Errorf("P6: %w", err)
	}
	o.untidy.allowForRestores()
	if err := testbed.Retry(ctx, recoveryTimeout, "good settings for "+o.Name, func() error { return o.untidy.mend(ctx) }); err != nil {
		return fmt.Errorf("P10: %w", err)
	}
	o.shippers = nil
	o.step++
	if err := o.deliver(o.Next(contents[0], sound[0])); err != nil {
		return err
	}
	nothingMayGoAhead := o.hasStoppedABuild(ctx)
	err = testbed.Retry(ctx, recoveryTimeout, "a sound build of "+o.Name+" to succeed after the healing", func() error {
		if !nothingMayGoAhead {
			o.unbarInnocentHead(ctx)
		}
		if !o.HasSource() {
			if ship := o.shipments[len(o.shipments)-1].State(); ship.Rollout == "" {
				return fmt.Errorf("its ship has no rollout: %+v", ship)
			}
		}
		last := o.Rollouts(0)[len(o.Rollouts(0))-1]
		isOurs := o.endsJourney(last.Rollout)
		if !isOurs || testbed.Outcome(last.Rollout) != scenario.Succeeded {
			return fmt.Errorf("the last rollout is %s, and its ending {%v}", last.Id, last.Ending)
		}
		return nil
	})
	restBy := time.Now().Add(recoveryTimeout)
	if err == nil {
		o.awaitAnnounced(ctx)
	}
	if err = errors.Join(err, o.Converge(ctx, time.Until(restBy))); err != nil {
		return fmt.Errorf("P10: %w", err)
	}
	if o.HasSource() {
		_, err = o.Commits(ctx) // The checker reads the recorded answers.
	}
	return errors.Join(err, o.ReadBranch(func(*branch.Branch) {}))
}

// awaitAnnounced waits for what the head has gone around, and Fleetwave says will follow: settings that get a second try, and commits
// that await a verdict. The gap before their rollouts is not rest. Their pauses may rightly outlast the wait.
func (o *operator) awaitAnnounced(ctx context.Context) {
	_ = testbed.Retry(ctx, recoveryTimeout, "what is announced", func() error {
		if o.HasSource() {
			commits, err := o.Commits(ctx)
			if err != nil || slices.ContainsFunc(slices.Collect(maps.Values(commits)), branch.AwaitsVerdict) {
				return errors.Join(err, errors.New("a commit awaits its verdict"))
			}
		}
		service, err := o.bed.API.GetService(ctx, &api.GetServiceRequest{Service: o.Name})
		if service.GetPendingSettings().GetRollOut() || service.GetActiveRollout() != "" {
			return errors.New("a rollout is due or running")
		}
		return err
	})
}

func (o *operator) isHead(commit string) (is bool) {
	o.ReadBranch(func(b *branch.Branch) { is = b.Head().Commit == commit })
	return is
}
