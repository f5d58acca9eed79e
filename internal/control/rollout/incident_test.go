package rollout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func nothingStarts(*host, string) bool { return true }

func (r *rig) inIncident() bool { return r.Svc().Incident(api.Incident_KIND_PROGRAMS) != nil }

// wantNobodyBlamed also checks that every host that counts has gone on serving.
func (r *rig) wantNobodyBlamed() {
	r.T.Helper()
	if r.Culprits() != nil || r.Svc().Bars != nil {
		r.T.Fatalf("%v are named, and the bars are %v", r.Culprits(), r.Svc().Bars)
	}
	for _, h := range r.hosts[len(r.hosts)-3:] {
		if h.serving == nil {
			r.T.Fatalf("%s serves nothing", h.Name)
		}
	}
}

// The outage ends at every moment of a first run, of both rounds of a trial, and of the probes that follow.
func TestAnOutageOfAnyLengthBlamesNobody(t *testing.T) {
	for lasts := time.Second; lasts < 25*time.Second; lasts += 700 * time.Millisecond {
		t.Run(fmt.Sprint(lasts), func(t *testing.T) {
			r := newCanaryRig(t, 4, 2)
			r.afterStep = r.wantNobodyBlamed
			r.crashes = nothingStarts
			r.land("a", "b")
			r.runFor(lasts)
			r.crashes = is()
			r.untilShipped("b")
			if r.settle(); r.inIncident() {
				t.Errorf("the incidents are %v", r.Svc().Incidents)
			}
		})
	}
}

func TestACulpritThatIsMergedDuringAnIncidentIsFoundAfterIt(t *testing.T) {
	r := newCanaryRig(t, 4, 2)
	r.crashes = nothingStarts
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	r.land("bad")
	r.runFor(time.Minute)
	r.wantNobodyBlamed()
	r.elect()
	r.crashes = is("bad")
	r.untilShipped("sound")
	r.settle("bad")
}

func TestACommitCanEndAnIncident(t *testing.T) {
	r := newCanaryRig(t, 4, 2)
	r.crashes = func(h *host, build string) bool { return !is("cure")(h, build) }
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	r.land("cure")
	r.untilShipped("cure")
	r.wantNobodyBlamed()
}

func TestWithoutCanariesOneHostFindsTheEndOfAnIncident(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	r.crashes = nothingStarts
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	rollouts := len(r.Svc().Rollouts)
	r.runFor(5 * time.Minute)
	var probed []string
	for _, run := range r.Svc().CanaryRuns {
		probed = append(probed, run.Hosts...)
	}
	if len(slices.Compact(probed)) != 1 || len(r.Svc().Rollouts) != rollouts {
		t.Errorf("the incident was probed on %v, and with %d rollouts", probed, len(r.Svc().Rollouts)-rollouts)
	}
	r.crashes = is()
	r.untilShipped("sound")
	if r.wantNobodyBlamed(); r.Svc().Latest().HostCount != 12 || r.Svc().Stable().Build != statetest.BuildID("sound") {
		t.Errorf("the last rollout is %v", r.Svc().Latest())
	}
}

func TestACureShipsFromUnderABadCommit(t *testing.T) {
	r := newCanaryRig(t, 4, 2)
	r.crashes = func(h *host, build string) bool { return !is("cure")(h, build) }
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	r.land("cure", "bad")
	r.untilShipped("cure")

	// The commits before the cure still fail, which is no new incident.
	if r.settle("bad"); len(r.Svc().Incidents) != 1 || r.inIncident() || r.Svc().DoubtedHosts != nil {
		t.Errorf("the incidents are %v, and %v are doubted", r.Svc().Incidents, r.Svc().DoubtedHosts)
	}
}

func TestAnIncidentEndsWhenItsRegionHasNoHostsLeft(t *testing.T) {
	r := newCanaryRig(t, 6, 6)
	r.crashes = func(h *host, _ string) bool { return h.Region == "a" }
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	if r.runFor(time.Minute); !r.inIncident() {
		t.Fatal("a pass in the other regions has ended the incident")
	}
	for _, h := range r.hosts {
		if h.dead = h.Region == "a"; h.dead {
			exclude := &api.ChangeNodeRequest{Name: h.Name, Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Reason: "gone"}
			if err := r.Apply(r.Index()+1, &api.Command{At: r.Stamp(), Kind: &api.Command_ChangeNode{ChangeNode: exclude}}).Err; err != nil {
				t.Fatal(err)
			}
		}
	}
	r.untilShipped("sound")
}

func TestAParentThatIsSlowerToNoticeAnOutageConvictsNobody(t *testing.T) {
	r := newCanaryRig(t, 4, 2)
	outage := r.Time
	r.crashes = is("checks-at-once")
	r.afterStep = func() {
		for _, h := range r.hosts {
			if h.serving != nil && h.since > outage && r.Time > h.since+canaryBake-time.Second {
				h.fail(h.serving)
			}
		}
	}
	r.land("checks-at-once")
	r.runUntil("an incident or a culprit", func() bool { return r.inIncident() || r.Culprits() != nil })
	r.wantNobodyBlamed()
}

// wantAnIncidentAfterAVerdict has a sound commit blamed, and then breaks the stable release on the hosts that accused it.
func wantAnIncidentAfterAVerdict(t *testing.T, r *rig) {
	r.crashes = is("sound")
	r.land("sound")
	r.runUntil("a culprit", func() bool { return r.Culprits() != nil })
	for _, h := range r.exposed(r.Svc().Latest()) {
		h.broken = true
	}
	if r.runFor(time.Second); !r.inIncident() || r.Culprits() != nil {
		t.Errorf("the incidents are %v, and %v are named", r.Svc().Incidents, r.Culprits())
	}
}

func TestAVerdictIsFollowedByAnIncidentIfTheStableReleaseFailsToo(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	wantAnIncidentAfterAVerdict(t, r)
}

func TestRolloutsDuringAnIncidentTakeTheHostsThatAreDown(t *testing.T) {
	r := newRig(t, 12, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 1000})
	wantSuccess(t, r.ending(r.ship("v1")))
	r.crashes = nothingStarts
	first := r.ship("v2")
	r.ending(first)
	r.afterStep = func() {
		for _, h := range r.exposed(first) {
			h.serving = nil
		}
	}
	for _, build := range []string{"v3", "v4", "v5"} {
		next := r.ship(build)
		if r.ending(next); !slices.Equal(r.exposed(next), r.exposed(first)) {
			t.Errorf("%s went to other hosts", build)
		}
	}
}

func (r *rig) applyChange(change func(*api.Service)) {
	spec := proto.CloneOf(r.Svc().Spec)
	change(spec)
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

// buildWith plays a builder from now on. The function returns the word that stands for the bytes of a commit's build.
func (r *rig) buildWith(bytesOf func(id string) string) {
	r.ownBuilder = true
	r.afterStep = func() {
		if r.Time%(5*time.Second) >= step {
			return
		}
		if job := r.leader.Claim(r.Stamp(), "builder-a"); job != nil {
			done := &api.FinishCommitRequest{Build: r.Publish(bytesOf(statetest.Word(job.Tree)))}
			if job.PublishControl {
				done.ControlBuild = r.Publish(bytesOf(job.Control))
			}
			r.FinishJob("builder-a", job, done)
		}
	}
}

func TestAMirrorThatSpoilsBuildsIsAnIncidentAfterWhichTheyAreMadeAgain(t *testing.T) {
	for _, reproducible := range []bool{true, false} {
		t.Run(fmt.Sprint("reproducible=", reproducible), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			broken, spoilt := true, map[string]bool{}
			r.crashes = func(_ *host, build string) bool { return spoilt[build] }
			r.buildWith(func(word string) string {
				if !reproducible {
					word += r.Time.String()
				}
				if broken {
					word += " spoilt"
					spoilt[statetest.BuildID(word)] = true
				}
				return word
			})
			r.Merge("a", "b", "c")
			r.runFor(5 * time.Minute)
			if r.wantNobodyBlamed(); !r.Svc().Incident(api.Incident_KIND_BUILDS).GetSpoiltBuilds() || len(r.Svc().Incidents) > 2 || r.inIncident() {
				t.Errorf("the incidents are %v", r.Svc().Incidents)
			}
			broken = false
			r.untilShipped("c")
			if r.wantNobodyBlamed(); r.Svc().Incident(api.Incident_KIND_BUILDS) != nil {
				t.Errorf("the incidents are %v", r.Svc().Incidents)
			}
		})
	}
}

func TestAMirrorThatHealsBetweenTheTwoBuildsOfAPairGetsNobodyBlamed(t *testing.T) {
	for _, reproducible := range []bool{true, false} {
		t.Run(fmt.Sprint("reproducible=", reproducible), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			fetches, spoilt := 0, map[string]bool{}
			r.crashes = func(_ *host, build string) bool { return spoilt[build] }
			r.buildWith(func(word string) string {
				if !reproducible {
					word += r.Time.String()
				}
				if fetches++; fetches <= 2 { // The commit's first build, and its half of the pair.
					word += " spoilt"
					spoilt[statetest.BuildID(word)] = true
				}
				return word
			})
			r.Merge("sound")
			r.untilShipped("sound")
			r.wantNobodyBlamed()
		})
	}
}

func TestBuildsThatAreNeverTheSameTwiceHideNeitherACulpritNorAnOutage(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	bad := map[string]bool{}
	r.buildWith(func(id string) string {
		word := id + r.Time.String()
		bad[statetest.BuildID(word)] = id == "bad"
		return word
	})
	r.crashes = nothingStarts
	r.Merge("sound")
	r.runUntil("an incident", r.inIncident)
	r.crashes = func(_ *host, build string) bool { return bad[build] }
	r.untilShipped("sound")
	r.Merge("bad")
	if r.settle("bad"); !r.Svc().Line().Head().Convicted || len(r.Svc().Incidents) != 1 {
		t.Errorf("the commit is %v, and the incidents are %v", r.Svc().Line().Head().Commit, r.Svc().Incidents)
	}
}

func TestABuildCommandThatMakesCrashingProgramsRevertsNobody(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.applyChange(func(s *api.Service) {
		s.Source.OnCulprit, s.Source.MaxRevertsPerHour = api.Source_ON_CULPRIT_REVERT, 10
		s.Source.BuildCommand += " --mistyped"
	})
	r.crashes = func(_ *host, build string) bool { return build != statetest.BuildID("base") } // All that is built from now on.
	r.buildWith(func(id string) string { return "mistyped " + id })
	r.Merge("sound")
	r.runFor(2 * time.Minute)
	if c := r.Svc().CommitByID("sound"); r.Svc().RevertPending(c) || len(r.Svc().CanaryRuns) < 3 {
		t.Errorf("a sound commit is to be reverted: %s", c.CulpritBecause)
	}
}

func TestABorrowedHostRunsNoBuildThatHasFailedOnCanaries(t *testing.T) {
	r := newCanaryRig(t, 2, 2) // The canaries are in two regions, and the third has only a counted host.
	outage := func(h *host) bool { return h.Region != r.hosts[0].Region && h.Region != r.hosts[1].Region }
	r.crashes = func(h *host, build string) bool { return outage(h) || build == statetest.BuildID("bad") }
	for _, name := range []string{"x1", "x2", "x3"} {
		r.Enrol(api.Role_ROLE_HOST, &api.Node{Name: name, Region: r.hosts[2].Region})
		r.hosts = append(r.hosts, &host{now: &r.Time, Node: r.Host(uint32(len(r.hosts) + 1)), started: map[string]bool{}, serving: r.Svc().Stable()})
	}
	r.land("sound")
	r.runUntil("a rollout", func() bool { return r.Svc().Running() != nil })
	r.land("bad")
	r.runUntil("an incident", r.inIncident)
	r.runFor(5 * time.Minute)
	failedOnCanaries := false
	for _, run := range r.runsOf("bad") {
		onCanaries := run.Hosts[0] == "h1" || run.Hosts[0] == "h2"
		if failedOnCanaries && !onCanaries {
			t.Fatalf("after it had failed on canaries, the build was run on the counted host %v", run.Hosts)
		}
		failedOnCanaries = failedOnCanaries || onCanaries && run.Result == api.CanaryRun_RESULT_FAILED
	}
}

func TestWithoutCanariesACureShipsFromUnderABadCommit(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	r.crashes = func(h *host, build string) bool { return !is("cure")(h, build) }
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	r.land("cure", "bad")
	r.untilShipped("cure")
}

func TestANewLeaderMakesNoIncidentOfOldFailuresThatItHearsOfLate(t *testing.T) {
	for _, failsAgain := range []bool{false, true} {
		r, v2 := secondRollout(t, 4, 5*time.Second)
		failures := uint32(2)
		r.lie = func(aggregate *api.Aggregate) { r.keepsFailingEverywhere(aggregate, v2.Previous.Rollout, failures) }
		r.crashes = is("v2")
		r.runUntil("a start", func() bool { return len(r.exposed(v2)) > 0 })
		r.elect()
		for _, silent := range []bool{true, false} {
			for _, h := range r.hosts {
				h.dead = silent
			}
			r.runFor(time.Second)
		}
		r.wantEnd(v2, api.Cause_CAUSE_VERDICT, time.Minute)
		if failsAgain {
			failures++
		}
		if r.runFor(5 * time.Second); r.inIncident() != failsAgain {
			t.Errorf("with a new failure %v, the incidents are %v", failsAgain, r.Svc().Incidents)
		}
	}
}

func TestANewLeaderMakesAnIncidentOfFailuresThatBeginBeforeItsVerdict(t *testing.T) {
	r, v2 := secondRollout(t, 4, 5*time.Second)
	r.crashes = is("v2")
	r.runUntil("a start", func() bool { return len(r.exposed(v2)) > 0 })
	r.elect()
	r.runFor(time.Second)
	if v2.Ending != nil {
		t.Fatalf("the rollout has ended already: %v", v2.Ending)
	}
	// The counts can rise no further, so nothing that happens after the verdict shows the outage.
	r.lie = func(aggregate *api.Aggregate) {
		r.keepsFailingEverywhere(aggregate, v2.Previous.Rollout, fleet.MaxFailuresReported)
	}
	r.wantEnd(v2, api.Cause_CAUSE_VERDICT, time.Minute)
	if r.runFor(5 * time.Second); !r.inIncident() {
		t.Error("there is no incident")
	}
}

// Three hosts of four are silent, or run nothing, while the first starts a build. All four then fail on it.
func TestOnlyNewFailuresOfHostsThatWereAwayMakeAnIncidentOfAVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		silentAtFirst, silentAtStart bool
		// How often the stable build has failed on each host by the first start, a second later, and after the verdict.
		failures [3]uint32
		incident bool
	}{
		"silent, with old failures":        {true, true, [3]uint32{2, 2, 2}, false},
		"silent, and fails again":          {true, true, [3]uint32{2, 2, 3}, true},
		"falls silent, with old failures":  {false, true, [3]uint32{2, 2, 2}, false},
		"falls silent, and begins to fail": {false, true, [3]uint32{0, 2, 2}, true},
		"down, and begins to fail":         {false, false, [3]uint32{0, 2, 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 5000})
			v1 := r.ship("v1")
			wantSuccess(t, r.ending(v1))
			failures := c.failures[0]
			r.lie = func(aggregate *api.Aggregate) { r.keepsFailingEverywhere(aggregate, v1.Id, failures) }
			r.crashes = is("v2")
			first, others := r.hosts[0], r.hosts[1:]
			first.slow = true
			for _, h := range others {
				if h.dead, h.slow = c.silentAtFirst, true; !c.silentAtStart {
					h.serving = nil
				}
			}
			v2 := r.ship("v2")
			r.runFor(time.Second)
			first.slow = false
			for _, h := range others {
				h.dead = c.silentAtStart
			}
			r.runUntil("a start", func() bool { return len(r.exposed(v2)) > 0 })
			r.runFor(time.Second)
			failures = c.failures[1]
			r.runFor(time.Second)
			for _, h := range others {
				h.dead, h.slow, h.serving = false, false, v1.Release
			}
			r.wantEnd(v2, api.Cause_CAUSE_VERDICT, time.Minute)
			failures = c.failures[2]
			if r.runFor(5 * time.Second); r.inIncident() != c.incident {
				t.Errorf("the incidents are %v", r.Svc().Incidents)
			}
		})
	}
}

// A long outage has left the hosts with as many failures of the stable build as they can report. A verdict follows soon after.
func TestAnOutageAfterAVerdictShowsOnHostsThatCanCountNoFurther(t *testing.T) {
	for name, c := range map[string]struct{ silentAtFirst, goDown, forNextBuild bool }{
		"they stay healthy":            {},
		"they go down":                 {goDown: true},
		"were silent, and go down":     {silentAtFirst: true, goDown: true},
		"they stop for the next build": {goDown: true, forNextBuild: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 5000})
			v1 := r.ship("v1")
			wantSuccess(t, r.ending(v1))
			r.lie = func(aggregate *api.Aggregate) { r.keepsFailingEverywhere(aggregate, v1.Id, fleet.MaxFailuresReported) }
			r.crashes = is("v2")
			for _, h := range r.hosts[1:] {
				h.dead = c.silentAtFirst
			}
			v2 := r.ship("v2")
			r.runUntil("a start", func() bool { return len(r.exposed(v2)) > 0 })
			r.runFor(time.Second)
			for _, h := range r.hosts {
				h.dead = false
			}
			r.wantEnd(v2, api.Cause_CAUSE_VERDICT, time.Minute)
			if c.forNextBuild {
				v3 := r.ship("v3")
				r.runUntil("the next wave", func() bool { return len(v3.Waves) > 0 })
			}
			for _, h := range r.hosts {
				if c.goDown {
					h.slow, h.serving = true, nil
				}
			}
			if r.runFor(5 * time.Second); r.inIncident() != (c.goDown && !c.forNextBuild) {
				t.Errorf("the incidents are %v", r.Svc().Incidents)
			}
		})
	}
}

// The hosts can count no further, and have nothing healthy for a moment, because an operator sends them to the build before.
func TestLeavingTheStableBuildAfterAVerdictIsNoIncident(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 5000})
	wantSuccess(t, r.ending(r.ship("v0")))
	v1 := r.ship("v1")
	wantSuccess(t, r.ending(v1))
	r.lie = func(aggregate *api.Aggregate) { r.keepsFailingEverywhere(aggregate, v1.Id, fleet.MaxFailuresReported) }
	r.crashes = is("v2")
	r.wantEnd(r.ship("v2"), api.Cause_CAUSE_VERDICT, time.Minute)
	r.runFor(time.Second)
	r.switchTakes = 2 * time.Second
	r.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: v1.Id}}})
	r.runUntil("a switch", func() bool { return r.hosts[0].serving == nil })
	if r.runFor(5 * time.Second); r.Svc().Incidents != nil {
		t.Errorf("the incidents are %v", r.Svc().Incidents)
	}
}

// keepsFailingEverywhere has every host that is not silent report so many failures of a rollout's release, if there are any.
func (r *rig) keepsFailingEverywhere(aggregate *api.Aggregate, rollout string, failures uint32) {
	up := roaring.New()
	for _, h := range r.hosts {
		if !h.dead && failures > 0 {
			up.Add(h.Number)
		}
	}
	for _, fact := range []*api.Fact{{Kind: api.Fact_KIND_KEEPS_FAILING}, {Kind: api.Fact_KIND_FAILURES, Count: failures}} {
		fact.Subject = rollout
		aggregate.Facts = append(aggregate.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(up)})
	}
}

func TestFailuresFromBeforeARolloutMakeNoIncidentOfItsVerdict(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	for _, h := range r.hosts {
		h.broken = true
	}
	r.crashes = is("bad")
	r.land("bad")
	r.runUntil("a bar", func() bool { return r.Svc().Bars != nil })
	if r.runFor(time.Minute); r.Svc().Incidents != nil {
		t.Errorf("the incidents are %v", r.Svc().Incidents)
	}
}

func TestAnotherHostIsBorrowedIfOneIsBroken(t *testing.T) {
	for name, stopFirst := range map[string]bool{"start-first": false, "stop-first": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 6, threeWaves())
			if stopFirst {
				spec := proto.CloneOf(r.Svc().Spec)
				spec.Run.Replace = api.Run_REPLACE_STOP_FIRST
				r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
			}
			r.land("base")
			r.untilShipped("base")
			r.crashes = nothingStarts
			r.land("sound")
			r.runFor(25 * time.Minute)
			last := r.Svc().CanaryRuns[len(r.Svc().CanaryRuns)-1].Hosts[0]
			r.crashes = func(h *host, _ string) bool { return h.Name == last }
			r.runUntil("the incident's end", func() bool { return !r.inIncident() })
		})
	}
}

func TestAShortAbsenceOfTheBorrowedHostStopsNoHealthyProgram(t *testing.T) {
	r := newRig(t, 24, threeWaves())
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Replace = api.Run_REPLACE_STOP_FIRST
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.land("base")
	r.untilShipped("base")
	r.crashes = nothingStarts
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	r.runFor(time.Minute)
	failed := r.Svc().Incident(api.Incident_KIND_PROGRAMS).FailedOn
	for _, h := range r.hosts {
		h.dead = slices.Contains(failed, h.Name)
	}
	r.runFor(3 * time.Minute)
	if last := r.Svc().CanaryRuns[len(r.Svc().CanaryRuns)-1].Hosts[0]; !slices.Contains(failed, last) {
		t.Errorf("%v had failed, and the program of %s was stopped too", failed, last)
	}
	r.crashes = is()
	r.runUntil("the incident's end, without those hosts", func() bool { return !r.inIncident() })
}

func TestOneOfTwoHostsCanJudgeABuildThoughItHasFailedLately(t *testing.T) {
	r := newRig(t, 2, &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000})
	r.land("base")
	r.untilShipped("base")
	r.hosts[0].broken, r.crashes = true, is("bad")
	r.land("bad")
	if r.runFor(4 * time.Minute); r.Svc().Bars == nil {
		t.Errorf("nothing is barred after %d rollouts and %d incidents", len(r.Svc().Rollouts), len(r.Svc().Incidents))
	}
}

func TestAProbeOfABuildThatTheTrainMayNotTakeHoldsUpNoOther(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	r.land("early", "unwanted")
	r.runUntil("a rollout", func() bool { return r.Svc().Running() != nil })
	r.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	r.ending(r.Svc().Running())
	r.Must(statetest.Start("early"))
	wantSuccess(t, r.ending(r.Svc().Running()))
	r.Must(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	r.crashes = nothingStarts
	r.land("sound")
	r.runUntil("a probe of the commit", func() bool { return r.runsOf("sound") != nil })
	r.crashes = is()
	r.untilShipped("sound")
}

func TestAFailureOfTheStableReleaseInItsOwnRolloutIsAnIncident(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	wantSuccess(t, r.ending(r.ship("v1")))
	r.Must(statetest.Start("v1"))
	again := r.Svc().Running()
	r.runUntil("a wave", func() bool { return again.Waves != nil })
	for _, h := range r.hosts {
		h.failed, h.failures, h.rounds = again.Id, 2, 2
	}
	if cause := r.ending(again).Cause; cause != api.Cause_CAUSE_INCIDENT {
		t.Errorf("the ending is %v", again.Ending)
	}
}

func TestSecondThoughtsOnHostsThatHaveOftenFailed(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	// An outage long ago made the stable release fail 20 times on every host. The strikes are forgiven, but the count stays.
	stable := r.Svc().Stable().Rollout
	r.lie = func(a *api.Aggregate) {
		a.Facts = append(a.Facts, &api.FactSet{
			Fact:  &api.Fact{Kind: api.Fact_KIND_FAILURES, Subject: stable, Count: fleet.MaxFailuresReported},
			Hosts: fleet.EncodeHosts(r.Svc().Members()),
		})
	}
	wantAnIncidentAfterAVerdict(t, r)
}

func TestFlakyHostsAreNoAccusersAfterAnIncident(t *testing.T) {
	for name, incident := range map[string]bool{"no incident": false, "after an incident": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 24, threeWaves())
			r.land("base")
			r.untilShipped("base")
			if incident {
				r.crashes = nothingStarts
				r.ending(r.ship("v1"))
				r.crashes = is()
				r.runUntil("the incident's end", func() bool { return !r.inIncident() })
			}
			// These hosts turn bad only now. Whatever they run starts, and keeps crashing.
			for _, h := range r.hosts[13:] {
				h.broken = true
			}
			r.crashes = func(h *host, build string) bool { return h.broken && is("sound")(h, build) }
			r.runFor(10 * time.Second)
			r.land("sound")
			if r.runFor(3 * time.Minute); r.Svc().Bars != nil || r.Culprits() != nil {
				t.Errorf("%v are named, and the bars are %v", r.Culprits(), r.Svc().Bars)
			}
		})
	}
}

func TestTheTrainWaitsForSilentCanariesInAnIncidentOfAStopFirstService(t *testing.T) {
	r := newCanaryRig(t, 3, 3)
	r.bakeInWaves()
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Replace = api.Run_REPLACE_STOP_FIRST
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.land("next")
	r.untilShipped("next")
	r.crashes = nothingStarts
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	before := r.Svc().Latest()
	for _, h := range r.hosts[:3] {
		h.dead = true
	}
	r.runFor(time.Minute)
	r.land("later")
	if r.runFor(3 * time.Minute); r.Svc().Latest() != before {
		t.Errorf("the train left, with %v", r.Svc().Latest())
	}
	r.crashes = is()
	r.untilShipped("sound")
}

// delayControls makes the control of every trial take five seconds to be started.
func (r *rig) delayControls() {
	r.afterStep = func() {
		for _, h := range r.hosts {
			run := fleet.Assign(r.goal, h.Node).Release
			late := slices.ContainsFunc(r.Svc().CurrentCanaryRuns(), func(c *api.CanaryRun) bool {
				return c.Control && c.Opened != nil && c.Id == run.GetRollout() && r.Time < fleet.Millis(c.Opened.FleetMs)+5*time.Second
			})
			if late {
				h.serving, h.started[run.Rollout] = nil, false
			}
		}
	}
}

func TestACulpritIsConvictedAlthoughTheLeaderChangesInEveryRound(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("bad")
	r.land("bad")
	changedIn := map[string]bool{}
	r.afterStep = func() {
		for _, h := range r.hosts {
			if h.failures == 3 && !changedIn[h.failed] {
				changedIn[h.failed] = true
				r.elect()
			}
		}
	}
	r.runUntil("a conviction", func() bool { return r.Svc().Line().Head().Convicted })
}

func TestACulpritIsConvictedAlthoughItsParentIsAlwaysSlowToStart(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("bad")
	r.delayControls()
	r.land("bad")
	r.runUntil("a conviction", func() bool { return r.Svc().Line().Head().Convicted })
}

func TestAFrozenServiceFindsTheEndOfAnIncidentWithItsStableReleaseAlone(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = nothingStarts
	r.land("sound")
	r.runUntil("an incident", r.inIncident)
	r.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "there is an outage"}}})
	runs := len(r.runsOf("sound"))
	r.runFor(time.Minute)
	r.crashes = is()
	if r.runFor(time.Minute); r.inIncident() || len(r.runsOf("sound")) != runs {
		t.Errorf("the incidents are %v, and the commit has had %d more runs", r.Svc().Incidents, len(r.runsOf("sound"))-runs)
	}
}

func TestBrokenCanariesAreFoundOutAcrossChangesOfLeader(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.bakeInWaves()
	r.crashes = func(h *host, _ string) bool { return h.Number <= 2 }
	r.land("sound")
	r.runUntil("a borrowed host", func() bool { return len(r.Svc().CanaryGroups) == 2 })
	for range 3 {
		r.runFor(3 * time.Second)
		r.elect()
	}
	r.untilShipped("sound")
	r.wantNobodyBlamed()
}

func TestBrokenCanariesHoldTheTrainUpOnlyUntilACountedHostHasPassed(t *testing.T) {
	for name, stopFirst := range map[string]bool{"start-first": false, "stop-first": true} {
		t.Run(name, func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.bakeInWaves()
			if stopFirst {
				r.applyChange(func(s *api.Service) { s.Run.Replace = api.Run_REPLACE_STOP_FIRST })
				r.runFor(time.Minute)
			}
			r.crashes = func(h *host, _ string) bool { return h.Number <= 2 }
			r.land("sound")
			r.untilShipped("sound")
			if r.runFor(2 * time.Minute); len(r.Svc().Incidents) != 1 || r.inIncident() || len(r.Svc().DoubtedHosts) != 2 {
				t.Errorf("the incidents are %v, and %v are doubted", r.Svc().Incidents, r.Svc().DoubtedHosts)
			}
		})
	}
}

// The outage ends at every moment between the probes of the canaries and those of the borrowed host.
func TestNoCommitGetsPastTheCanariesAtTheEndOfALongOutage(t *testing.T) {
	for lasts := 100 * time.Second; lasts < 110*time.Second; lasts += 1300 * time.Millisecond {
		t.Run(fmt.Sprint(lasts), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.crashes = nothingStarts
			r.land("bad")
			r.runFor(lasts)
			r.crashes = is("bad")
			r.settle("bad")
		})
	}
}

func TestAnIncidentOfSpoiltBuildsEndsWhenABuildHasBytesThatHavePassed(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	bytes := "spoilt" // The commit changes only a comment, so every build is the same as its parent's.
	r.crashes = is("spoilt")
	r.buildWith(func(string) string { return bytes })
	r.Merge("comment")
	r.runUntil("an incident", func() bool { return r.Svc().Incident(api.Incident_KIND_BUILDS) != nil })
	bytes = "base"
	r.untilShipped("comment")
	if r.wantNobodyBlamed(); r.Svc().Incident(api.Incident_KIND_BUILDS) != nil {
		t.Errorf("the incidents are %v", r.Svc().Incidents)
	}
}

// A sound commit starts sooner than its parent. Each time that it has been ready for a second, an outage ends every program that is new.
// To have the suspect wait until its parent is ready would put the parent out of such an outage's reach.
func TestOutagesThatEndOnlyNewProgramsDoNotConvictACommitThatStartsSooner(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.afterStep = func() {
		outage := false
		for _, h := range r.hosts {
			takes := 5 * time.Second
			if is("sound")(h, h.serving.GetBuild()) {
				takes = time.Second
			}
			notReady := func(c *api.CanaryRun) bool {
				return c.Id == h.serving.GetRollout() && r.Time < fleet.Millis(c.Opened.GetFleetMs())+takes
			}
			if slices.ContainsFunc(r.Svc().CurrentCanaryRuns(), notReady) {
				h.serving = nil
			}
			outage = outage || is("sound")(h, h.serving.GetBuild()) && r.Time-h.since >= time.Second
		}
		for _, h := range r.hosts {
			if outage && h.serving != nil && r.Time-h.since <= 1500*time.Millisecond {
				h.fail(h.serving)
			}
		}
	}
	r.applyChange(func(s *api.Service) { s.Source.OnCulprit = api.Source_ON_CULPRIT_REVERT })
	r.land("sound")
	r.runFor(15 * time.Minute)
	if convicted, runs := r.Svc().Line().Head().Convicted, len(r.runsOf("sound")); convicted || runs < 7 {
		t.Errorf("after %d runs, convicted is %t", runs, convicted)
	}
}

// An earlier outage has left the hosts with as many failures of the stable build as they can report. Now it is back: it ends the new
// program twice, and after the verdict the stable build does not start.
func TestAnOutageBeforeTheStableBuildIsBackTakesANameBack(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 20_000})
	r.land("base")
	r.untilShipped("base")
	stable, failures := r.Svc().StableIn(0).Rollout, uint32(fleet.MaxFailuresReported)
	r.lie = func(a *api.Aggregate) { r.keepsFailingEverywhere(a, stable, fleet.FailureCount(failures)) }
	r.land("sound")
	r.runUntil("the wave", func() bool { return r.Svc().Running() != nil && len(r.exposed(r.Svc().Running())) == len(r.hosts) })
	sound := r.Svc().Running()
	for range 2 {
		r.runFor(time.Second)
		for _, h := range r.hosts {
			h.fail(sound.Release)
		}
	}
	r.step()
	for _, h := range r.hosts {
		h.slow = true
	}
	r.ending(sound)
	for _, h := range r.hosts {
		h.serving = nil
	}
	r.runFor(3 * time.Second)
	failures += 3
	if r.runFor(5 * time.Minute); !r.inIncident() || r.Culprits() != nil {
		t.Errorf("nothing runs, but the incidents are %v, and %d commits are named", r.Svc().Incidents, len(r.Culprits()))
	}
}
