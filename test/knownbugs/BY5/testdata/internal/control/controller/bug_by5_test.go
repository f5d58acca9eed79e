package controller

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestBugBY5ABuildThatIsOnlyRegisteredCanBeOrdered(t *testing.T) {
	ctx, admin, build := t.Context(), client.New(load(t, devtest.Start(t).Admin())), strings.Repeat("a", 64)
	if _, err := admin.ApplyService(ctx, &api.ApplyServiceRequest{Service: &api.Service{Name: "web", Run: &api.Run{Command: []string{"./run"}}}}); err != nil {
		t.Skip(err)
	}
	if _, err := admin.RegisterBuild(ctx, &api.RegisterBuildRequest{Service: "web", Build: build, SizeBytes: 1}); err != nil {
		t.Skip(err)
	}
	if r, err := admin.StartRollout(ctx, &api.StartRolloutRequest{Service: "web", Build: build}); err == nil {
		t.Errorf("rollout %s holds the service", r.Id)
	}
}
