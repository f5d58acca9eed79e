package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

func TestBugT11ALongOutageBarsASoundBuildIfOneWaveFillsTheDeadline(t *testing.T) {
	r := newTrafficRig(t, 100)
	r.Svc().Spec.Policy.DeadlineMs = 60_000
	// The hosts all switch at once, so none stands for the control. Their pasts are still mostly from before the outage.
	r.serveTraffic(func(h *host) bool { return h.serving.GetCommit() == "sound" })
	r.mergeAndBuild("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}

func TestBugT11ABuildThatHarmsItsControlIsNeverBarredIfTheWavesFillTheDeadline(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	r.Svc().Spec.Policy.DeadlineMs = 70_000
	overloadsTheDatabase := func(h *host) bool { return h.serving.GetCommit() == "bad" }
	r.serveTraffic(func(*host) bool { return slices.ContainsFunc(r.hosts, overloadsTheDatabase) })
	r.mergeAndBuild("bad")
	if r.runFor(30 * time.Minute); len(r.Svc().Bars) == 0 {
		t.Errorf("it has had %d rollouts, and is not barred", len(r.Svc().Rollouts)-1)
	}
}

// Each host's requests are too few to raise its score before the last wave.
func TestBugT11AMildOutageBarsASoundBuildIfRequestsAreRare(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	r.afterStep = func() { // Half of the requests fail, on any build.
		running := r.Svc().Running()
		if len(running.GetWaves()) == 0 {
			return
		}
		requests := uint64((r.Time - fleet.Millis(running.Waves[0].Opened.FleetMs)) / (10 * time.Second))
		sum := &api.TrafficSum{Rollout: running.Id, Region: r.hosts[0].Region, Candidate: traffic.NewArm(), Control: traffic.NewArm()}
		for _, h := range r.hosts {
			arm, score := sum.Control, neutral+2
			if h.serving.GetId() == running.Release.Id {
				arm = sum.Candidate
			}
			if h.worse = requests > 8 || len(running.Waves) > 1; h.worse {
				score = highest
			}
			arm.Requests, arm.Failed = arm.Requests+requests, arm.Failed+requests/2
			arm.HostsByFailureScore[score]++
			arm.HostsByLatencyScore[lowest]++
		}
		if err := r.leader.Summary("relay", &api.Summary{Traffic: &api.TrafficSums{Sums: []*api.TrafficSum{sum}}}); err != nil {
			t.Fatal(err)
		}
	}
	r.mergeAndBuild("sound")
	if r.runFor(20 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}
