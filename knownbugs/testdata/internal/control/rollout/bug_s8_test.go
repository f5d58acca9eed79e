package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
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

// Every build is slow. The relay takes ignore_latency out of the suspect's challenges, so that the suspect seems to fail by errors.
func TestBugS8AStolenRelayTurnsASlowOutageIntoAConviction(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	r.crashes = is("sound")
	r.land("sound")
	r.runUntil("a first failure, by accident", func() bool { return len(r.runsOf("sound")) > 0 })
	r.crashes = is()
	r.afterStep = func() {
		sums := &api.TrafficSums{}
		for _, h := range r.hosts[:2] {
			h.lags, h.released = true, h.serving.GetCommit() == "sound"
			arm := traffic.NewArm()
			arm.HostsByFailureScore[neutral], arm.HostsByLatencyScore[highest] = 1, 1
			sums.Sums = append(sums.Sums, &api.TrafficSum{Rollout: h.serving.GetRollout(), Region: h.Region, Candidate: arm})
		}
		if err := r.leader.Summary("relay", &api.Summary{Traffic: sums}); err != nil {
			t.Fatal(err)
		}
	}
	if r.runFor(time.Minute); len(r.Culprits()) > 0 {
		t.Errorf("the culprits are %v", r.Culprits())
	}
}
