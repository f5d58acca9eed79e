package controller

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
)

func (control) Hotfix(ctx context.Context, req *api.HotfixRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Service: req.Service, Kind: &api.Command_Hotfix{Hotfix: req}})
}

func (building) ReportHotfix(ctx context.Context, req *api.HotfixReport) (*api.Done, error) {
	return done(ctx, &api.Command{Service: req.Service, Kind: &api.Command_ReportHotfix{ReportHotfix: req}})
}
