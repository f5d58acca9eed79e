package cli

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// printWithdrawnWith names the other releases that the rollback of a rollout has withdrawn.
func (a *app) printWithdrawnWith(ctx context.Context, undone *api.Rollout) {
	bestEffort(ctx, func(ctx context.Context) error {
		list, err := a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: undone.Service, Limit: 200})
		for _, r := range withdrawnWith(undone, list.GetRollouts()) {
			a.printf("Also withdrawn: %s, from rollout %s.", describeRelease(r.Release), r.Id)
		}
		return err
	})
}

// withdrawnWith returns one rollout for each of those releases. One order gives all of them the same stamp.
func withdrawnWith(undone *api.Rollout, all []*api.Rollout) (others []*api.Rollout) {
	when, named := cmp.Or(undone.Withdrawal.GetCommitted(), undone.Ending.GetEnded()), map[string]bool{undone.Release.GetId(): true}
	for _, r := range all {
		if r.Withdrawal != nil && proto.Equal(r.Withdrawal.Committed, when) && !named[r.Release.GetId()] {
			others, named[r.Release.GetId()] = append(others, r), true
		}
	}
	return others
}
