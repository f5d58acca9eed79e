package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const canaryBake = 5 * time.Second

// newCanaryRig returns a fleet that runs the commit "base". Its first hosts are canaries, and three more count. The hosts
// are dealt round the regions a, b and c.
func newCanaryRig(t *testing.T, canaries int, groupSize uint32) *rig {
	t.Parallel()
	names := &api.Values{}
	for i := range canaries {
		names.AnyOf = append(names.AnyOf, fmt.Sprint("h", i+1))
	}
	r := newRig(t, canaries+3, &api.Policy{
		BakeMs: canaryBake.Milliseconds(),
		Canary: &api.Canaries{Hosts: &api.Selector{Labels: map[string]*api.Values{"name": names}}, GroupSize: groupSize},
	})
	r.land("base")
	r.untilShipped("base")
	r.runFor(fleet.ReportLife)
	return r
}

// land merges and builds commits.
func (r *rig) land(ids ...string) {
	r.Merge(ids...)
	r.Built(ids...)
}

func (r *rig) untilShipped(id string) {
	r.T.Helper()
	r.runUntil(id+" shipping", func() bool { return r.Svc().CommitByID(id).Shipped != nil })
}

// settle runs until the canaries have nothing left to do, and checks the culprits and that no rollout has failed.
func (r *rig) settle(culprits ...string) {
	r.T.Helper()
	r.runFor(20 * canaryBake)
	// A commit that has lost goes on having rounds.
	if running := r.leader.Status(r.Svc()).Canaries.Running; slices.ContainsFunc(running, func(run *api.CanaryRun) bool { return run.Round <= 2 }) {
		r.T.Errorf("the canaries are still at work: %v", running)
	}
	r.wantCulprits(culprits...)
}

func (r *rig) wantCulprits(culprits ...string) {
	r.T.Helper()
	if !slices.Equal(r.Culprits(), culprits) {
		r.T.Errorf("the culprits are %v, and should be %v", r.Culprits(), culprits)
	}
	for _, rollout := range r.Svc().Rollouts {
		if rollout.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
			r.T.Errorf("the rollout of %s got past the canaries: %v", rollout.Release.Commit, rollout.Ending)
		}
	}
}

func (r *rig) runsOf(id string) []*api.CanaryRun {
	var runs []*api.CanaryRun
	for _, run := range r.Svc().CanaryRuns {
		if run.Build == statetest.BuildID(id) && !run.Control {
			runs = append(runs, run)
		}
	}
	return runs
}

func TestCanariesSpanTheRegionsAndAreOutOfTheCount(t *testing.T) {
	r := newCanaryRig(t, 6, 3)
	for _, g := range r.Svc().CanaryGroups {
		if regions := r.RegionsOf(fleet.Hosts(g.Hosts)); len(regions) != 3 {
			t.Errorf("a group is only in %v", regions)
		}
	}
	run, success := r.runsOf("base")[0], r.Svc().Latest()
	if took := fleet.Millis(run.Ended.FleetMs - run.Opened.FleetMs); took < canaryBake || success.Accepted.FleetMs < run.Ended.FleetMs {
		t.Errorf("the run took %v, or the train did not wait for it", took)
	}
	if success.HostCount != 3 || len(success.Ending.Canaries) != 6 || !strings.Contains(success.Ending.Reason, "33.3% of 9") {
		t.Errorf("the ending is %v", success.Ending)
	}
	if troubled := r.leader.Troubled(r.Svc()); !troubled.IsEmpty() {
		t.Errorf("the hosts %v do not follow the stable build", troubled)
	}
}

func TestCulpritsAreNamedAfterTheirFixesHaveShipped(t *testing.T) {
	r := newCanaryRig(t, 3, 3)
	r.crashes = is("bad1", "on-top", "bad2")
	r.land("good", "bad1", "on-top", "fix1", "bad2", "fix2")
	r.untilShipped("fix2")
	if r.runsOf("good") != nil {
		t.Error("the newest commit did not go first")
	}
	r.settle("bad1", "bad2")
	if c := r.Svc().CommitByID("bad1"); len(c.CulpritProvedBy) < 2 {
		t.Errorf("the culprit has no proofs: %v", c)
	}
}

func TestTheSuspectGoesBeforeNewerCommits(t *testing.T) {
	r := newCanaryRig(t, 3, 3)
	r.crashes = is("bad", "newer")
	r.land("parent", "bad")
	r.runUntil("a run", func() bool { return r.Svc().CommitByID("bad").Canary != nil })
	r.land("newer")
	r.runUntil("a culprit", func() bool { return r.Culprits() != nil })
	if r.runsOf("newer") != nil {
		t.Error("a newer commit was tried before the suspect")
	}
}

func TestIdenticalBytesAreTriedOnce(t *testing.T) {
	r := newCanaryRig(t, 6, 3)
	r.land("a")
	r.Merge("same")
	r.Must(&api.Command{Kind: &api.Command_FinishCommit{FinishCommit: &api.FinishCommitRequest{Commit: "same", Build: statetest.BuildID("a")}}})
	r.untilShipped("same")
	r.settle()
	if runs := r.runsOf("a"); len(runs) != 1 {
		t.Errorf("the runs are %v", runs)
	}
}

func TestAFlakyCanaryBlamesNobody(t *testing.T) {
	r := newCanaryRig(t, 6, 3)
	r.crashes = func(h *host, build string) bool { return h.Name == "h1" && !is("base")(h, build) }
	for _, id := range []string{"a", "b", "c"} {
		r.land(id)
		r.untilShipped(id)
	}
	r.settle()
}

func TestAFaultInOneRegionIsTriedOnASecondHostThere(t *testing.T) {
	// Each group has two hosts, so it misses a region, and has one host in each of the others.
	r := newCanaryRig(t, 6, 2)
	r.crashes = func(h *host, build string) bool {
		return h.Region == "a" && is("bad", "top1", "top2", "top3")(h, build)
	}
	r.land("top0", "bad")
	r.runUntil("a culprit", func() bool { return r.Culprits() != nil })
	r.land("top1", "top2", "top3")
	r.settle("bad")
	r.land("fix")
	r.untilShipped("fix")
	r.settle("bad")
}

func TestAParentThatPassedOnlyElsewhereDoesNotClearItself(t *testing.T) {
	r := newCanaryRig(t, 6, 2)
	r.crashes = func(h *host, build string) bool { return h.Region == "b" && is("bad", "child")(h, build) }
	r.Svc().Spec.Policy.EveryMs = time.Hour.Milliseconds() // The train would otherwise find the fault first.
	r.land("bad")
	r.runUntil("a pass", func() bool { return r.runsOf("bad") != nil })
	if r.Svc().Line().Head().Canaries.PassedIn("b") || r.runsOf("bad")[0].Result != api.CanaryRun_RESULT_PASSED {
		t.Fatalf("the test needs a first run that passes outside region b: %v", r.runsOf("bad"))
	}
	r.land("child")
	r.settle("bad")
}

func TestARelayCannotFailACanaryRun(t *testing.T) {
	r := newCanaryRig(t, 3, 3)
	r.lie = func(a *api.Aggregate) {
		for _, run := range r.leader.Status(r.Svc()).Canaries.Running {
			lie := &api.Fact{Kind: api.Fact_KIND_FAILED, Subject: run.Id}
			a.Facts = append(a.Facts, &api.FactSet{Fact: lie, Hosts: fleet.EncodeHosts(roaring.BitmapOf(1, 2, 3))})
		}
	}
	r.land("sound")
	r.untilShipped("sound")
	r.settle()
}

// compareCanaries gives the service a comparison that fails if the new hosts' value is more than twice that of the old.
func (r *rig) compareCanaries(value func(rollout.Cohort) int) {
	r.Svc().Spec.Policy.Comparisons = []*api.Comparison{{Name: "errors", Command: []string{"check"}, IntervalMs: 1000}}
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if value(q.New) > 2*value(q.Old) {
			return rollout.Finding{Result: rollout.Bad}
		}
		return rollout.Finding{Result: rollout.Good}
	}
}

func highFor(build string) func(rollout.Cohort) int {
	return func(c rollout.Cohort) int {
		if c.Build == statetest.BuildID(build) {
			return 9
		}
		return 1
	}
}

func TestAComparisonConvictsACommitOnTheCanaries(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.compareCanaries(highFor("bad"))
	r.land("bad")
	r.settle("bad")
}

func TestATrialComparesTheSuspectWithItsParent(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.compareCanaries(func(c rollout.Cohort) int { // The canaries do worse than the other hosts, whatever they run.
		if slices.Contains(c.Hosts, "h1") || slices.Contains(c.Hosts, "h2") {
			return 9
		}
		return 1
	})
	r.land("sound")
	r.untilShipped("sound")
	r.settle()
}

func TestAComparisonCountsOnlyAgainstHostsThatProveWhatTheyRun(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.compareCanaries(highFor("sound"))
	r.hosts[0].mute, r.hosts[1].mute = true, true // So it is only the relay that says so.
	r.land("sound")
	r.runFor(20 * canaryBake)
	for _, run := range r.runsOf("sound") {
		if run.Result == api.CanaryRun_RESULT_FAILED {
			t.Errorf("a run has failed: %v", run)
		}
	}
}

func TestTheTrainGoesOnWithoutCanaries(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.bakeInWaves()
	r.land("a")
	r.runUntil("a run", func() bool { return r.Svc().CommitByID("a").Canary != nil })
	r.hosts[0].dead, r.hosts[1].dead = true, true
	r.untilShipped("a")
	r.settle()
	if because := r.Svc().Latest().ChosenBecause; !strings.Contains(because, "no live canary") || r.leader.Status(r.Svc()).Canaries.LiveGroups != 0 {
		t.Errorf("the train does not say that the canaries are dead: %q", because)
	}
}

func TestARunSurvivesAFailover(t *testing.T) {
	r := newCanaryRig(t, 3, 3)
	r.land("a")
	r.runFor(canaryBake - time.Second)
	r.elect()
	r.untilShipped("a")
	if runs := r.runsOf("a"); len(runs) != 1 || runs[0].Result != api.CanaryRun_RESULT_PASSED {
		t.Errorf("the runs are %v", runs)
	}
}

func TestAHotfixDoesNotWaitForTheCanaries(t *testing.T) {
	r := newCanaryRig(t, 3, 3)
	for _, h := range r.hosts[:3] {
		h.slow = true
	}
	r.land("hotfix")
	r.order(&api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "hotfix"}}})
	r.untilShipped("hotfix")
	if runs := r.runsOf("hotfix"); runs != nil {
		t.Errorf("it waited for %v", runs)
	}
}

func TestRejectedBuildsAreCollected(t *testing.T) {
	r := newCanaryRig(t, 3, 3)
	r.crashes = func(h *host, build string) bool { return !is("base")(h, build) }
	for i := range 15 {
		id := fmt.Sprint("bad", i)
		r.land(id)
		r.runUntil("a failure", func() bool { return r.runsOf(id) != nil })
	}
	if r.Svc().Build(statetest.BuildID("bad1")) != nil {
		t.Error("the stores must still keep a build that will never ship")
	}
}

func TestEveryKeepsRolloutsApart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, &api.Policy{EveryMs: time.Minute.Milliseconds()})
	r.land("a")
	r.untilShipped("a")
	first := proto.CloneOf(r.Svc().Latest())
	r.land("b")
	r.runFor(10 * time.Second)
	if !strings.Contains(r.waitingFor(), "rollout.every") {
		t.Errorf("the service is waiting for %q", r.waitingFor())
	}
	r.land("c")
	r.untilShipped("b")
	next := r.Svc().Latest()
	if gap := fleet.Millis(next.Accepted.FleetMs - first.Accepted.FleetMs); gap < time.Minute || gap > 61*time.Second || next.Release.Commit != "c" {
		t.Errorf("after %v the train took %s", gap, next.Release.Commit)
	}
}

func TestALongBacklogIsSearchedByHalves(t *testing.T) {
	r := newCanaryRig(t, 8, 2)
	r.crashes = is(commits(9, 60)...)
	r.land(commits(1, 60)...)
	r.runUntil("a culprit", func() bool { return r.Culprits() != nil })
	if r.wantCulprits("c9"); len(r.Svc().CanaryRuns) > 40 {
		t.Errorf("it took %d runs", len(r.Svc().CanaryRuns))
	}
}

func TestARunEndsForACommitThatShippedLongBefore(t *testing.T) {
	r := newCanaryRig(t, 3, 3)
	for _, h := range r.hosts[:3] {
		h.slow = true
	}
	r.land("old")
	r.runUntil("a run", func() bool { return r.Svc().CommitByID("old").Canary != nil })
	for i := range 60 {
		r.Merge(fmt.Sprint("later", i))
	}
	r.land("hotfix")
	r.order(&api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "hotfix"}}})
	r.untilShipped("hotfix")
	r.runUntil("the run's end", func() bool { return r.runsOf("old") != nil })
	if run := r.Svc().CommitByID("old").Canary; run.Ended == nil {
		t.Errorf("the commit still shows its run as under way: %v", run)
	}
}

// newLoneCanaryRig returns a service with one canary, on which the commit "parent" has passed. Unless that is to ship, the other
// hosts are dead, and so there is no stable release.
func newLoneCanaryRig(t *testing.T, ships bool) *rig {
	only := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1"}}}}
	r := newRig(t, 4, &api.Policy{BakeMs: canaryBake.Milliseconds(), Canary: &api.Canaries{Hosts: only}})
	for _, h := range r.hosts[1:] {
		h.dead = !ships
	}
	r.land("parent")
	r.runFor(time.Minute)
	if !r.Svc().Line().Head().Canaries.PassedIn() || (r.Svc().Stable() != nil) != ships {
		t.Fatalf("the runs are %v, and the stable release is %v", r.Svc().CanaryRuns, r.Svc().Stable())
	}
	return r
}

func TestOneLongOutageOnALoneCanaryIsOneFailure(t *testing.T) {
	for _, ships := range []bool{false, true} {
		r := newLoneCanaryRig(t, ships)
		r.crashes = func(h *host, _ string) bool { return h.Name == "h1" }
		r.afterStep = func() {
			if r.Culprits() != nil {
				t.Fatalf("ships is %v: %v is named after the runs %v", ships, r.Culprits(), r.Svc().CanaryRuns)
			}
		}
		r.land("sound")
		r.runFor(5 * time.Minute)

		r.crashes = is()
		for _, h := range r.hosts {
			h.dead = false
		}
		r.untilShipped("sound")
		r.runUntil("trust in the canary", func() bool { return len(r.Svc().DoubtedHosts) == 0 })
	}
}

func TestALoneCanaryNamesACulpritThoughItsParentKeepsPassing(t *testing.T) {
	for _, ships := range []bool{false, true} {
		r := newLoneCanaryRig(t, ships)
		r.crashes = is("bad")
		r.land("bad")
		r.runFor(5 * time.Minute)
		if !slices.Equal(r.Culprits(), []string{"bad"}) || len(r.Svc().Bars) > 0 {
			t.Errorf("ships is %v: after %d runs the culprits are %v, and the bars %v", ships, len(r.runsOf("bad")), r.Culprits(), r.Svc().Bars)
		}

		for _, h := range r.hosts {
			h.dead = false
		}
		r.land("fix")
		r.untilShipped("fix")
	}
}

// Only the newest 200 waiting commits keep their builds.
func TestTheSearchHasTheBuildsThatItNeedsMadeAgain(t *testing.T) {
	for name, canaries := range map[string]bool{"with canaries": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			var r *rig
			if canaries {
				r = newCanaryRig(t, 8, 2)
			} else {
				r = newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000})
				r.land("base")
				r.untilShipped("base")
			}
			r.crashes = is(commits(9, 260)...)
			r.land(commits(1, 260)...)
			// Each build takes half a minute.
			for builds := 0; !slices.Contains(r.Culprits(), "c9"); builds++ {
				if builds == 25 {
					t.Fatalf("the culprits are %v, and the service is waiting for %s", r.Culprits(), r.waitingFor())
				}
				if c := r.leader.Claim(r.Stamp(), "builder").GetCommit(); c != nil {
					r.Built(c.Id)
				}
				r.runFor(30 * time.Second)
			}
		})
	}
}

func TestACommitWithTheBytesThatALaterStageRunsIsConvictedOnce(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.stageRegions(&api.RolloutStage{Approval: true}, &api.RolloutStage{})
	r.land("new")
	r.runFor(time.Minute)
	r.applyChange(func(s *api.Service) { s.Run.Command = append(s.Run.Command, "--for-the-new-code") })
	r.runFor(time.Minute)
	r.crashes = func(h *host, build string) bool { return h.Number <= 2 && is("base")(h, build) }
	r.Merge("undo")
	r.BuiltAs("undo", "base")
	if r.settle("undo"); r.Svc().Bars != nil || !r.Svc().Line().Head().Convicted {
		t.Errorf("the bars are %v, and the commit is %v", r.Svc().Bars, r.Svc().Line().Head().Commit)
	}
}

func TestAFaultInTwoRegionsIsNoIncident(t *testing.T) {
	r := newCanaryRig(t, 6, 6)
	r.Svc().Spec.Policy.EveryMs = time.Hour.Milliseconds() // The train would otherwise find the fault first.
	// The commit is first tried on canaries in one region alone.
	for _, h := range r.hosts[:6] {
		h.dead = h.Region != "c"
	}
	r.runFor(fleet.ReportLife + time.Second)
	r.crashes = func(h *host, build string) bool { return h.Region != "c" && is("bad", "child")(h, build) }
	r.land("bad")
	r.runUntil("a pass", func() bool { return r.runsOf("bad") != nil })
	for _, h := range r.hosts[:6] {
		h.dead = h.Region == "c"
	}
	r.runFor(fleet.ReportLife + time.Second)
	r.land("child")
	if r.settle("bad"); r.Svc().Incidents != nil {
		t.Errorf("the incidents are %v", r.Svc().Incidents)
	}
}

func TestStatusAndWhereSayWhyCanariesCannotStartABuild(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.hosts[0].slow, r.hosts[1].slow = true, true
	r.lie = func(a *api.Aggregate) {
		a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_BLOCKED}, Hosts: fleet.EncodeHosts(roaring.BitmapOf(1, 2))})
		a.Troubles = map[uint32]string{1: "address already in use"}
	}
	r.land("next")
	r.runFor(20 * time.Second)
	for _, said := range []string{r.waitingFor(), r.whereIs("next").Explanation} {
		if !strings.Contains(said, "h1, h2") || !strings.Contains(said, "address already in use") {
			t.Errorf("it says only: %s", said)
		}
	}
}

func TestManyCanariesWithLargeSettingsStillHaveAGoalThatAHostCanRead(t *testing.T) {
	r := newCanaryRig(t, 24, 1)
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Env = map[string]string{}
	for i := range 4 {
		spec.Run.Env[fmt.Sprint("LARGE_", i)] = strings.Repeat("v", 50<<10)
	}
	r.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.runUntil("the new settings", func() bool { return len(r.Svc().Stable().Run.Env) > 0 })
	r.land("a")
	r.untilShipped("a")
	if size := proto.Size(r.Svc().Goal); size > fleet.MaxRelayToHostBytes {
		t.Errorf("with %d groups the goal has %d bytes", len(r.Svc().CanaryGroups), size)
	}
}

func TestAFailureOnTopOfCommitsThatDoNotBuildIsPutDownToTheWholeRange(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("mends")
	r.Merge("breaks", "between", "mends")
	r.Built("mends")
	r.Broke("breaks", "between")
	r.runFor(time.Minute)
	for _, said := range []string{r.waitingFor(), r.whereIs("mends").Explanation} {
		if !strings.Contains(said, "any of the 3 commits from breaks to it") {
			t.Errorf("it says only: %s", said)
		}
	}
}

// inTrialFor returns the suspect's run if a round of a trial is open, and for how long it has been.
func (r *rig) inTrialFor() (*api.CanaryRun, time.Duration) {
	for _, run := range r.Svc().CurrentCanaryRuns() {
		if run.Trial != "" && !run.Control && run.Opened != nil {
			return run, r.Time - fleet.Millis(run.Opened.FleetMs)
		}
	}
	return nil, 0
}

// failOnce has a commit fail its first run by accident, and so become a suspect.
func (r *rig) failOnce(id string) {
	r.crashes = is(id)
	r.land(id)
	r.runUntil("a first failure", func() bool { return len(r.runsOf(id)) > 0 })
	r.crashes = is()
}

// The suspect's hosts have had errors in the round's first 4 s. The parent starts after 5 s, and a finding takes effect only after that.
func TestAComparisonInATrialLooksOnlyAtTheTimeSinceTheParentWasHealthy(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.compareCanaries(highFor("nothing"))
	r.failOnce("sound")
	r.delayControls()
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if run, open := r.inTrialFor(); q.Rollout == run.GetId() && len(q.Old.Hosts) > 0 && open-q.Window < 4*time.Second {
			return rollout.Finding{Result: rollout.Bad}
		} else if len(q.Old.Hosts) == 0 {
			return rollout.Finding{Result: rollout.Missing}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	r.runUntil("the commit's fate", func() bool { return r.Culprits() != nil || r.Svc().CommitByID("sound").Shipped != nil })
	r.wantNobodyBlamed()
}

// The comparison has no data for less than 3 s, as a rate over few samples has none. The leader changes late in each round.
func TestACulpritDoesNotPassItsTrialOnAComparisonOfLessThanABake(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.compareCanaries(highFor("bad"))
	usual := r.compare
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Window < 3*time.Second {
			return rollout.Finding{Result: rollout.Missing}
		}
		return usual(q)
	}
	r.afterStep = func() {
		if run, open := r.inTrialFor(); run != nil && open == 3500*time.Millisecond {
			r.elect()
		}
	}
	r.land("bad")
	r.settle("bad")
}
