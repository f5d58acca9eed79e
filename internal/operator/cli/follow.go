package cli

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	// endingWait is how long a controller is asked to hold its answer for the ending.
	endingWait = 25 * time.Second
	// maxMissingShown bounds the hosts that an ending names on the screen. `fleetwave show` has them all.
	maxMissingShown = 10
)

func (a *app) watchCommand() *cobra.Command {
	var timeout time.Duration
	c := command("watch SERVICE|ROLLOUT", "Follow a rollout to its end",
		a.connected(func(ctx context.Context, args []string) error {
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			rollout, err := a.findRollout(ctx, args[0])
			if connect.CodeOf(err) == connect.CodeUnavailable {
				return &exitError{ExitUnknown, err}
			} else if err != nil {
				return err
			}
			view := a.newProgress()
			defer view.close()
			view.begin(rollout)
			if rollout.Ending != nil {
				return a.sayEnding(rollout, view)
			}
			return a.follow(ctx, rollout, nil, false, view)
		}))
	c.Flags().DurationVar(&timeout, "timeout", 0, "stop watching after this long, with the exit code for unknown")
	return a.onService(c)
}

// findRollout takes a service's name for its newest rollout, and anything else for the start of a rollout's id.
func (a *app) findRollout(ctx context.Context, name string) (*api.Rollout, error) {
	service, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: name})
	switch {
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

// follow draws a rollout until it ends. The drawing comes from a relay, and the ending only from the leader. If
// uploaded is not nil, it brings the result of the build's upload, after which detach stops the following.
func (a *app) follow(ctx context.Context, rollout *api.Rollout, uploaded <-chan error, detach bool, view *progress) error {
	following, stop := context.WithCancel(ctx)
	defer stop()
	go a.client.Watch(following, &api.StatusRequest{Service: rollout.Service}, view.see)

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
		case err := <-uploaded:
			if uploaded = nil; err != nil {
				return a.abandon(ctx, rollout, err, view)
			}
			if detach {
				view.close()
				return a.tell(rollout, "Follow it with `fleetwave watch %s`.", rollout.Id)
			}
		case r := <-ended:
			if r.err == nil {
				return a.sayEnding(r.rollout, view)
			}
			if uploaded != nil {
				if err := <-uploaded; err != nil {
					return a.abandon(ctx, rollout, err, view)
				}
			}
			why := client.Message(r.err)
			if ctx.Err() != nil {
				why = "stopped watching"
			}
			return &exitError{ExitUnknown,
				fmt.Errorf("%s, but rollout %s goes on: follow it with `fleetwave watch %[2]s`", why, rollout.Id)}
		}
	}
}

// awaitEnding outlasts any outage, because the rollout does.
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

// sayEnding prints how a rollout ended, and gives the exit code for it.
func (a *app) sayEnding(r *api.Rollout, view *progress) error {
	moved := view.moved()
	view.close()
	err := a.show(r, func() {
		if moved != "" {
			a.say("%s", moved)
		}
		a.say("%s", describeEnding(r))
		missing := r.Ending.Missing
		for _, host := range missing[:min(len(missing), maxMissingShown)] {
			a.say("  missing: %s (%s)", host.Name, host.Reason)
		}
		if len(missing) > maxMissingShown {
			a.say("  and %d more: see `fleetwave show %s`", len(missing)-maxMissingShown, r.Id)
		}
	})
	if err == nil && r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		return &exitError{code: ExitRolledBack}
	}
	return err
}

func describeEnding(r *api.Rollout) string {
	took := between(r.Accepted, r.Ending.Ended)
	if r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		text := fmt.Sprintf("Rolled back after %s, to %s: %s", took, describeRelease(r.Previous), r.Ending.Reason)
		if r.Ending.Cause == api.Cause_CAUSE_DEADLINE {
			text += "\nThe build may be shipped again. First see what `fleetwave doctor` finds."
		} else if r.Ending.Cause == api.Cause_CAUSE_STALLED {
			text += "\nThe build may be shipped again. First mend or exclude the hosts that could not run it."
		}
		return text
	}
	text := fmt.Sprintf("Succeeded in %s: %d of %s healthy on %s.",
		took, r.Ending.HealthyCount, count(r.HostCount, "host"), describeRelease(r.Release))
	if r.SettingsWithheld {
		text += fmt.Sprintf("\nIt kept the earlier settings, because revision %d had been withdrawn.", r.SettingsRevision)
	}
	if w := r.Withdrawal; w != nil {
		text += fmt.Sprintf("\nWithdrawn since, by %s: %s", w.OrderedBy, w.Reason)
	}
	return text
}

func describeRelease(r *api.Release) string {
	switch {
	case r == nil:
		return "no build"
	case r.Commit != "":
		return fmt.Sprintf("build %s (commit %s)", short(r.Build), short(r.Commit))
	default:
		return "build " + short(r.Build)
	}
}
