package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/rights"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// FindTarget waits until its answer is durable, like any read. The target of a rollback or an abort is the exception, since a bare
// majority must be able to take those orders. If that target is then lost, the order is refused.
func (control) FindTarget(ctx context.Context, req *api.FindTargetRequest) (*api.FindTargetResponse, error) {
	cmd := commandToAim(req)
	if cmd == nil {
		return nil, wire.Refusal(connect.CodeInvalidArgument, errors.New("give the order whose target is to be found"))
	}
	if steer := cmd.GetSteer(); steer != nil {
		var err error
		if cmd.Service, err = findSteered(ctx, steer); err != nil {
			return nil, err
		}
	}
	if err := checkMayOrder(ctx, cmd.Service); err != nil {
		return nil, err
	}
	cmd.By = caller(ctx).GetName()
	return read(ctx, func(t *term) (*api.FindTargetResponse, uint64, error) {
		found, err := t.state.FindTarget(cmd, fleet.Millis(t.machine.now().FleetMs))
		if err == nil && (found.KeyUsed || track.RollsBack(cmd)) {
			return found, 0, nil
		}
		if svc, absent := t.state.Service(cmd.Service); absent == nil {
			return found, svc.ChangedIndex, err
		}
		return found, t.state.DecidedIndex(), err
	})
}

func commandToAim(req *api.FindTargetRequest) *api.Command {
	switch o := req.Order.(type) {
	case *api.FindTargetRequest_Rollback:
		return &api.Command{Key: o.Rollback.Key, Service: o.Rollback.Service, Kind: &api.Command_Rollback{Rollback: o.Rollback}}
	case *api.FindTargetRequest_Steer:
		return &api.Command{Key: o.Steer.Key, Kind: &api.Command_Steer{Steer: o.Steer}}
	case *api.FindTargetRequest_Approve:
		return &api.Command{Key: o.Approve.Key, Service: o.Approve.Service, Kind: &api.Command_Approve{Approve: o.Approve}}
	case *api.FindTargetRequest_Thaw:
		return &api.Command{Key: o.Thaw.Key, Service: o.Thaw.Service, Kind: &api.Command_Thaw{Thaw: o.Thaw}}
	case *api.FindTargetRequest_LiftBar:
		return &api.Command{Key: o.LiftBar.Key, Service: o.LiftBar.Service, Kind: &api.Command_LiftBar{LiftBar: o.LiftBar}}
	}
	return nil
}

// findSteered returns the service that an order is about. If the order names a rollout, it writes the whole id into it. That shows
// nothing to the caller, so it need not be durable.
func findSteered(ctx context.Context, req *api.SteerRequest) (service string, err error) {
	r, err := read(ctx, func(t *term) (*api.Rollout, uint64, error) {
		services, name := visibleServices(ctx, t), cmp.Or(req.Rollout, req.ServiceOrRollout)
		if svc, err := t.state.Service(name); err == nil && req.Rollout == "" && slices.Contains(services, svc) {
			return &api.Rollout{Service: name}, 0, nil
		}
		_, r, err := t.state.FindRolloutOf(services, name)
		if err != nil {
			return nil, t.state.DecidedIndex(), err
		}
		return &api.Rollout{Id: r.Id, Service: r.Service}, 0, nil
	})
	failed, _ := err.(*connect.Error)
	switch {
	case failed == nil:
		req.Rollout, req.ServiceOrRollout = r.Id, ""
		return r.Service, nil
	case req.Rollout != "" || req.ServiceOrRollout == "" || failed.Code() == connect.CodeUnavailable:
	case rights.Require(caller(ctx), api.Role_ROLE_VIEW, req.ServiceOrRollout) != nil: // A role for some services is not told which others exist.
		return "", rights.Require(caller(ctx), api.Role_ROLE_VIEW, req.ServiceOrRollout)
	case failed.Code() == connect.CodeNotFound:
		return "", wire.Refusal(connect.CodeNotFound,
			fmt.Errorf("no service or rollout is called %.100s: see `fleetwave status` and `fleetwave history`", req.ServiceOrRollout))
	}
	return "", wire.Refusal(failed.Code(), failed.Unwrap())
}
