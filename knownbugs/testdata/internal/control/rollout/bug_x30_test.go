package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// A host, which is its region's only one in the wave, begins to fail its requests by a fault of its own. The relay is honest.
// The slow host runs version 0.1.0.
func TestBugX30OneBrokenHostAndASlowMomentOnAnotherBarASoundBuild(t *testing.T) {
	for _, slowMoment := range []bool{false, true} {
		r := newRig(t, 12, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 60_000})
		r.ending(r.ship("v1"))
		r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
		v2 := r.ship("v2")
		broken := r.awaitBake(v2)
		other := r.exposed(v2)[1]
		broken.worse, other.lags, other.released = true, slowMoment, true
		sum := &api.TrafficSum{Rollout: v2.Id, Region: broken.Region, Candidate: traffic.NewArm(), Control: traffic.NewArm()}
		sum.Candidate.HostsByFailureScore[highest], sum.Candidate.HostsByLeastFailing = 1, append(make([]uint32, 19), 1)
		sum.Control.HostsByFailureScore[lowest], sum.Control.HostsByMostFailing = 3, []uint32{0, 3}
		if err := r.leader.Summary("relay", &api.Summary{Traffic: &api.TrafficSums{Sums: []*api.TrafficSum{sum}}}); err != nil {
			t.Fatal(err)
		}
		if ending := r.ending(v2); len(r.Svc().Bars) > 0 {
			t.Errorf("the build is barred (slow moment: %v): %s", slowMoment, ending.Reason)
		}
	}
}
