package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
)

// An order that ends a bake, a pause or a freeze names it, so that one which is delayed cannot end a later one. That is the one in force
// when the command starts, unless the operator says which they saw. See journal/stale-orders.md.

// noReason stands for the reason when there is no pause or freeze. An empty one would match any.
const noReason = "none"

// ifReasonFlag adds the flag for reasonSeen.
func ifReasonFlag(c *cobra.Command, text *string, what string) {
	c.Flags().StringVar(text, "if-reason", "", "refuse unless the "+what+" has this `text` in its reason, as status shows that")
}

// reasonSeen returns the reason that an order is to name, given the present one and the text of --if-reason.
func reasonSeen(present, text string) string {
	if !strings.Contains(present, text) {
		return text // The controllers refuse the order, unless it is a repeat.
	}
	return cmp.Or(present, noReason)
}

// steerCommand makes the command for one action. expect fills in the state that the order is given in, and done prints the outcome.
// Both get the rollout as it was before.
func (a *app) steerCommand(
	action api.SteerRequest_Action, short string, expect func(*api.SteerRequest, *api.Rollout), done func(context.Context, *api.Rollout),
) *cobra.Command {
	request := &api.SteerRequest{Action: action}
	verb := strings.ToLower(strings.TrimPrefix(action.String(), "ACTION_"))
	c := a.order(verb+" SERVICE|ROLLOUT", short, func(ctx context.Context, key string, args []string) error {
		before, err := a.findRollout(ctx, args[0])
		if err != nil {
			return refusedError(err)
		}
		request.Key, request.Rollout, request.ByService = key, before.Id, args[0] == before.Service
		expect(request, before)
		after, err := a.client.Steer(ctx, request)
		if err != nil {
			return orderError(err, key)
		}
		if after.Id != before.Id { // This is a repeat, of an order about an earlier rollout.
			before = after
		}
		return a.show(after, func() { done(ctx, before) })
	})
	reasonFlag(c, &request.Reason)
	return a.onService(c)
}

func (a *app) steerCommands() []*cobra.Command {
	anyState := func(*api.SteerRequest, *api.Rollout) {}
	pause := a.steerCommand(api.SteerRequest_ACTION_PAUSE, "Stop a rollout from opening further waves", anyState,
		func(_ context.Context, r *api.Rollout) {
			a.printf("Paused rollout %s. It is still rolled back if it reaches its deadline.", r.Id)
		})
	abort := a.steerCommand(api.SteerRequest_ACTION_ABORT, "Roll a rollout back without barring its build", anyState,
		func(ctx context.Context, r *api.Rollout) {
			a.printf("Aborted rollout %s. Its build may be shipped again.", r.Id)
			a.printIfFrozen(a.fetchService(ctx, r.Service))
		})
	return []*cobra.Command{pause, a.resumeCommand(), a.promoteCommand(), abort}
}

func (a *app) resumeCommand() *cobra.Command {
	var ifReason string
	c := a.steerCommand(api.SteerRequest_ACTION_RESUME, "Let a paused rollout go on",
		func(request *api.SteerRequest, r *api.Rollout) { request.PausedBy = reasonSeen(r.PausedBy, ifReason) },
		func(_ context.Context, r *api.Rollout) {
			a.printf("Resumed rollout %s.", r.Id)
			if r.PausedBy != "" {
				a.printf("It had been paused by %s", r.PausedBy)
			}
		})
	ifReasonFlag(c, &ifReason, "pause")
	return c
}

func (a *app) promoteCommand() *cobra.Command {
	var wave uint32
	c := a.steerCommand(api.SteerRequest_ACTION_PROMOTE, "End the current wave's bake early, unless it is the last wave",
		func(request *api.SteerRequest, r *api.Rollout) { request.Wave = cmp.Or(wave, uint32(len(r.Waves)), 1) },
		func(_ context.Context, r *api.Rollout) { a.printf("Promoted rollout %s.", r.Id) })
	c.Flags().Uint32Var(&wave, "if-wave", 0, "refuse unless the wave with this `number`, counting from 1, is the open one")
	return c
}
