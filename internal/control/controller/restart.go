package controller

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (control) Restart(ctx context.Context, req *api.RestartRequest) (*api.RestartResponse, error) {
	req.Key = cmp.Or(req.Key, rand.Text()) // It names the restart.
	cmd := &api.Command{By: caller(ctx).GetName(), Key: req.Key, Service: req.Service, Kind: &api.Command_Restart{Restart: req}}
	if err := checkMayOrder(ctx, req.Service); err != nil {
		return nil, err
	}
	if err := termOf(ctx).checkHostsCanRestart(ctx, cmd); err != nil {
		return nil, refusal(err)
	}
	if _, err := done(ctx, cmd); err != nil {
		return nil, err
	}
	if req.Cancel {
		return &api.RestartResponse{}, nil
	}
	return &api.RestartResponse{Restart: fleet.RestartID(req.Service, req.Key)}, nil
}

// checkHostsCanRestart refuses a restart by what only the hosts' reports show. It leaves every other refusal to the order itself.
func (t *term) checkHostsCanRestart(ctx context.Context, cmd *api.Command) (refused error) {
	err := t.awaitDurable(ctx, func() bool {
		svc, err := t.state.Service(cmd.Service)
		if _, answered := t.state.Answered(cmd); answered || err != nil || cmd.GetRestart().Cancel {
			refused = nil
			return true
		}
		refused = t.leader.CheckRestart(svc, cmd.GetRestart().Hosts)
		return refused == nil || !t.leader.IsNew()
	})
	return cmp.Or(err, refused)
}
