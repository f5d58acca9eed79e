package controller

import (
	"context"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/rights"
)

func (control) PreviewRollback(ctx context.Context, req *api.RollbackRequest) (*api.RollbackPreview, error) {
	if err := checkMayOrder(ctx, req.Service); err != nil {
		return nil, err
	}
	return read(ctx, func(t *term) (*api.RollbackPreview, uint64, error) {
		cmd := &api.Command{At: t.machine.now(), By: caller(ctx).GetName(), Service: req.Service, Kind: &api.Command_Rollback{Rollback: req}}
		if err := t.state.Aim(cmd, fleet.Millis(cmd.At.FleetMs)); err != nil {
			return nil, 0, err
		}
		preview, err := t.state.PreviewRollback(cmd)
		for _, change := range preview.GetServices() {
			if rights.Require(caller(ctx), api.Role_ROLE_VIEW, change.Service) != nil { // Another team's releases are not the caller's to see.
				change.FromBuild, change.ToBuild, change.EndsRollout, change.Settings, change.BarredBuilds = "", "", "", nil, nil
			}
		}
		return preview, 0, err // Like the rollback itself, it must not wait for a log that is stuck.
	})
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
