package controller

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestWavesGetABakeUnlessOneIsStated(t *testing.T) {
	t.Parallel()
	admin := client.New(load(t, devtest.Start(t).Admin())).ControlClient // This one adds nothing to the request.
	for noBake, wantMs := range map[bool]int64{false: 10_000, true: 0} {
		service := &api.Service{Name: "web", Run: &api.Run{Command: []string{"./run"}}, Policy: &api.Policy{WavesPercent: []float64{10, 100}}}
		if _, err := admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: service, NoBake: noBake}); err != nil {
			t.Fatal(err)
		}
		stored, err := admin.GetService(t.Context(), &api.GetServiceRequest{Service: "web"})
		if got := stored.GetService().GetPolicy().GetBakeMs(); err != nil || got != wantMs {
			t.Errorf("with no_bake %t the bake is %d ms (%v)", noBake, got, err)
		}
	}
}
