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
	if err := checkMayOrder(ctx, req.Service); err != nil {
		return nil, err
	}
	// Like the rollback itself, it rests on no entry, since it must not wait for a log that is stuck.
	parts, err := read(ctx, func(t *term) (*state.Preview, uint64, error) {
		cmd := &api.Command{At: t.machine.now(), By: caller(ctx).GetName(), Service: req.Service, Kind: &api.Command_Rollback{Rollback: req}}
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
	for _, change := range preview.Services {
		if rights.Require(caller(ctx), api.Role_ROLE_VIEW, change.Service) != nil { // Another team's releases are not the caller's to see.
			change.FromBuild, change.ToBuild, change.EndsRollout, change.Settings, change.BarredBuilds = "", "", "", nil, nil
		}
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
