package controller

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func (control) CreatePin(ctx context.Context, req *api.PinRequest) (*api.PinStatus, error) {
	if who := caller(ctx); req.Ref != "" && !fleet.MayRunUnmerged(who, req.Service) {
		return nil, wire.Refusal(connect.CodePermissionDenied, fmt.Errorf("%s may not run unmerged code in %.100s: "+
			"an admin can allow that with `unmerged: true` in a grant, or with `fleetwave token --role deploy --unmerged`", who.GetName(), req.Service))
	}
	return orderPin(ctx, &api.Command{Key: req.Key, Service: req.Service, Kind: &api.Command_Pin{Pin: req}})
}

func (control) Unpin(ctx context.Context, req *api.UnpinRequest) (*api.PinStatus, error) {
	return orderPin(ctx, &api.Command{Key: req.Key, Service: req.Service, Kind: &api.Command_Unpin{Unpin: req}})
}

func orderPin(ctx context.Context, cmd *api.Command) (*api.PinStatus, error) {
	return orderThenRead(ctx, cmd, func(t *term, result state.Result) (*api.PinStatus, uint64, error) {
		svc, err := t.state.Service(cmd.Service)
		if err != nil {
			return nil, 0, err
		}
		pin := svc.Pin(result.Rollout)
		if pin == nil {
			return nil, 0, &state.Rejection{Kind: state.NotFound, Message: "pin " + result.Rollout + " ended long ago"}
		}
		return t.leader.PinStatus(svc, pin), restsOn(t, svc), nil
	})
}

func (control) ListPins(ctx context.Context, req *api.ListPinsRequest) (*api.ListPinsResponse, error) {
	return read(ctx, readService(req.Service, func(t *term, svc *state.Service) *api.ListPinsResponse {
		list := &api.ListPinsResponse{}
		for _, pin := range svc.Pins {
			list.Pins = append(list.Pins, t.leader.PinStatus(svc, pin))
		}
		return list
	}))
}
