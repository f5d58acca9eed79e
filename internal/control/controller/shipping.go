package controller

import (
	"context"
	"errors"
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// checkStored refuses a rollout of a build that no store has, which would hold the service until its deadline. A store that has
// just taken the build gets a moment to say so.
func (t *term) checkStored(ctx context.Context, cmd *api.Command) error {
	var missing string
	err := t.awaitDurable(ctx, func() bool {
		svc, err := t.state.Service(cmd.Service)
		if _, answered := t.state.Answered(cmd); answered || err != nil {
			return true
		}
		b, err := state.FindBuild(cmd.GetStartRollout().Build, svc)
		if err != nil || svc.Barred(b.Id) != nil { // The order will say what is wrong.
			return true
		}
		missing = b.Id
		return len(b.Stores)+len(b.AbsentStores) > 0 || t.leader.InSomeStore(b.Id)
	})
	if errors.Is(err, errNotDurable) && missing != "" {
		return &rejection.Error{Kind: rejection.Conflict, Message: fmt.Sprintf("no store is known to have build %s: ship its files", fleet.Short(missing))}
	}
	return err
}

// checkCopiesInReach refuses to retire a store on the last word of the others. After an election they get a moment to connect.
func (t *term) checkCopiesInReach(ctx context.Context, cmd *api.Command) error {
	var only *api.Build
	var forgotten string
	name := cmd.GetChangeNode().Name
	err := t.awaitDurable(ctx, func() bool {
		n := t.state.Node(name)
		if _, answered := t.state.Answered(cmd); answered || n.GetRole() != api.Role_ROLE_STORE || t.state.Revoked(n.PublicKey) {
			return true
		}
		only, forgotten = t.leader.OnlyCopyInReach(name, t.state.Services()), t.leader.MayAloneHave(name)
		return only == nil && forgotten == ""
	})
	if errors.Is(err, errNotDurable) && forgotten != "" {
		return &rejection.Error{Kind: rejection.Conflict, Message: fmt.Sprintf("%s may have the only builds of %s, which a restore has forgotten: "+
			"start it and apply that service's file or, if its disk is gone, first run `fleetwave hosts revoke %[1]s`", name, forgotten)}
	}
	if errors.Is(err, errNotDurable) && only != nil {
		return &rejection.Error{Kind: rejection.Conflict, Message: fmt.Sprintf(
			"%s may have the only copy of build %s of %s, since no other store in reach has it: bring one back or, if a restore has forgotten that service, apply its file",
			name, fleet.Short(only.Id), only.Service)}
	}
	return err
}
