package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// orderBeforeUpload is for how long after registering a build its publisher may order a rollout that it has yet to upload for.
const orderBeforeUpload = time.Minute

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
		uploading := b.RegisteredBy == cmd.By && fleet.Millis(fleet.ElapsedMs(b.Registered, t.state.Now())) < orderBeforeUpload
		return uploading || len(b.Stores)+len(b.AbsentStores) > 0 || t.leader.InSomeStore(b.Id)
	})
	if errors.Is(err, errNotDurable) && missing != "" {
		return &state.Rejection{Kind: state.Conflict, Message: fmt.Sprintf("no store is known to have build %s: ship its files", fleet.Short(missing))}
	}
	return err
}
