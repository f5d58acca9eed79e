package fleet

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugK18WavesOfABinaryClientGetNoBake(t *testing.T) {
	service := &api.Service{Policy: &api.Policy{WavesPercent: []float64{10, 100}}}
	if FillDefaults(service); service.Policy.BakeMs == 0 {
		t.Error("there is no bake")
	}
}
