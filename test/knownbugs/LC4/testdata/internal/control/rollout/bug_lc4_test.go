package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugLC4ABuildThatDrivesARegionAwayInTheLastWaveSucceeds(t *testing.T) {
	r := newRig(t, 30, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 5000})
	bad := r.ship("bad")
	r.runUntilBaking(bad, 2)
	for _, h := range r.hosts {
		if inRegionA(h) {
			r.leave(h)
		}
	}
	r.wantNoSuccess(bad)
}
