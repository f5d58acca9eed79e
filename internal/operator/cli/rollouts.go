package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

func (a *app) historyCommand() *cobra.Command {
	var limit uint32
	c := command("history [SERVICE]", "List rollouts, newest first",
		a.connected(func(ctx context.Context, args []string) error {
			list, err := a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: optional(args), Limit: limit, WithTryouts: true})
			if err != nil {
				return err
			}
			return a.show(list, func() {
				a.printf("%s", historyTable(list.Rollouts, len(args) > 0))
				if limit > 0 && len(list.Rollouts) >= int(limit) {
					a.notef("These are the newest %d. Give --limit for any older ones.", limit)
				}
				if len(args) > 0 {
					a.printWaysBack(a.fetchService(ctx, args[0]))
				}
			})
		}))
	limitFlag(c, &limit, 20)
	return a.onService(c)
}

// printWaysBack lists the releases that are kept, if there is more than the one that a plain rollback goes to.
func (a *app) printWaysBack(service *api.GetServiceResponse) {
	var rollouts []string
	for _, r := range service.GetEarlierReleases() {
		rollouts = append(rollouts, r.Rollout)
	}
	if len(rollouts) > 1 {
		a.notef("`fleetwave rollback %s --to ROLLOUT` can go to %s.", service.Service.Name, strings.Join(rollouts, ", "))
	}
}

// historyTable has the same columns on every screen, and folds an outcome that does not fit. A list of several services has their names in
// place of the times and the settings.
func historyTable(rollouts []*api.Rollout, ofOneService bool) string {
	t := newTable("ROLLOUT", "SERVICE", "BUILD", "COMMIT", "ACCEPTED", "BY", "OUTCOME")
	if ofOneService {
		t = newTable("ROLLOUT", "BUILD", "COMMIT", "ACCEPTED", "BY", "TOOK", "SETTINGS", "OUTCOME")
	}
	for _, r := range rollouts {
		took := "-"
		if r.Ending != nil {
			took = between(r.Accepted, r.Ending.Ended)
		}
		build, built := short(r.Release.GetBuild()), commitColumn(r.Release)
		said := withoutFigures(outcome(r)) + fleet.Suffix("; ordered because: ", r.Reason)
		if ofOneService {
			t.add(r.Id, build, built, briefly(r.Accepted), r.OrderedBy, took, describeRevision(r.Release), said)
		} else {
			t.add(r.Id, r.Service, build, built, briefly(r.Accepted), r.OrderedBy, said)
		}
	}
	return t.String()
}

// changesNothing reports whether a rollout is of the very release that its stage had, so that it only checks the hosts' health.
func changesNothing(r *api.Rollout) bool {
	return r.Previous.GetId() != "" && r.Previous.Id == r.Release.GetId()
}

func outcome(r *api.Rollout) string {
	switch {
	case r.TryoutOf != "":
		return tryoutOutcome(r)
	case r.Ending == nil && fleet.IsRestart(r):
		return "restarting: " + phase(r)
	case r.Ending == nil:
		return "running: " + phase(r)
	case fleet.IsRestart(r) && r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		return fmt.Sprintf("restarted %d/%d%s", r.Ending.HealthyCount, r.HostCount, inStage(r))
	case fleet.IsRestart(r):
		return "restart stopped" + inStage(r) + ": " + r.Ending.Reason
	case r.Release.GetRun().GetOnce():
		return r.Ending.Reason
	case r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED:
		return "rolled back" + inStage(r) + ": " + r.Ending.Reason
	case r.Withdrawal != nil:
		return "succeeded" + inStage(r) + ", then withdrawn by " + r.Withdrawal.OrderedBy
	case r.HostCount == 0: // It is known only from the hosts' goal.
		return "succeeded" + inStage(r) + " before a restore"
	case changesNothing(r):
		return fmt.Sprintf("changed nothing; succeeded on %d/%d%s", r.Ending.HealthyCount, r.HostCount, inStage(r)+fleet.DescribeUncounted(r))
	case len(r.Ending.Excluded) > 0:
		return fmt.Sprintf("succeeded on %d/%d%s (some excluded or pinned)", r.Ending.HealthyCount, r.HostCount, inStage(r)+fleet.DescribeUncounted(r))
	default:
		return fmt.Sprintf("succeeded on %d/%d%s", r.Ending.HealthyCount, r.HostCount, inStage(r)+fleet.DescribeUncounted(r))
	}
}

func (a *app) showCommand() *cobra.Command {
	return a.onService(command("show SERVICE|ROLLOUT", "Show a rollout's timeline and ending",
		a.connected(func(ctx context.Context, args []string) error {
			r, err := a.findRollout(ctx, args[0])
			if err != nil {
				return err
			}
			return a.show(r, func() { a.printRollout(r) })
		})))
}

func (a *app) printRollout(r *api.Rollout) {
	var figures trafficTable
	defer a.printTraffic(&figures)
	t := newTable()
	t.addf("Rollout", "%s of %s, to %s%s", r.Id, r.Service, count(r.HostCount, "host"), inStage(r))
	if r.TryoutOf != "" {
		t.addf("Tryout", "of %s, which does not become the stable release", r.TryoutOf)
	}
	if fleet.IsRestart(r) {
		t.add("Restarts", describeRelease(r.Release)+fleet.Suffix(", on the hosts with ", r.RestartSelector))
	} else {
		t.addf("Brings", "%s, %s", describeRelease(r.Release), size(r.Release.GetSizeBytes()))
		t.add("Replaces", describeRelease(r.Previous))
	}
	t.add("Settings", describeRevision(r.Release))
	if r.Previous != nil {
		for _, change := range diffSettings(r.Previous.Run, r.Release.GetRun()) {
			t.add("", change.String())
		}
	}
	if carried := int(r.ToSeq) - int(r.FromSeq) - len(r.Release.GetWithout()) + len(r.Previous.GetWithout()); r.ToSeq > 0 && carried > 0 {
		t.add("Carries", count(carried, "commit"))
	}
	if r.ChosenBecause != "" {
		t.add("Chosen because", r.ChosenBecause)
	}
	if r.Reason != "" {
		t.add("Reason", r.Reason)
	}
	t.addf("Accepted", "%s, from %s", when(r.Accepted), r.OrderedBy)
	at := func(stamp *api.Stamp, format string, args ...any) {
		if stamp != nil {
			t.addf("  +"+between(r.Accepted, stamp), format, args...)
		}
	}
	for i, w := range r.Waves {
		at(w.Opened, "wave %d opened, for %s", i+1, count(w.Size, "host"))
		if w.ExtraHosts > 0 {
			t.addf("", "  it was given %d more, in place of slow hosts or to try the build on a second one", w.ExtraHosts)
		}
		if w.PromotedBy != "" {
			at(w.Reached, "wave %d healthy; %s cut its bake short", i+1, w.PromotedBy)
		} else {
			at(w.Reached, "wave %d healthy, and baking", i+1)
		}
		for _, finding := range w.Findings {
			t.add("", "  "+figures.takeFinding(i, finding))
		}
	}
	at(r.Ending.GetEnded(), "ended")
	at(r.Withdrawal.GetCommitted(), "withdrawn")
	a.printf("%s\n", t)
	if r.Ending == nil {
		a.printf("It is running: %s.", phase(r))
		return
	}
	for line := range strings.SplitSeq(describeEnding(figures.takeEnding(r)), "\n") {
		a.printf("%s", strings.Join(wrap(line, screenColumns()), "\n"))
	}
	for _, host := range r.Ending.Missing {
		a.printf("  not waited for: %s (%s)", host.Name, host.Reason)
	}
	for _, name := range r.Ending.Ignored {
		a.printf("  out of the count: %s (by rollout.ignore_silent)", name)
	}
	for _, name := range r.Ending.Slow {
		a.printf("  out of the count: %s (by rollout.ignore_slow)", name)
	}
	for _, name := range r.Ending.Left {
		a.printf("  out of the count: %s (it left the fleet)", name)
	}
	for _, name := range r.Ending.Excluded {
		a.printf("  out of the count: %s (by an operator)", name)
	}
}

func (a *app) rollbackCommand() *cobra.Command {
	var request api.RollbackRequest
	var dryRun, each bool
	c := a.order("rollback SERVICE", "End the running rollout, or else undo the last success, and bar its build",
		func(ctx context.Context, key string, args []string) error {
			request.Key, request.Service = key, args[0]
			if each {
				return a.rollBackEach(ctx, &request)
			} else if dryRun {
				return a.previewRollback(ctx, &request)
			} else if err := a.aim(ctx, &request); err != nil {
				return err
			}
			a.noteFollowers(ctx, &request)
			r, err := a.client.Rollback(ctx, &request)
			if err != nil {
				return orderError(err, key)
			}
			return a.show(r, func() {
				now := a.fetchOutcome(ctx, r.Service)
				if request.Secret == "" {
					a.printUndone(r, now)
					a.printWithdrawnWith(ctx, r)
				} else {
					back := versionOf(now.GetGoal().GetStable(), request.Secret)
					a.printf("Rolled back secret %s. Hosts are returning to %s of it, and keep their builds.", request.Secret, back)
				}
				if request.StopFirst || now.GetService().GetPolicy().GetStopFirstOnRollback() {
					a.printf("Each host stops the bad program first, and serves nothing until the previous one is ready.")
				}
			})
		})
	reasonFlag(c, &request.Reason)
	c.Flags().StringVar(&request.Rollout, "rollout", "", "the `rollout` to undo; with --to, the newest that may be undone (default: look it up)")
	c.Flags().BoolVar(&request.StopFirst, "stop-first", false,
		"have hosts stop the bad program before they start the previous one; after a rollback, order only that")
	c.Flags().StringVar(&request.Stage, "stage", "", "undo what this `stage` is rolling out or runs, in every stage that has it")
	c.Flags().StringVar(&request.To, "to", "", "undo every release after the one with this rollout, build or commit `id`; history lists those that are kept")
	c.Flags().StringVar(&request.Secret, "secret", "", "only return the secret of this `name`, and those that went out with it, to the previous version; nothing else does that")
	c.Flags().BoolVar(&request.OnlyThisSecret, "only", false, "with --secret, leave the secrets that went out together with it as they are")
	c.Flags().Uint32Var(&request.SecretVersion, "version", 0, "with --secret, the `version` to take away (default: look it up)")
	c.Flags().BoolVar(&dryRun, "dry-run", false, "show all that would change, in this service and in those that come after it, and change nothing")
	c.Flags().BoolVar(&request.Alone, "alone", false, "leave the services that come after this one as they are, even if they were built on what goes")
	eachFlag(c, &each, "undo what was last shipped to its services")
	c.MarkFlagsMutuallyExclusive("each", "dry-run")
	c.MarkFlagsMutuallyExclusive("secret", "rollout")
	c.MarkFlagsMutuallyExclusive("to", "secret", "stage")
	return a.onService(c)
}

func versionOf(r *api.Release, secret string) string {
	for _, ref := range fleet.SecretRefs(r.GetRun()) {
		if ref.Name == secret {
			return fmt.Sprint("version ", ref.Version)
		}
	}
	return "the previous version"
}

// fetchService fetches a service's state, for the advice that follows an order. It returns nil if that fails or is slow.
func (a *app) fetchService(ctx context.Context, service string) (found *api.GetServiceResponse) {
	bestEffort(ctx, func(ctx context.Context) (err error) {
		found, err = a.client.GetService(ctx, &api.GetServiceRequest{Service: service})
		return err
	})
	return found
}

// pollService is fetchService for a command that waits for what its order has begun. It returns neither a state nor an error during an
// outage, which that outlives.
func (a *app) pollService(ctx context.Context, service string) (*api.GetServiceResponse, error) {
	found, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: service})
	switch {
	case err == nil || ctx.Err() != nil || connect.CodeOf(err) == connect.CodeUnavailable:
		return found, nil
	case connect.CodeOf(err) == connect.CodeNotFound:
		return nil, afterOrder(err, "the order was carried out, and the service has gone since")
	}
	return nil, afterOrder(err, "the order was carried out, but cannot be followed any further")
}

// outcomeTimeout is long enough for an election, which may come just after an order.
const outcomeTimeout = 20 * time.Second

// fetchOutcome is fetchService after an order whose answer does not tell all that it did.
func (a *app) fetchOutcome(ctx context.Context, service string) *api.GetServiceResponse {
	ctx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	for {
		found, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: service})
		if connect.CodeOf(err) != connect.CodeUnavailable || !wait.Sleep(ctx, settingsPoll) {
			return found
		}
	}
}

func (a *app) printUndone(r *api.Rollout, now *api.GetServiceResponse) {
	// A release that succeeded twice in a row is its own predecessor, so only the goal says where the first stage is going.
	back := r.Previous
	if r.StageIndex == 0 {
		back = cmp.Or(now.GetGoal().GetStable(), back)
	}
	if back.GetSequence() > r.Release.Sequence { // The order is a repeat.
		a.printf("Rolled back rollout %s%s. Hosts have gone on to a newer release since.", r.Id, inStage(r))
		return
	}
	r, back = proto.CloneOf(r), proto.CloneOf(back)
	for _, ref := range append(fleet.SecretRefs(r.Release.Run), fleet.SecretRefs(back.GetRun())...) {
		ref.Version, ref.Id = 0, "" // Secrets do not go back, whatever versions these releases began with.
	}
	onlySettings := back.GetBuild() == r.Release.Build && back.GetId() != r.Release.Id
	switch returning := describeReturn(back, r.Release); {
	case onlySettings:
		a.printf("Undid rollout %s%s, which changed only the settings. Hosts are returning to %s.", r.Id, inStage(r), returning)
		earlier := now.GetEarlierReleases()
		if i := slices.IndexFunc(earlier, func(e *api.Release) bool { return e.Build != back.Build }); i >= 0 {
			a.printf("If the build is bad too, run `fleetwave rollback %s --to %s`.", r.Service, earlier[i].Rollout)
		}
	case r.Withdrawal != nil:
		a.printf("Withdrew %s, from rollout %s%s. Hosts are returning to %s.", describeRelease(r.Release), r.Id, inStage(r), returning)
	default:
		a.printf("Rolled back rollout %s%s. Hosts are returning to %s.", r.Id, inStage(r), returning)
	}
	if back != nil && !proto.Equal(back.Run, r.Release.Run) {
		a.printf("The settings go back from %s to %s:", describeRevision(r.Release), describeRevision(back))
		for _, change := range diffSettings(r.Release.Run, back.Run) {
			a.printf("  %s", change)
		}
	}
	if len(now.GetStages()) > 0 {
		t := newTable()
		addStages(t, now.Stages)
		a.printf("That release, and the later ones that contain it, are out of every stage.\n%s", t)
	}
	if pending := now.GetPendingSettings(); pending != nil {
		a.printf("%s has %s.", r.Service, describePending(pending))
	}
	a.printIfFrozen(now)
}

// printIfFrozen says how to restart the train, because the operator may not know that their order has frozen it.
func (a *app) printIfFrozen(now *api.GetServiceResponse) {
	if now == nil {
		a.printf("The service's state could not be read afterwards. If it has a source, it may be frozen now: see `fleetwave status`.")
	} else if now.GetFrozenBecause() != "" {
		a.printf("%s is frozen, so that no commit brings the fault back. Once it is fixed, run `fleetwave thaw %[1]s`.",
			now.Service.GetName())
	}
}

func (a *app) unbarCommand() *cobra.Command {
	var request api.LiftBarRequest
	c := a.order("unbar SERVICE BUILD", "Record that a barred build was not at fault, so that it can ship again",
		func(ctx context.Context, key string, args []string) error {
			request.Key, request.Service, request.Build = key, args[0], args[1]
			if err := a.aim(ctx, &request); err != nil {
				return err
			}
			done, err := a.client.LiftBar(ctx, &request)
			if err != nil {
				return orderError(err, key)
			}
			return a.show(done, func() {
				a.printf("Lifted the bar on build %s.", short(request.Build))
				a.printHowToRetry(a.fetchService(ctx, request.Service))
			})
		})
	reasonFlag(c, &request.Reason)
	c.Flags().StringVar(&request.Bar, "bar", "", "the `id` of the bar to lift (default: look it up)")
	return a.onService(required(c, "reason"))
}

// printHowToRetry says what to do after a bar is lifted, since lifting it starts no rollout.
func (a *app) printHowToRetry(now *api.GetServiceResponse) {
	name := cmp.Or(now.GetService().GetName(), "SERVICE")
	a.printf("A build runs again only through a new rollout: `fleetwave ship --build BUILD --service %s`.", name)
	if now.GetFrozenBecause() != "" {
		a.printf("%s is frozen until `fleetwave thaw %[1]s`.", name)
	} else if now.GetService().GetSource() != nil {
		a.printf("Commits that were held back go out with the train.")
	}
}

func (a *app) steerCommands() []*cobra.Command {
	steer := func(action api.SteerRequest_Action, short, outcome string) *cobra.Command {
		request := api.SteerRequest{Action: action}
		var all bool
		verb := strings.ToLower(strings.TrimPrefix(action.String(), "ACTION_"))
		c := a.order(verb+" SERVICE|ROLLOUT", short, func(ctx context.Context, key string, args []string) error {
			request.Key, request.ServiceOrRollout = key, args[0]
			if err := a.aim(ctx, &request); err != nil {
				return err
			}
			if all {
				paused, err := a.findRollout(ctx, cmp.Or(request.Rollout, args[0]))
				if err != nil {
					return refusedError(err)
				}
				request.PausedBy = paused.PausedBy
			}
			r, err := a.client.Steer(ctx, &request)
			if err != nil {
				return orderError(err, key)
			}
			return a.show(r, func() {
				if action == api.SteerRequest_ACTION_ABORT && fleet.IsRestart(r) {
					a.printf("Aborted the restart in rollout %s. The hosts that it had not reached keep their programs.", r.Id)
					return
				}
				a.printf(outcome, r.Id)
				if action == api.SteerRequest_ACTION_ABORT {
					a.printIfFrozen(a.fetchOutcome(ctx, r.Service))
				}
			})
		})
		reasonFlag(c, &request.Reason)
		switch action {
		case api.SteerRequest_ACTION_RESUME:
			c.Flags().BoolVar(&all, "all", false, "resume although several operators have paused the rollout")
			c.Flags().StringVar(&request.Pause, "pause", "", "the `id` of the pause to end (default: look it up)")
		case api.SteerRequest_ACTION_PROMOTE:
			c.Flags().Uint32Var(&request.Wave, "wave", 0, "the `number` of the wave whose bake is to end (default: look it up)")
		}
		return a.onService(c)
	}
	return []*cobra.Command{
		steer(api.SteerRequest_ACTION_PAUSE, "Stop a rollout from opening further waves", "Paused rollout %s. It is still rolled back if it reaches its deadline."),
		steer(api.SteerRequest_ACTION_RESUME, "Let a paused rollout go on", "Resumed rollout %s."),
		steer(api.SteerRequest_ACTION_PROMOTE, "End the current wave's bake early, unless it is the last wave", "Promoted rollout %s."),
		steer(api.SteerRequest_ACTION_ABORT, "Roll a rollout back without barring its build",
			"Aborted rollout %s. Its build may be shipped again."),
	}
}
