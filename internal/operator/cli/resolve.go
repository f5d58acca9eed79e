package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
)

func (a *app) resolveCommand() *cobra.Command {
	var (
		request     api.ResolveRequest
		done, retry bool
	)
	c := a.order("resolve SERVICE", "Say what follows a single run that failed, or whose outcome is unknown",
		func(ctx context.Context, key string, args []string) error {
			if done == retry {
				return usageError("find out what the run has done, and then give either --done or --retry")
			}
			if request.Rollout == "" {
				before, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: args[0]})
				if code := connect.CodeOf(err); err != nil && code != connect.CodeNotFound && code != connect.CodePermissionDenied {
					return refusedError(err) // For those two, the order will say why not.
				}
				request.Rollout = before.GetSingleRun().GetRollout()
			}
			request.Key, request.Service, request.Result = key, args[0], api.SingleRun_RESULT_DONE
			outcome := "The run of %s counts as done. That build is never started again, and its next rollout succeeds at once."
			if retry {
				request.Result, outcome = api.SingleRun_RESULT_TO_RETRY, "%s may run again, with that build or a newer one."
			}
			answer, err := a.client.Resolve(ctx, &request)
			if err != nil {
				return orderError(err, key)
			}
			return a.show(answer, func() {
				a.printf(outcome, request.Service)
				a.printIfFrozen(a.fetchService(ctx, request.Service))
			})
		})
	reasonFlag(c, &request.Reason)
	c.Flags().BoolVar(&done, "done", false, "its work is done, by the run or by hand")
	c.Flags().BoolVar(&retry, "retry", false, "it may run again")
	c.Flags().StringVar(&request.Through, "through", "", "with --done, after a restore: the newest `commit` whose work is done")
	c.Flags().StringVar(&request.Rollout, "rollout", "", "refuse unless this is the `rollout` of the run")
	return a.onService(required(c, "reason"))
}

// describeEndOfRun is describeEnding for a rollout with run.once.
func describeEndOfRun(r *api.Rollout, took string) string {
	switch {
	case r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED:
		return fmt.Sprintf("Rolled back after %s: %s\n`fleetwave status %s` says what to do next.", took, r.Ending.Reason, r.Service)
	case r.Withdrawal != nil:
		return fmt.Sprintf("Succeeded in %s: %s.\nWithdrawn since, by %s: %s", took, r.Ending.Reason, r.Withdrawal.OrderedBy, r.Withdrawal.Reason)
	}
	return fmt.Sprintf("Succeeded in %s: %s.", took, r.Ending.Reason)
}
