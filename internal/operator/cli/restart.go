package cli

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

func (a *app) restartCommand() *cobra.Command {
	var (
		order  api.RestartRequest
		labels []string
		detach bool
	)
	c := a.order("restart SERVICE [SELECTOR]...", "Replace programs by fresh ones of the same release, in the service's waves",
		func(ctx context.Context, key string, args []string) (err error) {
			order.Key, order.Service = key, args[0]
			if order.Hosts, err = optionalSelector(args[1:], labels); err != nil {
				return err
			}
			answer, err := a.client.Restart(ctx, &order)
			switch {
			case err != nil:
				return orderError(err, key)
			case order.Cancel:
				return a.showf(answer, "Cancelled the restart of %s.", order.Service)
			case detach:
				return a.showf(answer, "Ordered a restart of %s. Follow it with `fleetwave status %[1]s`.", order.Service)
			}
			return afterOrder(a.followRestart(ctx, order.Service, answer.Restart), "the restart has been ordered, but cannot be followed")
		})
	hostLabelsFlag(c, &labels)
	reasonFlag(c, &order.Reason)
	c.Flags().BoolVarP(&detach, "detach", "d", false, "return once the restart has been ordered")
	c.Flags().BoolVar(&order.Cancel, "cancel", false, "only drop a restart that is still waiting for another rollout")
	return a.onService(c)
}

// optionalSelector reads the hosts that a command's arguments and labels choose. It returns nil if there are neither.
func optionalSelector(args, labels []string) (*api.Selector, error) {
	if len(args)+len(labels) == 0 {
		return nil, nil
	}
	return selectHosts(args, labels)
}

// followRestart follows each rollout of a restart to its end.
func (a *app) followRestart(ctx context.Context, service, restart string) error {
	var followed []string
	for awaited := ""; ; {
		// The service is read first. If the restart is over by then, all of its rollouts are in the list.
		var list *api.ListRolloutsResponse
		now, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: service})
		if err == nil {
			list, err = a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: service, Limit: settingsHistory})
		}
		if err != nil && ctx.Err() == nil && connect.CodeOf(err) != connect.CodeUnavailable {
			return err
		}
		for _, r := range slices.Backward(list.GetRollouts()) {
			if r.Restart == restart && !slices.Contains(followed, r.Id) {
				followed = append(followed, r.Id)
				if err := a.watchRollout(ctx, r); err != nil {
					return err
				}
			}
		}
		switch active := now.GetActiveRollout(); {
		case err != nil:
		case now.Restart.GetId() != restart && len(followed) > 0:
			return nil
		case now.Restart.GetId() != restart:
			return &exitError{ExitUnknown, fmt.Errorf("the restart has been cancelled or dropped, or was too long ago: see `fleetwave events %s`", service)}
		case active != "" && active != awaited && !slices.Contains(followed, active):
			awaited = active
			a.notef("Waiting for rollout %s to end. To drop the restart, run `fleetwave restart %s --cancel`.", active, service)
		}
		if !wait.Sleep(ctx, settingsPoll) {
			return &exitError{ExitUnknown, fmt.Errorf("stopped watching, but the restart goes on: see `fleetwave status %s`", service)}
		}
	}
}

// describeRestart says what the rollout of a restart is for.
func describeRestart(r *api.Rollout) string {
	return "restart of " + count(r.HostCount, "host") + fleet.Suffix(" with ", r.RestartSelector) + inStage(r)
}

func describeRestartEnding(r *api.Rollout) string {
	took := between(r.Accepted, r.Ending.Ended)
	if r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		text := fmt.Sprintf("Restarted in %s: %d of %s healthy on %s.", took, r.Ending.HealthyCount, count(r.HostCount, "host")+inStage(r), describeRelease(r.Release))
		if r.Ending.HealthyCount < r.HostCount {
			text += "\nA restart does not wait for the slowest 0.5% of its hosts, which are restarted once they are back."
		}
		return text
	}
	text := fmt.Sprintf("The restart stopped after %s: %s\nThe hosts that it had not reached keep their programs, and the build is not barred.", took, r.Ending.Reason)
	if cause := r.Ending.Cause; cause == api.Cause_CAUSE_VERDICT || cause == api.Cause_CAUSE_INCIDENT || cause == api.Cause_CAUSE_STALLED {
		text += "\nTo see what the program printed, run `fleetwave logs program " + r.Service + " --failing`."
	}
	return text
}

// describeWaitingRestart is for a restart whose rollout is not the running one.
func describeWaitingRestart(r *api.Restart) string {
	return fmt.Sprintf("a restart of %s by %s is next", count(r.HostCount, "host"), r.By)
}
