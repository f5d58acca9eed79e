package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugS8AStolenRelayTurnsAnOutageIntoABar(t *testing.T) {
	r := newRig(t, 120, threeWaves())
	r.ending(r.ship("v1"))
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	v2 := r.ship("v2")
	r.sendTraffic(v2, highest) // Requests fail on every host, and the relay says that the control is well.
	if ending := r.ending(v2); len(r.Svc().Bars) > 0 {
		t.Errorf("the build is barred: %s", ending.Reason)
	}
}
