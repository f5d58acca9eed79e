package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func commits(from, to int) []string {
	var ids []string
	for i := from; i <= to; i++ {
		ids = append(ids, fmt.Sprint("c", i))
	}
	return ids
}

func (r *rig) mergeAndBuild(ids ...string) { r.Merge(ids...); r.Built(ids...) }

func (r *rig) stageOf(commit string) string {
	return r.leader.Where(r.Stamp(), r.Svc(), r.Svc().CommitByID(commit)).Stage
}

func TestOneTrainCarriesAllThatWaitAndTheNextIsStaged(t *testing.T) {
	r := newRig(t, 20, threeWaves())
	r.mergeAndBuild(commits(1, 5)...)
	r.runFor(time.Second)
	first := r.Svc().Running()
	r.mergeAndBuild("c6", "c7")
	if stages := []string{r.stageOf("c2"), r.stageOf("c6")}; !slices.Equal(stages, []string{"rolling_out", "built"}) {
		t.Errorf("the stages are %v", stages)
	}
	r.ending(first)
	if !slices.ContainsFunc(r.goal.Stage, func(s *api.Stage) bool {
		return s.Build == statetest.BuildID("c7") && s.Base == statetest.BuildID("c5")
	}) {
		t.Errorf("hosts were told to fetch %v, want c7 against c5 among them", r.goal.Stage)
	}
	r.runUntil("c7 live", func() bool { return r.stageOf("c7") == "live" })
	if len(r.Svc().Rollouts) != 2 {
		t.Errorf("it took %d rollouts", len(r.Svc().Rollouts))
	}
}

// A builder that polls between `git reset --hard` and `git commit --amend` reports two force pushes. The first queues
// the commit again, so its newest record is not the one that shipped.
func TestADroppedCommitIsKnownToHaveShippedAlthoughItWasQueuedAgain(t *testing.T) {
	r := newRig(t, 20, threeWaves())
	r.mergeAndBuild("c1", "c2")
	r.runUntil("c2 live", func() bool { return r.stageOf("c2") == "live" })
	shippedIn := r.Svc().CommitByID("c1").ShippedIn
	for _, tip := range []string{"c1", "amended"} {
		r.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{
			After: r.Svc().Head, Rewritten: true, Commits: []*api.Commit{{Id: tip}},
		}}})
	}
	where := r.leader.Where(r.Stamp(), r.Svc(), r.Svc().CommitByID("c1"))
	if where.Stage != "dropped" || where.Rollout != shippedIn || !strings.Contains(where.Explanation, "it shipped in") {
		t.Errorf("the commit is %s (rollout %q): %s", where.Stage, where.Rollout, where.Explanation)
	}
}

func TestTheCulpritIsFoundWhereverItIs(t *testing.T) {
	for culprit := 1; culprit <= 12; culprit++ {
		r := newRig(t, 20, threeWaves())
		r.land("c0")
		r.untilShipped("c0")
		r.crashes = is(commits(culprit, 12)...)
		r.mergeAndBuild(commits(1, 12)...)
		r.runFor(2 * time.Minute)
		if named := r.Culprits(); !slices.Equal(named, commits(culprit, culprit)) || r.Svc().ShippedSeq != uint64(culprit) {
			t.Fatalf("with c%d bad, %v were named and %d shipped", culprit, named, r.Svc().ShippedSeq)
		}
		if c12 := r.whereIs("c12"); c12.Stage != "failed" || strings.Contains(c12.Explanation, "on top of the culprit") != (culprit < 12) {
			t.Errorf("c12 is %s: %s", c12.Stage, c12.Explanation)
		}
		r.mergeAndBuild("fix")
		r.runFor(20 * time.Second)
		if r.stageOf("c12") != "live" {
			t.Fatalf("20 s after the fix, the service is waiting for %s", r.waitingFor())
		}
	}
}

func TestAFixDoesNotWaitForTheWholeSearch(t *testing.T) {
	r := newRig(t, 20, threeWaves())
	r.crashes = is("c64")
	r.mergeAndBuild(commits(1, 64)...)
	r.runUntil("a failure", func() bool { return r.Svc().Latest().GetEnding() != nil })
	r.mergeAndBuild("fix")
	r.runUntil("the fix", func() bool { return r.stageOf("fix") == "live" })
	if n := len(r.Svc().Rollouts); n != 3 {
		t.Errorf("the fix went out in rollout %d, want 3: the failure, one halving, the fix", n)
	}
}

func TestACommitThatMayBeTheFixIsNotCalledHeld(t *testing.T) {
	r := newRig(t, 3, nil)
	r.mergeAndBuild("c1")
	r.Merge("c2", "c3")
	r.Broke("c2")
	r.leader.Claim(r.Stamp(), "b1")
	if stages := []string{r.stageOf("c2"), r.stageOf("c3")}; !slices.Equal(stages, []string{"failed", "building"}) {
		t.Errorf("the stages are %v", stages)
	}
}

func TestAFrozenTrainWaits(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "holiday"}}})
	r.mergeAndBuild("c1")
	r.runFor(time.Minute)
	if r.Svc().Latest() != nil || r.waitingFor() != "an operator to thaw it (ann: holiday)" {
		t.Fatalf("it is waiting for %q", r.waitingFor())
	}
	r.Must(&api.Command{Kind: &api.Command_Thaw{}})
	r.runUntil("c1 live", func() bool { return r.stageOf("c1") == "live" })
}

func TestBuildersTakeTheNewestCommitFirstAndTakeOverFromADeadBuilder(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Merge("c1", "c2")
	claim := func(builder string) string { c := r.leader.Claim(r.Stamp(), builder).GetCommit(); return c.GetId() }
	extend := func(builder, commit string) bool { return r.leader.ExtendClaim(r.Stamp(), builder, service, commit) }
	if got := []string{claim("a"), claim("b"), claim("c")}; !slices.Equal(got, []string{"c2", "c1", ""}) {
		t.Fatalf("the claims are %v", got)
	}
	r.runFor(3 * time.Second)
	extend("b", "c1")
	r.runFor(1500 * time.Millisecond)
	if got := claim("c"); got != "c2" || extend("a", "c2") {
		t.Fatalf("c took %q from the silent builder", got)
	}

	// A new head that finds no free builder preempts the builder that is working on an older commit.
	r.Merge("c3")
	r.runFor(2 * time.Second)
	if head, backlog, next := extend("c", "c2"), extend("b", "c1"), claim("b"); !head || backlog || next != "c3" {
		t.Errorf("the former head goes on: %v; the backlog goes on: %v; its builder gets %q", head, backlog, next)
	}
}

func TestATrainWhoseBuildIsLostMakesWay(t *testing.T) {
	r := newRig(t, 3, nil)
	for _, h := range r.hosts {
		h.slow = true
	}
	r.mergeAndBuild("c1")
	r.runFor(time.Second)
	first := r.Svc().Running()
	r.mergeAndBuild("c2")
	if r.runFor(time.Minute); r.Svc().Running() != first {
		t.Fatal("a train that was only slow made way")
	}
	r.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: first.Release.Build}}})
	if r.runFor(5 * time.Second); r.Svc().Running() != first {
		t.Fatal("stores that had just restarted were given no time to find their builds")
	}
	r.runFor(10 * time.Second)
	if first.Ending.GetCause() != api.Cause_CAUSE_OVERTAKEN || r.Svc().Running().GetToSeq() != 2 {
		t.Fatalf("the service is waiting for %s", r.waitingFor())
	}
}

func TestABuildThatCameLateGivesTheNextALongerHeadStart(t *testing.T) {
	r := newRig(t, 20, threeWaves())
	fetching := func(slow bool) {
		for _, h := range r.hosts {
			h.slow = slow
		}
	}
	r.mergeAndBuild("c1")
	r.runFor(time.Second)
	first := r.Svc().Running()
	r.mergeAndBuild("c2")
	r.runUntil("c2 staged", func() bool { return r.Svc().Next != nil })
	stagedAt := r.Time
	fetching(true)
	r.ending(first)
	r.runFor(time.Second)
	fetching(false)
	second, took := r.Svc().Running(), r.Time-stagedAt

	r.mergeAndBuild("c3")
	r.runUntil("c3 staged", func() bool { return r.Svc().Next != nil })
	stagedAt = r.Time
	if r.ending(second); r.Time-stagedAt < took {
		t.Errorf("c2 took %v to arrive, and c3 was given %v", took, r.Time-stagedAt)
	}
}

// storing leaves a train waiting at its departure: c2 is ready, and c3 is staged but its builder is still uploading it.
func storing(t *testing.T) (r *rig, keepClaim func(time.Duration)) {
	r = newRig(t, 20, threeWaves())
	r.mergeAndBuild("c1")
	r.runFor(2 * time.Second)
	first := r.Svc().Running()
	r.mergeAndBuild("c2")
	r.Merge("c3")
	r.leader.Claim(r.Stamp(), "b")
	r.Must(&api.Command{Kind: &api.Command_RegisterBuild{
		RegisterBuild: &api.RegisterBuildRequest{Build: statetest.BuildID("c3"), Commit: "c3", Attempt: 1},
	}})
	keepClaim = func(d time.Duration) {
		for end := r.Time + d; r.Time < end; r.step() {
			r.leader.ExtendClaim(r.Stamp(), "b", service, "c3")
		}
	}
	for first.Ending == nil {
		keepClaim(step)
	}
	keepClaim(time.Second)
	staged := slices.ContainsFunc(r.goal.Stage, func(s *api.Stage) bool { return s.Build == statetest.BuildID("c3") })
	if !staged || r.Svc().Running() != nil {
		t.Fatalf("hosts are told to fetch %v, and the service is waiting for %s", r.goal.Stage, r.waitingFor())
	}
	return r, keepClaim
}

func TestABuildIsStagedWhileItIsStoredAndLeavesOnlyWhenReady(t *testing.T) {
	r, _ := storing(t)
	if r.Do(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 3}}}).Err == nil {
		t.Fatal("the replicated state let a train leave with a build that no store has")
	}
	r.Built("c3")
	if r.runFor(time.Second); r.Svc().Running().GetToSeq() != 3 {
		t.Errorf("the train is %v", r.Svc().Running())
	}
}

func TestATrainDoesNotWaitLongForAStagedBuild(t *testing.T) {
	r, _ := storing(t)
	if r.runFor(4500 * time.Millisecond); r.Svc().Running().GetToSeq() != 2 {
		t.Errorf("its builder is silent, and the service is waiting for %s", r.waitingFor())
	}
	r, keepClaim := storing(t)
	if keepClaim(8 * time.Second); r.Svc().Running().GetToSeq() != 2 {
		t.Errorf("its upload does not end, and the service is waiting for %s", r.waitingFor())
	}
}
