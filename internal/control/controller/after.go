package controller

import (
	"cmp"
	"context"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/rights"
)

func (control) PreviewRollback(ctx context.Context, req *api.RollbackRequest) (*api.RollbackPreview, error) {
	return previewOrder(ctx, &api.Command{Service: req.Service, Kind: &api.Command_Rollback{Rollback: req}})
}

func (control) PreviewSteer(ctx context.Context, req *api.SteerRequest) (*api.RollbackPreview, error) {
	service, err := findSteered(ctx, req)
	if err != nil {
		return nil, err
	}
	return previewOrder(ctx, &api.Command{Service: service, Kind: &api.Command_Steer{Steer: req}})
}

func previewOrder(ctx context.Context, cmd *api.Command) (*api.RollbackPreview, error) {
	if err := checkMayOrder(ctx, cmd.Service); err != nil {
		return nil, err
	}
	// Like the rollback itself, it rests on no entry, since it must not wait for a log that is stuck.
	parts, err := read(ctx, func(t *term) (*state.Preview, uint64, error) {
		cmd.At, cmd.By = t.machine.now(), caller(ctx).GetName()
		return &state.Preview{Order: cmd}, 0, t.state.Aim(cmd, fleet.Millis(cmd.At.FleetMs))
	})
	var preview *api.RollbackPreview
	for err == nil && preview == nil {
		preview, err = readUnconfirmed(ctx, func(t *term) (*api.RollbackPreview, uint64, error) {
			parts.Order.At = t.machine.now()
			preview, err := t.state.ContinuePreview(parts)
			return preview, 0, err
		})
		err = cmp.Or(err, ctx.Err())
	}
	if err != nil {
		return nil, err
	}
	for i, change := range preview.Services {
		if rights.Require(caller(ctx), api.Role_ROLE_VIEW, change.Service) != nil { // Another team's releases are not the caller's to see.
			change.FromBuild, change.ToBuild, change.EndsRollout, change.Settings, change.BarredBuilds = "", "", "", nil, nil
		}
		change.Lines = fleet.DescribePreview(change, i > 0)
	}
	return preview, nil
}

// checkRightToFollow refuses a file that newly names a service in `after`, unless the caller may deploy that one. To follow a service
// shows which commits it has, delays its rollbacks and keeps it from being deleted.
func checkRightToFollow(ctx context.Context, spec *api.Service) error {
	if len(spec.After) == 0 {
		return nil
	}
	named, err := readUnconfirmed(ctx, func(t *term) (*[]string, uint64, error) {
		var named []string
		if svc, absent := t.state.Service(spec.Name); absent == nil {
			named = slices.Clone(svc.Spec.After)
		}
		return &named, 0, nil
	})
	if err != nil {
		return refusal(err)
	}
	for _, name := range spec.After {
		if err := rights.Require(caller(ctx), api.Role_ROLE_DEPLOY, name); err != nil && !slices.Contains(*named, name) {
			return err
		}
	}
	return nil
}
