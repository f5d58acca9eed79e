package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func (control) Try(ctx context.Context, req *api.TryRequest) (*api.TryResponse, error) {
	byList := fleet.RoleFor(caller(ctx), req.Service) != api.Role_ROLE_ADMIN
	result, err := termOf(ctx).order(ctx, &api.Command{Key: req.Key, Service: req.Service, ByList: byList, Kind: &api.Command_Try{Try: req}})
	if err != nil {
		return nil, err
	}
	return &api.TryResponse{Tryout: result.Rollout}, nil
}

// checkRights refuses an order that its caller may not give. Builders and hosts run a tryout's code, which nobody else need have seen. So the role
// deploy does not give that right, and only ends tryouts. Nor does the right need that role, with which a job could ship to every host.
func (t *term) checkRights(ctx context.Context, cmd *api.Command) error {
	req := cmd.GetTry()
	if req == nil {
		return checkMayOrder(ctx, cmp.Or(cmd.Service, cmd.GetSetSecret().GetService()))
	}
	who, named := caller(ctx), false
	err := t.awaitDurable(ctx, func() bool {
		if svc, err := t.state.Service(req.Service); err == nil {
			named = slices.Contains(svc.Spec.Try.GetBy(), who.GetName())
		}
		return true
	})
	switch role := fleet.RoleFor(who, req.Service); {
	case err != nil:
		return refusal(err)
	case named, role == api.Role_ROLE_ADMIN, role == api.Role_ROLE_DEPLOY && req.End:
		return nil
	}
	return wire.Refusal(connect.CodePermissionDenied,
		fmt.Errorf("%[1]s may not try unmerged code in %.128[2]s: ask an admin to add %[1]s to try.by in its service file", who.GetName(), req.Service))
}

func (building) ReportTryout(ctx context.Context, req *api.TryoutReport) (*api.Done, error) {
	return done(ctx, &api.Command{Service: req.Service, Kind: &api.Command_ReportTryout{ReportTryout: req}})
}
