package controller

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
)

func (control) Pin(ctx context.Context, req *api.PinRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Service: req.Service, Kind: &api.Command_Pin{Pin: req}})
}

func (control) Unpin(ctx context.Context, req *api.UnpinRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Service: req.Service, Kind: &api.Command_Unpin{Unpin: req}})
}
