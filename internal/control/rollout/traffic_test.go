package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// The places of some scores in an arm's lists.
const lowest, neutral, highest = 0, 3, 13

// sendTraffic has the relay say that five hosts of the candidate have one score, and that ten of the control are well.
func (r *rig) sendTraffic(of *api.Rollout, score int) {
	sum := &api.TrafficSum{Rollout: of.Id, Region: r.hosts[0].Region, Candidate: traffic.NewArm(), Control: traffic.NewArm()}
	sum.Candidate.HostsByFailureScore[score], sum.Candidate.HostsByLatencyScore[lowest] = 5, 5
	sum.Control.HostsByFailureScore[lowest], sum.Control.HostsByLatencyScore[lowest] = 10, 10
	if err := r.leader.Summary("relay", &api.Summary{Traffic: &api.TrafficSums{Sums: []*api.TrafficSum{sum}}}); err != nil {
		r.T.Fatal(err)
	}
}

func TestWhatAVerdictFromTheTrafficDoesToARollout(t *testing.T) {
	for name, c := range map[string]struct {
		score       int
		observeOnly bool
		deadline    time.Duration
		// spike replaces the score for the first two seconds.
		spike bool

		cause         api.Cause
		verdict       traffic.Result
		least, atMost time.Duration
	}{
		"good":                     {score: lowest, verdict: traffic.Good, atMost: 25 * time.Second},
		"bad":                      {score: highest, cause: api.Cause_CAUSE_VERDICT, verdict: traffic.Bad, atMost: 10 * time.Second},
		"bad for a moment":         {score: lowest, spike: true, verdict: traffic.Good, atMost: 25 * time.Second},
		"bad, but only observed":   {score: highest, observeOnly: true, verdict: traffic.Bad, atMost: 25 * time.Second},
		"undecided":                {score: neutral, verdict: traffic.Undecided, least: time.Minute, atMost: 70 * time.Second},
		"undecided, short of time": {score: neutral, deadline: 40 * time.Second, verdict: traffic.Undecided, atMost: 35 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			policy := threeWaves()
			if c.deadline != 0 {
				policy.DeadlineMs = c.deadline.Milliseconds()
			}
			r := newRig(t, 20, policy)
			r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{ObserveOnly: c.observeOnly, WarmUpMs: 1000}
			v1 := r.ship("v1")
			if c.spike {
				r.sendTraffic(v1, highest)
				r.runFor(2 * time.Second)
			}
			r.sendTraffic(v1, c.score)
			ending := r.ending(v1)
			wantCause(t, ending, c.cause)
			if took := fleet.Millis(ending.Ended.FleetMs - v1.Accepted.FleetMs); took < c.least || took > c.atMost {
				t.Errorf("it took %v", took)
			}
			if recorded := ending.Reason + strings.Join(v1.Waves[0].Findings, ""); !strings.Contains(recorded, string(c.verdict)+": ") {
				t.Errorf("the record says %q", recorded)
			}
			if barred := r.Svc().Barred(statetest.BuildID("v1")) != nil; barred != (c.cause == api.Cause_CAUSE_VERDICT) {
				t.Errorf("barred: %v", barred)
			}
		})
	}
}

func TestNoBuildPassesItsCanariesWhileTheStableOneFailsItsRequestsToo(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	outage := true
	r.afterStep = func() {
		arm := func(hosts uint32) *api.TrafficArm {
			arm := traffic.NewArm()
			if arm.Requests = 1000; outage {
				arm.HostsByLeastFailing, arm.HostsByMostFailing = append(make([]uint32, 19), hosts), append(make([]uint32, 20), hosts)
			}
			return arm
		}
		sums := &api.TrafficSums{}
		for _, run := range r.Svc().CurrentCanaryRuns() {
			sums.Sums = append(sums.Sums, &api.TrafficSum{Rollout: run.Id, Region: r.hosts[0].Region, Candidate: arm(2), Control: arm(3)})
		}
		if err := r.leader.Summary("relay", &api.Summary{Traffic: sums}); err != nil {
			t.Fatal(err)
		}
	}
	r.land("untested")
	if r.runFor(10 * time.Minute); r.Svc().Latest().Release.Commit != "base" || !r.inIncident() || len(r.Svc().Incidents) != 1 {
		t.Fatalf("the train has taken %s, and the incidents are %v", r.Svc().Latest().Release.Commit, r.Svc().Incidents)
	}
	outage = false
	r.untilShipped("untested")
	if runs := r.runsOf("untested"); runs[len(runs)-1].Result != api.CanaryRun_RESULT_PASSED {
		t.Errorf("it has shipped without a pass: %v", runs[len(runs)-1])
	}
}
