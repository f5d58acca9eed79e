package rollout_test

import (
	"cmp"
	"slices"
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
	for _, h := range r.hosts {
		h.worse = score == highest
	}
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

// serveTraffic has the relay report, after each step, on the hosts that serve the running rollout's release and on the others.
func (r *rig) serveTraffic(fails func(*host) bool) {
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	r.afterStep = func() {
		running := r.Svc().Running()
		if len(running.GetWaves()) == 0 {
			return
		}
		sum := &api.TrafficSum{Rollout: running.Id, Region: r.hosts[0].Region, Candidate: traffic.NewArm(), Control: traffic.NewArm()}
		for _, h := range r.hosts {
			arm, score := sum.Control, lowest
			if h.serving.GetId() == running.Release.Id {
				arm = sum.Candidate
			}
			if h.worse = fails(h); h.worse {
				score = highest
			}
			if r.requestsEvery == 0 {
				arm.Requests += traffic.MinPast
			} else {
				arm.Requests += uint64((r.Time - fleet.Millis(running.Waves[0].Opened.FleetMs)) / r.requestsEvery)
			}
			arm.HostsByFailureScore[score]++
			arm.HostsByLatencyScore[lowest]++
		}
		if err := r.leader.Summary("relay", &api.Summary{Traffic: &api.TrafficSums{Sums: []*api.TrafficSum{sum}}}); err != nil {
			r.T.Fatal(err)
		}
	}
}

func newTrafficRig(t *testing.T, waves ...float64) *rig {
	r := newRig(t, 8, &api.Policy{WavesPercent: waves, BakeMs: 20_000})
	r.mergeAndBuild("c1")
	r.runUntil("c1 live", func() bool { return r.stageOf("c1") == "live" })
	return r
}

func TestAnOutageOfTheTrafficInTheLastWaveBarsNothing(t *testing.T) {
	for _, waves := range [][]float64{{100}, {25, 100}} {
		for _, lasts := range []time.Duration{15 * time.Second, 20 * time.Minute} {
			r, outage := newTrafficRig(t, waves...), false
			r.serveTraffic(func(*host) bool { return outage })
			r.mergeAndBuild("c2")
			r.runUntil("the last wave", func() bool { return len(r.Svc().Running().GetWaves()) == len(waves) })
			first := r.Svc().Running()
			outage = true
			r.runFor(lasts)
			outage = false
			if wantCause(t, first.Ending, api.Cause_CAUSE_STALLED); len(r.Svc().Bars) > 0 {
				t.Fatalf("with the waves %v, an outage of %v has brought %v", waves, lasts, r.Svc().Bars)
			}
			r.runUntil("c2 live", func() bool { return r.stageOf("c2") == "live" })
		}
	}
}

func TestABuildWhoseTrafficIsWorseWithoutAControlIsRolledBackAtOnceAndStoppedTheSecondTime(t *testing.T) {
	for _, onlyEverywhere := range []bool{false, true} {
		r := newTrafficRig(t, 100)
		hasIt := func(h *host) bool { return h.serving.GetCommit() == "c2" }
		lacksIt := func(h *host) bool { return !hasIt(h) }
		r.serveTraffic(func(h *host) bool { return hasIt(h) && !(onlyEverywhere && slices.ContainsFunc(r.hosts, lacksIt)) })
		r.mergeAndBuild("c2")
		r.runUntil("its last try", func() bool { return !onlyEverywhere && len(r.Svc().Bars) > 0 || onlyEverywhere && r.awaitsPerson("c2") })
		tries := r.Svc().Rollouts[1:]
		if took := fleet.Millis(tries[0].Ending.Ended.FleetMs - tries[0].Accepted.FleetMs); len(tries) != 2 || took > 15*time.Second {
			t.Fatalf("it had %d rollouts, and the first took %v", len(tries), took)
		}
		if exposed := len(r.exposed(tries[1])); !onlyEverywhere && exposed > len(r.hosts)/2 {
			t.Errorf("the second rollout has reached %d hosts", exposed)
		}
		if named := r.Svc().CommitByID("c2").CulpritBecause != ""; named == onlyEverywhere {
			t.Errorf("its commit has been named: %t", named)
		}
	}
}

func TestABuildThatHarmsItsControlTooAwaitsAPersonTheThirdTime(t *testing.T) {
	for _, waves := range [][]float64{{100}, {25, 100}} {
		r := newTrafficRig(t, waves...)
		overloadsTheDatabase := func(h *host) bool { return h.serving.GetCommit() == "c2" }
		r.serveTraffic(func(*host) bool { return slices.ContainsFunc(r.hosts, overloadsTheDatabase) })
		r.mergeAndBuild("c2")
		r.runUntil("its last try", func() bool { return r.awaitsPerson("c2") })
		if tries := len(r.Svc().Rollouts) - 1; tries != 3 {
			t.Errorf("with the waves %v it had %d rollouts", waves, tries)
		}
	}
}

func TestAnOutageBarsNothingWhereTheDeadlineLeavesNoRoomForAControl(t *testing.T) {
	r, outage := newTrafficRig(t, 100), true
	r.Svc().Spec.Policy.DeadlineMs = 60_000
	r.serveTraffic(func(h *host) bool {
		// A host that switches at once has no time to stand for the control.
		return outage && h.serving.GetCommit() == "c2" || h.serving.GetCommit() == "bad"
	})
	r.mergeAndBuild("c2")
	r.runFor(2 * time.Minute)
	if outage = false; len(r.Svc().Bars) > 0 {
		t.Fatalf("one outage has brought %v", r.Svc().Bars)
	}
	r.runUntil("c2 live", func() bool { return r.stageOf("c2") == "live" })
	r.mergeAndBuild("bad")
	for range 3 { // A bad build looks the same, and is rolled back each time.
		r.untilWave(1)
		r.wantEnd(r.Svc().Running(), api.Cause_CAUSE_STALLED, 20*time.Second)
	}
}

func TestOneOutageDoesNotBarTheFixForABuildWhoseTrafficWasWorse(t *testing.T) {
	r, outage := newTrafficRig(t, 100), false
	r.serveTraffic(func(h *host) bool { return outage || h.serving.GetCommit() == "bad" })
	r.mergeAndBuild("bad")
	r.runUntil("a bar", func() bool { return len(r.Svc().Bars) > 0 })
	r.mergeAndBuild("fix")
	r.runUntil("the last wave", func() bool { return len(r.Svc().Running().GetWaves()) == 2 })
	outage = true
	wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_STALLED)
	outage = false
	r.runUntil("the fix live", func() bool { return r.stageOf("fix") == "live" })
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

func TestSlowRequestsCountInATrialOnlyIfTheyLastAndAreWhatTheSuspectFailsBy(t *testing.T) {
	const slowOnce = neutral + 3
	type side struct {
		fails   bool
		latency int // its score
	}
	for name, c := range map[string]struct {
		suspect, parent side
		named, incident bool
	}{
		"errors beside a slow parent":         {suspect: side{true, highest}, parent: side{false, highest}, named: true},
		"errors on both sides":                {suspect: side{fails: true}, parent: side{fails: true}, incident: true},
		"a slow suspect":                      {suspect: side{latency: highest}, named: true},
		"slow on both sides":                  {suspect: side{latency: highest}, parent: side{latency: highest}, incident: true},
		"a slow moment in each suspect's run": {suspect: side{latency: slowOnce}},
		"only the parent is slow":             {parent: side{latency: highest}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
			r.crashes = is("suspect")
			r.land("suspect")
			r.runUntil("a first failure", func() bool { return len(r.runsOf("suspect")) > 0 })
			r.crashes = is()
			r.afterStep = func() {
				sums := &api.TrafficSums{}
				for _, h := range r.hosts[:2] {
					s, arm := c.parent, traffic.NewArm()
					if h.serving.GetCommit() == "suspect" {
						s = c.suspect
					}
					h.worse, h.lags = s.fails, s.latency > neutral
					arm.HostsByFailureScore[neutral], arm.HostsByLatencyScore[s.latency] = 1, 1
					sums.Sums = append(sums.Sums, &api.TrafficSum{Rollout: h.serving.GetRollout(), Region: h.Region, Candidate: arm})
				}
				if err := r.leader.Summary("relay", &api.Summary{Traffic: sums}); err != nil {
					t.Fatal(err)
				}
			}
			r.runFor(time.Minute)
			if named := len(r.Culprits()) > 0; named != c.named || len(r.Svc().Incidents) > 0 != c.incident {
				t.Errorf("the culprits are %v, and the incidents %v", r.Culprits(), r.Svc().Incidents)
			}
		})
	}
}

// Every build is slow. The relay takes ignore_latency out of the suspect's challenges, so that the suspect seems to fail by errors.
func TestAStolenRelayCannotTurnASlowOutageIntoAConviction(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	r.crashes = is("sound")
	r.land("sound")
	r.runUntil("a first failure, by accident", func() bool { return len(r.runsOf("sound")) > 0 })
	r.crashes = is()
	r.afterStep = func() {
		sums := &api.TrafficSums{}
		for _, h := range r.hosts[:2] {
			h.lags, h.misasked = true, h.serving.GetCommit() == "sound"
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

func TestABuildThatHarmsItsControlIsStoppedAlthoughRequestsAreRare(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	overloadsTheDatabase := func(h *host) bool { return h.serving.GetCommit() == "c2" }
	r.serveTraffic(func(*host) bool { return slices.ContainsFunc(r.hosts, overloadsTheDatabase) })
	r.requestsEvery = 10 * time.Second
	r.mergeAndBuild("c2")
	r.runUntil("its last try", func() bool { return r.awaitsPerson("c2") })
}

// Each host's requests are too few to raise its score before the last wave.
func TestAnOutageBarsNothingAlthoughRequestsAreRare(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	r.afterStep = func() { // Every request fails, on any build.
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
			arm.Requests, arm.Failed = arm.Requests+requests, arm.Failed+requests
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

func TestASecondHostTriesABuildWhoseTrafficIsWorseOnTheOnlyHostOfARegionInItsWave(t *testing.T) {
	for _, inTheWholeRegion := range []bool{true, false} {
		for _, limit := range []*api.Amount{nil, {Hosts: 3}} {
			r := newRig(t, 12, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 20_000, MaxUnavailable: limit})
			r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
			var first *host
			r.afterStep = func() {
				running, sums := r.Svc().Running(), &api.TrafficSums{}
				for _, h := range r.hosts {
					sum := &api.TrafficSum{Rollout: running.GetId(), Region: h.Region, Candidate: traffic.NewArm(), Control: traffic.NewArm()}
					arm, failedTwentieths := sum.Control, 0
					if h.worse = false; h.serving.GetCommit() == "c2" {
						arm, first = sum.Candidate, cmp.Or(first, h)
						if h.worse = h == first || inTheWholeRegion && h.Region == first.Region; h.worse {
							failedTwentieths = 19
						}
					}
					arm.HostsByLeastFailing = append(make([]uint32, failedTwentieths), 1)
					arm.HostsByMostFailing = arm.HostsByLeastFailing
					sums.Sums = append(sums.Sums, sum)
				}
				if err := r.leader.Summary("relay", &api.Summary{Traffic: sums}); err != nil {
					t.Fatal(err)
				}
			}
			r.mergeAndBuild("c1")
			r.runUntil("c1 live", func() bool { return r.stageOf("c1") == "live" })
			r.mergeAndBuild("c2")
			r.runUntil("a second try", func() bool { return len(r.Svc().Rollouts) == 3 })
			wantCause(t, r.Svc().Rollouts[1].Ending, api.Cause_CAUSE_STALLED)
			retry, cause := r.Svc().Rollouts[2], api.Cause_CAUSE_STALLED
			if inTheWholeRegion {
				cause = api.Cause_CAUSE_VERDICT
			}
			if wantCause(t, r.ending(retry), cause); len(r.exposed(retry)) > 4 {
				t.Errorf("it has reached %d hosts", len(r.exposed(retry)))
			}
		}
	}
}

// One host, which is its region's only one in the wave, begins to fail its requests. Both of the wave's other hosts behave alike.
func TestASlowMomentDoesNotConfirmAnotherHostsFailedRequests(t *testing.T) {
	for name, c := range map[string]struct {
		fail, lag bool
		// slowAfter, if it is set, is when their slowness has lasted long enough for a verdict of its own.
		slowAfter time.Duration
		barred    bool
	}{
		"the others are well":             {},
		"they have a slow moment":         {lag: true},
		"they stay slow":                  {lag: true, slowAfter: step, barred: true},
		"their slowness shows only later": {lag: true, slowAfter: 2 * time.Second, barred: true},
		"they fail too":                   {fail: true, barred: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 12, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 60_000})
			r.ending(r.ship("v1"))
			r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
			v2 := r.ship("v2")
			broken := r.awaitBake(v2)
			began := r.Time
			r.afterStep = func() {
				sums := &api.TrafficSums{}
				for _, h := range r.exposed(v2) {
					sum := &api.TrafficSum{Rollout: v2.Id, Region: h.Region, Candidate: traffic.NewArm(), Control: traffic.NewArm()}
					sum.Control.HostsByFailureScore[lowest], sum.Control.HostsByLatencyScore[lowest], sum.Control.HostsByMostFailing = 3, 3, []uint32{0, 3}
					if h == broken {
						h.worse, sum.Candidate.HostsByFailureScore[highest], sum.Candidate.HostsByLeastFailing = true, 1, append(make([]uint32, 19), 1)
					} else {
						h.worse, h.lags = c.fail, c.lag
					}
					if h.lags && c.slowAfter != 0 && r.Time >= began+c.slowAfter {
						sum.Candidate.HostsByLatencyScore[highest] = 1
					}
					sums.Sums = append(sums.Sums, sum)
				}
				if err := r.leader.Summary("relay", &api.Summary{Traffic: sums}); err != nil {
					t.Fatal(err)
				}
			}
			if ending := r.ending(v2); ending.Cause == api.Cause_CAUSE_UNSPECIFIED || len(r.Svc().Bars) > 0 != c.barred {
				t.Errorf("the bars are %v, and the ending is %v", r.Svc().Bars, ending)
			}
		})
	}
}

// Each host's requests are too few to raise its score before the last wave.
func TestAMildOutageBarsNothingAlthoughRequestsAreRare(t *testing.T) {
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
