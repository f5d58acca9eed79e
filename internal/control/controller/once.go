package controller

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
)

func (control) Resolve(ctx context.Context, req *api.ResolveRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Service: req.Service, Kind: &api.Command_Resolve{Resolve: req}})
}
