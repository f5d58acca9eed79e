package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// No program can start for ten minutes, and the service has never had a success.
func TestBugX50ALongOutageBarsAServicesFirstBuild(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 5000})
	r.crashes = func(*host, string) bool { return r.Time < 10*time.Minute }
	for range 2 {
		v1 := r.ship("v1")
		if ending := r.ending(v1); r.Svc().Barred(v1.Release.Build) != nil {
			t.Fatalf("the build is barred: %s", ending.Reason)
		}
		r.runFor(6 * time.Minute)
	}
}
