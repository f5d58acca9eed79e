package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugSE1AnEarlyWaveGoesBackToTheOldSecret(t *testing.T) {
	l := withPasswords(t)
	if err := applyChanged(l, func(spec *api.Service) { spec.Policy.WavesPercent = []float64{30, 100} }); err != nil {
		t.Fatal(err)
	}
	holdSecret(l, "main-2")
	baking(l, "v2")
	if l.Must(rollback()); len(l.Svc().Goal.Assignments) == 0 {
		wantRunning(l, "v1/main-2")
	}
}
