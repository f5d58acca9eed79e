package cli

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// rolloutsCompared is how many of a service's rollouts are compared before and after an upload.
const rolloutsCompared = 50

func (a *app) recentRollouts(ctx context.Context, service string) ([]*api.Rollout, error) {
	list, err := a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: service, Limit: rolloutsCompared})
	return list.GetRollouts(), err
}

// A notingRegistry reads a service's rollouts just before it registers a build, which by then has been found and hashed.
type notingRegistry struct {
	publish.Registry
	app    *app
	before []*api.Rollout
}

func (r *notingRegistry) RegisterBuild(ctx context.Context, request *api.RegisterBuildRequest) (_ *api.RegisterBuildResponse, err error) {
	// Registering explains any other failure better.
	if r.before, err = r.app.recentRollouts(ctx, request.Service); connect.CodeOf(err) == connect.CodeUnavailable {
		return nil, err
	}
	return r.Registry.RegisterBuild(ctx, request)
}

// checkNoLaterOrder fails if an operator has shipped, stopped or withdrawn a release since the rollouts were read before the upload. This
// order is then the older one, and would undo that.
func (a *app) checkNoLaterOrder(ctx context.Context, request *api.StartRolloutRequest, before []*api.Rollout) error {
	after, err := a.recentRollouts(ctx, request.Service)
	if err != nil {
		return err
	}
	record := func(build string) *api.Build {
		b, _ := a.client.GetBuild(ctx, &api.GetBuildRequest{Build: build}) // Without it, the other order counts as the later.
		return b
	}
	later := laterOrder(before, after, func(build string) bool {
		return build != request.Build && !wasUploading(record(build), record(request.Build).GetRegistered())
	})
	if later == "" {
		return nil
	}
	if used, _ := a.keyIsUsed(ctx, request.Key, ""); used { // Another run of this command came first.
		return nil
	}
	return fmt.Errorf("during the upload %s, and this would undo that: if it is still wanted, run the command again", later)
}

// wasUploading reports whether a build was on its way to the stores at some moment, so that its `ship` had begun by then.
func wasUploading(b *api.Build, at *api.Stamp) bool {
	return b != nil && b.Registered.GetFleetMs() < at.GetFleetMs() && (b.Ready == nil || b.Ready.FleetMs > at.GetFleetMs())
}

func laterOrder(before, after []*api.Rollout, shippedLater func(build string) bool) string {
	for _, r := range after {
		i := slices.IndexFunc(before, func(old *api.Rollout) bool { return old.Id == r.Id })
		byOperator := fleet.CheckName("", r.Withdrawal.GetOrderedBy()) == nil // A verdict is described in several words.
		cause := r.Ending.GetCause()
		switch {
		case i < 0 && r.ChosenBecause == "" && !r.SettingsOnly && shippedLater(r.Release.GetBuild()):
			return fmt.Sprintf("%s shipped %s", r.OrderedBy, describeRelease(r.Release))
		case byOperator && (i < 0 || before[i].Withdrawal == nil):
			return fmt.Sprintf("%s rolled back rollout %s", r.Withdrawal.OrderedBy, r.Id)
		case (cause == api.Cause_CAUSE_OPERATOR || cause == api.Cause_CAUSE_ABORTED) && (i < 0 || before[i].Ending == nil):
			return fmt.Sprintf("an operator stopped rollout %s", r.Id)
		}
	}
	return ""
}
