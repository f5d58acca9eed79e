package controller

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
)

func (control) SetVariables(ctx context.Context, req *api.SetVariablesRequest) (*api.SetVariablesResponse, error) {
	cmd := &api.Command{Key: req.Key, Service: req.Service, ByDeployer: !byAdmin(ctx), Kind: &api.Command_SetVariables{SetVariables: req}}
	result, err := termOf(ctx).order(ctx, cmd)
	if err != nil {
		return nil, err
	}
	return &api.SetVariablesResponse{Revision: result.SettingsRevision}, nil
}

func byAdmin(ctx context.Context) bool { return caller(ctx).GetRole() == api.Role_ROLE_ADMIN }
