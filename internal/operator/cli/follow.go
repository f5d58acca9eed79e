package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	// endingWait is how long one long poll for a rollout's ending lasts.
	endingWait = 25 * time.Second
	// maxMissingShown bounds the hosts that an ending names on the screen. `fleetwave show` has them all.
	maxMissingShown = 10
)

func (a *app) watchCommand() *cobra.Command {
	var (
		timeout  time.Duration
		revision uint32
		each     bool
	)
	c := command("watch SERVICE|ROLLOUT", "Follow a rollout to its end",
		a.connected(func(ctx context.Context, args []string) error {
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			if each {
				return a.watchEach(ctx, args[0])
			}
			return a.watch(ctx, args[0], revision)
		}))
	c.Flags().DurationVar(&timeout, "timeout", 0, "stop watching after this long, and exit with code 5 (outcome unknown)")
	c.Flags().Uint32Var(&revision, "revision", 0, "follow the rollout of the settings with this `number`, even if it has ended")
	eachFlag(c, &each, "follow the newest rollout of each of its services")
	c.MarkFlagsMutuallyExclusive("each", "revision")
	return a.onService(c)
}

// watch follows a rollout or, if a revision of the settings is named, each try of that.
func (a *app) watch(ctx context.Context, name string, revision uint32) (ending error) {
	for followed := ""; ; {
		rollout, err := a.awaitSettings(ctx, name, revision)
		if rollout == nil && err == nil {
			rollout, err = a.findRollout(ctx, name)
		}
		switch {
		case connect.CodeOf(err) == connect.CodeUnavailable:
			return &exitError{ExitUnknown, err}
		case err != nil:
			return err
		case rollout.Id == followed:
			return ending
		}
		followed, ending = rollout.Id, a.watchRollout(ctx, rollout)
		if exit, ok := errors.AsType[*exitError](ending); revision == 0 || !ok || exit.code != ExitRolledBack {
			return ending
		}
	}
}

func (a *app) watchRollout(ctx context.Context, rollout *api.Rollout) error {
	view := a.newProgress()
	defer view.close()
	view.begin(rollout)
	if rollout.Ending != nil {
		return a.printEnding(rollout, view)
	}
	return a.follow(ctx, rollout, nil, false, view)
}

// findRollout returns the newest rollout of the service with that name or, if there is none, the rollout whose id
// begins with it.
func (a *app) findRollout(ctx context.Context, name string) (*api.Rollout, error) {
	service, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: name})
	switch {
	case connect.CodeOf(err) == connect.CodePermissionDenied: // A role for some services is not told which others exist.
		rollout, notRollout := a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: name})
		if notRollout == nil || connect.CodeOf(notRollout) == connect.CodeUnavailable {
			return rollout, notRollout
		}
		return nil, err
	case connect.CodeOf(err) == connect.CodeNotFound:
		rollout, err := a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: name})
		if connect.CodeOf(err) == connect.CodeNotFound {
			return nil, fmt.Errorf("no service or rollout is called %s: see `fleetwave status` and `fleetwave history`",
				name)
		}
		return rollout, err
	case err != nil:
		return nil, err
	case service.ActiveRollout != "":
		return a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: service.ActiveRollout})
	}
	past, err := a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: name, Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(past.Rollouts) == 0 {
		return nil, fmt.Errorf("%s has had no rollout yet: start one with `fleetwave ship`", name)
	}
	return a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: past.Rollouts[0].Id})
}

// follow shows a rollout's progress until it ends. Progress comes from a relay, but only the leader is trusted for the
// ending. If ready is not nil, it says when stores of two regions have the build; with detach, follow returns then.
func (a *app) follow(ctx context.Context, rollout *api.Rollout, ready <-chan error, detach bool, view *progress) error {
	following, stop := context.WithCancel(ctx)
	defer stop()
	go a.client.Watch(following, &api.StatusRequest{Service: rollout.Service}, view.update)

	type result struct {
		rollout *api.Rollout
		err     error
	}
	ended := make(chan result, 1)
	go func() {
		r, err := a.awaitEnding(following, rollout.Id, view)
		ended <- result{r, err}
	}()

	for {
		select {
		case err := <-ready:
			switch {
			case err != nil && ctx.Err() != nil: // The other case reports that.
			case err != nil && detach:
				return &exitError{ExitUnknown,
					fmt.Errorf("rollout %s goes on, but its build is not known to be in two regions: %w", rollout.Id, err)}
			case err != nil:
				view.line("The build is not known to be in two regions yet: %s", client.Message(err))
			case detach:
				view.close()
				return a.showf(rollout, "Follow it with `fleetwave watch %s`.", rollout.Id)
			}
		case r := <-ended:
			if r.err == nil {
				return a.printEnding(r.rollout, view)
			}
			why := client.Message(r.err)
			if ctx.Err() != nil {
				why = "stopped watching"
			} else if connect.CodeOf(r.err) == connect.CodeNotFound {
				return &exitError{ExitUnknown, fmt.Errorf("%s: the controllers may have been restored since, so see `fleetwave status %s`", why, rollout.Service)}
			}
			return &exitError{ExitUnknown,
				fmt.Errorf("%s, but rollout %s goes on: follow it with `fleetwave watch %[2]s`", why, rollout.Id)}
		}
	}
}

// awaitEnding keeps trying while the controllers are unavailable, because the rollout outlives an outage.
func (a *app) awaitEnding(ctx context.Context, id string, view *progress) (*api.Rollout, error) {
	for {
		rollout, err := a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: id, WaitMs: endingWait.Milliseconds()})
		switch {
		case rollout.GetEnding() != nil:
			return rollout, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case connect.CodeOf(err) == connect.CodeUnavailable:
			view.line("Still trying: %s", client.Message(err))
		case err != nil:
			return nil, err
		}
	}
}

// printEnding prints how a rollout ended, and gives the exit code for it.
func (a *app) printEnding(r *api.Rollout, view *progress) error {
	moved := view.moved()
	view.close()
	err := a.show(r, func() {
		if moved != "" {
			a.printf("%s", moved)
		}
		var figures trafficTable
		defer a.printTraffic(&figures)
		a.printf("%s", describeEnding(figures.takeEnding(r)))
		missing := r.Ending.Missing
		for _, host := range missing[:min(len(missing), maxMissingShown)] {
			a.printf("  not waited for: %s (%s)", host.Name, host.Reason)
		}
		if len(missing) > maxMissingShown {
			a.printf("  and %d more: see `fleetwave show %s`", len(missing)-maxMissingShown, r.Id)
		}
	})
	if err == nil && r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		return &exitError{code: ExitRolledBack}
	}
	return err
}

func describeEnding(r *api.Rollout) string {
	if fleet.IsRestart(r) {
		return describeRestartEnding(r)
	} else if r.TryoutOf != "" {
		return fmt.Sprintf("After %s, the %s", between(r.Accepted, r.Ending.Ended), tryoutOutcome(r))
	}
	took, withheld := between(r.Accepted, r.Ending.Ended), ""
	if r.SettingsWithheld {
		withheld = "\nIt left out settings that had been rejected. They stay out until they are applied again with --retry."
	}
	if r.Release.GetRun().GetOnce() {
		return describeEndOfRun(r, took) + withheld
	}
	if r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		to := ", to " + describeReturn(r.Previous, r.Release)
		if r.Ending.Cause == api.Cause_CAUSE_OPERATOR || r.Ending.Cause == api.Cause_CAUSE_OVERTAKEN {
			to = "" // The same order may have withdrawn the previous release too.
		}
		return fmt.Sprintf("Rolled back after %s%s: %s", took, to, r.Ending.Reason) + withheld + adviceAfterRollback(r)
	}
	text := fmt.Sprintf("Succeeded in %s: %d of %s healthy on %s.",
		took, r.Ending.HealthyCount, count(r.HostCount, "host")+inStage(r), describeChange(r.Release, r.Previous))
	if changesNothing(r) {
		text += "\nNothing changed: that build was live already, with the same settings, so none of its programs was restarted."
	}
	if r.Ending.HealthyCount < r.HostCount {
		text += "\nA rollout does not wait for the slowest 0.5% of its hosts. Those catch up by themselves."
	}
	if len(r.Ending.Ignored)+len(r.Ending.Slow)+len(r.Ending.Left)+len(r.Ending.Excluded) > 0 {
		text += "\n" + r.Ending.Reason + "."
	}
	text += withheld
	if w := r.Withdrawal; w != nil {
		text += fmt.Sprintf("\nWithdrawn since, by %s: %s", w.OrderedBy, w.Reason)
	}
	return text
}

func adviceAfterRollback(r *api.Rollout) string {
	switch cause := r.Ending.Cause; {
	case fleet.TimedOut(cause):
		return "\nThe build may be shipped again. First see what `fleetwave doctor` finds."
	case r.Ending.WorseWithoutControl && r.Previous == nil:
		return "\nThe build may be shipped again: without a stable one, nothing shows whether it is at fault. To see what the program printed, run " +
			"`fleetwave logs program " + r.Service + " --failing`."
	case r.Ending.AwaitsPerson:
		return "\nThe build is not barred, since outages would look the same. It is tried again only if you ship it."
	case r.Ending.WorseWithoutControl:
		return "\nThe build may be shipped again, and is barred if it then does worse than the stable build beside it. " +
			"If that too ends without a verdict, wait five minutes before the next try."
	case r.Ending.LostHosts:
		return "\nThe build is not barred. Its next try goes without those hosts, and begins with another whole rack. If that loses hosts too, the service is frozen."
	case cause == api.Cause_CAUSE_STALLED:
		return "\nThe build may be shipped again. First repair or exclude the hosts that could not run it."
	case cause == api.Cause_CAUSE_INCIDENT:
		return "\nThe build may be shipped again. This is an incident: first mend whatever the stable build needs too."
	case cause == api.Cause_CAUSE_VERDICT && !r.SettingsOnly:
		return "\nTo see what the program printed, run `fleetwave logs program " + r.Service + " --failing`."
	case cause == api.Cause_CAUSE_VERDICT && fleet.IsRotation(r):
		return "\nThe secret is held responsible, and not the build. If it needs a new build or other settings, give it a new name in the file."
	case cause == api.Cause_CAUSE_VERDICT:
		return "\nThe settings are held responsible, and not the build. If they need a new build, apply them again with --hold."
	}
	return ""
}

// describeChange says what a release brings to hosts that run another, which may be nil.
func describeChange(r, before *api.Release) string {
	if before == nil {
		return describeRelease(r)
	}
	return fleet.DescribeDifference(describeRelease(r), "new", r.GetBuild() == before.Build, fleet.ChangedSettings(before.Run, r.GetRun()))
}

// describeReturn says what hosts get back when they leave a release for an earlier one, which may be nil.
func describeReturn(back, from *api.Release) string {
	if back == nil {
		return describeRelease(nil)
	}
	return fleet.DescribeDifference(describeRelease(back), "the earlier", back.Build == from.GetBuild(), fleet.ChangedSettings(from.GetRun(), back.Run))
}

func describeRelease(r *api.Release) string {
	switch {
	case r == nil:
		return "no build"
	case r.HotfixCommit != "":
		return fmt.Sprintf("build %s (commit %s, a hotfix)", short(r.Build), short(r.HotfixCommit))
	case r.BuiltFrom != "":
		return fmt.Sprintf("build %s (commit %s, which is %s without %s)", short(r.Build), short(r.BuiltFrom), short(r.Commit), fleet.ShortIDs(r.Without))
	case r.Commit != "":
		return fmt.Sprintf("build %s (commit %s)", short(r.Build), short(r.Commit))
	default:
		return "build " + short(r.Build)
	}
}
