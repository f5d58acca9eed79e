package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

func TestBugK32FailingRequestsOnEveryBuildHoldASoundCommitUp(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	r.afterStep = func() {
		arm := func(hosts uint32) *api.TrafficArm {
			arm := traffic.NewArm()
			arm.Requests, arm.HostsByLeastFailing, arm.HostsByMostFailing = 1000, append(make([]uint32, 19), hosts), append(make([]uint32, 20), hosts)
			return arm
		}
		sums := &api.TrafficSums{}
		for _, run := range r.Svc().CurrentCanaryRuns() {
			sums.Sums = append(sums.Sums, &api.TrafficSum{Rollout: run.Id, Region: r.hosts[0].Region, Candidate: arm(2), Control: arm(3)})
		}
		_ = r.leader.Summary("relay", &api.Summary{Traffic: sums})
	}
	r.land("sound")
	if r.runFor(30 * time.Minute); r.Svc().Latest().Release.Commit == "base" {
		t.Error("it has not set out after 30 minutes")
	}
}
