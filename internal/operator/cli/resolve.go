package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (a *app) resolveCommand() *cobra.Command {
	var (
		request           api.ResolveRequest
		done, retry, skip bool
	)
	c := a.order("resolve SERVICE", "Say what follows a single run that failed, cannot start, or has an unknown outcome",
		func(ctx context.Context, key string, args []string) error {
			var outcome string
			switch request.Key, request.Service = key, args[0]; {
			case done:
				request.Result, outcome = api.SingleRun_RESULT_DONE, "That work of %s counts as done, and is never started again."
			case retry:
				request.Result, outcome = api.SingleRun_RESULT_TO_RETRY, "That run of %s may be repeated."
			case skip:
				request.Result, outcome = api.SingleRun_RESULT_SKIPPED, "That work of %s is left to its next commit, and becomes live once that has run."
			default:
				return usageError("find out what the run has done, and then give --done, --retry or --skip")
			}
			if err := a.aimAtRun(ctx, &request); err != nil {
				return err
			}
			answer, err := a.client.Resolve(ctx, &request)
			if err != nil {
				return orderError(err, key)
			}
			return a.show(answer, func() {
				a.printf(outcome, request.Service)
				if why := a.fetchService(ctx, request.Service).GetFrozenBecause(); why != "" {
					a.printf("Nothing runs until `fleetwave thaw %s` (%s).", request.Service, why)
				}
			})
		})
	reasonFlag(c, &request.Reason)
	c.Flags().BoolVar(&done, "done", false, "its work is done, by the run or by hand")
	c.Flags().BoolVar(&retry, "retry", false, "it may run again")
	c.Flags().BoolVar(&skip, "skip", false, "leave its work to the next commit")
	c.Flags().StringVar(&request.Through, "through", "", "with --done or --skip: say so of every waiting commit up to this `commit`")
	c.Flags().StringVar(&request.Run, "run", "", "the `id` of the run (default: look it up)")
	c.MarkFlagsMutuallyExclusive("done", "retry", "skip")
	return a.onService(required(c, "reason"))
}

// aimAtRun is aim for an order to resolve a run.
func (a *app) aimAtRun(ctx context.Context, request *api.ResolveRequest) error {
	defer func() { a.repeatCommand = wholeCommand(a.running, &api.RollbackRequest{}) }() // The target is in a flag by then.
	if request.Run != "" {
		return nil
	}
	found, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: request.Service})
	if code := connect.CodeOf(err); err != nil && code != connect.CodeNotFound && code != connect.CodePermissionDenied { // The order will say why not.
		return refusedError(err)
	}
	run := found.GetSingleRun()
	if !fleet.Unresolved(run) {
		return nil
	} else if a.keyGiven {
		return refusedError(fmt.Errorf("with --key an order must name its target, so that a repeat cannot hit a newer one. Now %s. If that is the one, add --run %s",
			fleet.DescribeSingleRun(run), run.Id))
	}
	a.notef("The target is run %s: %s.", run.Id, fleet.DescribeSingleRun(run))
	return a.running.Flags().Set("run", run.Id)
}

// describeEndOfRun is describeEnding for a rollout with run.once.
func describeEndOfRun(r *api.Rollout, took string) string {
	if r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		return fmt.Sprintf("Ended after %s: %s\n`fleetwave status %s` says what to do next.", took, r.Ending.Reason, r.Service)
	}
	return fmt.Sprintf("Succeeded in %s: %s.", took, r.Ending.Reason)
}
