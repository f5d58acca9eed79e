package cli

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/publish/publishtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

// slowFleet takes a second for each read of the service, and loses its answer to a rollout.
type slowFleet struct {
	orderBook
	nowMs, begunMs int64
}

func (f *slowFleet) GetKeyUse(context.Context, *api.GetKeyUseRequest) (*api.GetKeyUseResponse, error) {
	return &api.GetKeyUseResponse{FleetMs: f.nowMs}, nil
}

func (f *slowFleet) GetService(context.Context, *api.GetServiceRequest) (*api.GetServiceResponse, error) {
	f.nowMs += 1000
	return new(api.GetServiceResponse), nil
}

func (f *slowFleet) StartRollout(_ context.Context, r *api.StartRolloutRequest) (*api.Rollout, error) {
	f.begunMs = r.BegunFleetMs
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("no answer"))
}

func recordAgentsOf(t *testing.T, f *slowFleet) error {
	fleet := identitytest.NewFleet(t)
	f.store = publishtest.Store(t, fleet, "east", func() {})
	id := fleet.Identity(&api.Node{Name: "admin", Role: api.Role_ROLE_ADMIN})
	a := &app{client: client.New(id), id: id, stderr: io.Discard}
	a.client.ControlClient = f
	return a.recordInstalledAgents(t.Context(), "key", filepath.Join(t.TempDir(), "installed"))
}

func TestAFirstUpgradeSaysWhenItReadTheService(t *testing.T) {
	f := &slowFleet{nowMs: 7}
	if _ = recordAgentsOf(t, f); f.begunMs != 7 {
		t.Errorf("its order was begun at %d", f.begunMs)
	}
}

func TestAFirstUpgradeWithoutAnAnswerIsNotCalledRefused(t *testing.T) {
	err := recordAgentsOf(t, new(slowFleet))
	if exit, ok := errors.AsType[*exitError](err); !ok || exit.code != ExitUnknown || !strings.HasSuffix(err.Error(), "--key key") {
		t.Errorf("got %v", err)
	}
}
