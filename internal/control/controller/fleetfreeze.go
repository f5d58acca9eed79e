package controller

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
)

// These orders name no service, so they need the role deploy for every service.

func (control) FreezeFleet(ctx context.Context, req *api.FreezeFleetRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_FreezeFleet{FreezeFleet: req}})
}

func (control) ThawFleet(ctx context.Context, req *api.ThawFleetRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_ThawFleet{ThawFleet: req}})
}

func (control) GetFleetFreezes(ctx context.Context, _ *api.GetFleetFreezesRequest) (*api.FleetFreezes, error) {
	return read(ctx, func(t *term) (*api.FleetFreezes, uint64, error) {
		answer := &api.FleetFreezes{Freezes: t.state.FleetFreezes()}
		for _, svc := range visibleServices(ctx, t) {
			if !svc.Deleted && svc.OwnFreeze() != "" {
				answer.FrozenServices = append(answer.FrozenServices, svc.Name())
			}
		}
		return answer, t.state.DecidedIndex(), nil
	})
}
