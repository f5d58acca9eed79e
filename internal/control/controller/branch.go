package controller

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
)

func (control) AcceptTip(ctx context.Context, req *api.CommitOrder) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Service: req.Service, Kind: &api.Command_AcceptTip{AcceptTip: req}})
}
