package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The kinds of commit in a pattern. Each letter describes the tree at that commit, whatever came before it.
const (
	sound      = 's'
	flaky      = 'f' // is sound, but its first build fails
	crashing   = 'c'
	unbuilding = 'u'
)

// patterns returns every string of n of the letters.
func patterns(letters string, n int) []string {
	if n == 0 {
		return []string{""}
	}
	var all []string
	for _, start := range patterns(letters, n-1) {
		for _, letter := range letters {
			all = append(all, start+string(letter))
		}
	}
	return all
}

// A branch plays a pattern on a rig, with two builders. Its commits are called c1, c2 and so on.
type branch struct {
	*rig
	pattern string
	builds  map[string]int
}

func newBranch(t *testing.T, pattern string) *branch {
	b := &branch{rig: newRig(t, 3, nil), pattern: pattern, builds: map[string]int{}}
	var bad []string
	for i, kind := range pattern {
		if kind == crashing {
			bad = append(bad, fmt.Sprint("c", i+1))
		}
	}
	b.crashes = is(bad...)
	b.mergeAndBuild("c0")
	b.runUntil("c0 live", func() bool { return b.Svc().Stable() != nil })
	return b
}

func (b *branch) isSound(commit int) bool {
	return commit == 0 || b.pattern[commit-1] == sound || b.pattern[commit-1] == flaky
}

// buildAll lets the builders work until the leader has nothing more for them.
func (b *branch) buildAll() {
	for busy := true; busy; {
		busy = false
		for _, builder := range []string{"b1", "b2"} {
			c := b.leader.Claim(b.Stamp(), builder).GetCommit()
			if c == nil {
				continue
			}
			busy = true
			b.builds[c.Id]++
			if kind := b.pattern[c.Seq-2]; kind == unbuilding || kind == flaky && b.builds[c.Id] == 1 {
				b.FailedOn(builder, c.Id)
			} else {
				b.Built(c.Id)
			}
			b.checkBlame()
		}
	}
}

func (b *branch) checkBlame() {
	for i, c := range b.Svc().Commits {
		if c.CulpritBecause != "" && b.isSound(i) {
			b.T.Fatalf("%s: the sound commit %s is named: %s", b.pattern, c.Id, c.CulpritBecause)
		}
	}
}

// runTrain runs until the train has nothing left to try.
func (b *branch) runTrain() {
	b.step()
	b.runUntil("the train at rest", func() bool {
		b.buildAll()
		b.checkBlame()
		return b.Svc().Running() == nil &&
			(len(b.Svc().Queue()) == 0 || strings.HasPrefix(b.waitingFor(), "a commit that fixes"))
	})
}

// Every pattern of four commits, divided into pushes in every way, and of five in two ways. The outcome is checked after
// each push, which covers the shorter patterns.
func TestTheNewestSoundCommitShipsWhateverThePattern(t *testing.T) {
	for _, pushes := range append(patterns("+|", 3), "++++", "|+++") {
		t.Run(pushes, func(t *testing.T) {
			t.Parallel()
			for _, pattern := range patterns("sfcu", len(pushes)+1) {
				playPattern(t, pattern, pushes+"|")
			}
		})
	}
}

func TestTheNewestSoundCommitShipsFromALongPush(t *testing.T) {
	t.Parallel()
	for _, pattern := range patterns("sc", 9) {
		playPattern(t, pattern, "++++++++|")
	}
}

// playPattern merges the pattern's commits. A "|" in pushes ends a push after the commit at that position.
func playPattern(t *testing.T, pattern, pushes string) {
	b, newestSound := newBranch(t, pattern), 0
	for i := 1; i <= len(pattern); i++ {
		b.Merge(fmt.Sprint("c", i))
		if b.isSound(i) {
			newestSound = i
		}
		if pushes[i-1] != '|' {
			continue
		}
		b.buildAll()
		b.runTrain()
		if live := b.Svc().Stable().Commit; live != fmt.Sprint("c", newestSound) {
			t.Fatalf("%s pushed as %s: after c%d, %s is live, want c%d", pattern, pushes, i, live, newestSound)
		}
		if culprit := fmt.Sprint("c", newestSound+1); newestSound < i && !slices.Contains(b.Culprits(), culprit) {
			t.Fatalf("%s pushed as %s: %v are named, and not %s", pattern, pushes, b.Culprits(), culprit)
		}
	}
	tried := map[uint64]bool{}
	for _, r := range b.Svc().Rollouts {
		if tried[r.ToSeq] {
			t.Fatalf("%s pushed as %s: %s was rolled out twice", pattern, pushes, r.Release.Commit)
		}
		tried[r.ToSeq] = true
	}
}

func TestBadCommitsThatKeepComingDoNotHoldUpASoundOne(t *testing.T) {
	b := newBranch(t, "ccsc"+strings.Repeat("c", 200))
	b.mergeAndBuild("c1")
	b.runTrain()
	b.mergeAndBuild("c2", "c3", "c4")
	for next := 5; b.Svc().Stable().Commit != "c3"; next += 5 {
		if next > 100 {
			t.Fatalf("c3 has not shipped in %d rollouts", len(b.Svc().Rollouts))
		}
		b.runUntil("a departure", func() bool { return b.Svc().Running() != nil })
		b.mergeAndBuild(commits(next, next+4)...)
		b.ending(b.Svc().Running())
	}
}

func TestABuildThatOnlyRunsOutOfTimeDoesNotHoldUpTheOneBefore(t *testing.T) {
	r := newRig(t, 3, &api.Policy{DeadlineMs: 60_000})
	hanging := []string{"c1", "c2"}
	r.lie = func(aggregate *api.Aggregate) {
		if slices.Contains(hanging, r.Svc().GoalView().GetCandidate().GetCommit()) {
			aggregate.Facts = nil
		}
	}
	for _, h := range r.hosts {
		h.mute = true
	}
	r.mergeAndBuild("c1", "c2")
	r.runUntil("both out of time", func() bool { return len(r.Svc().Rollouts) == 3 })

	hanging = []string{"c2"}
	for _, h := range r.hosts {
		h.mute = false
	}
	if r.runFor(3 * time.Minute); r.stageOf("c1") != "live" || r.Culprits() != nil {
		t.Fatalf("c1 is %s, and %v are named", r.stageOf("c1"), r.Culprits())
	}
	hanging = nil
	r.runUntil("c2 live", func() bool { return r.stageOf("c2") == "live" })
}

// No host shows that it can still start the stable build, so c1 gets no verdict however often it is tried.
func TestABuildThatKeepsRunningOutOfTimeDoesNotHoldUpItsFix(t *testing.T) {
	for _, bad := range [][]string{{"c1"}, {"c1", "c2"}} {
		r := newRig(t, 3, &api.Policy{DeadlineMs: 60_000})
		r.mergeAndBuild("c0")
		r.runUntil("c0 live", func() bool { return r.Svc().Stable() != nil })
		r.crashes = is(bad...)
		r.lie = func(a *api.Aggregate) {
			a.Facts = slices.DeleteFunc(a.Facts, func(set *api.FactSet) bool { return set.Fact.Kind == api.Fact_KIND_FALLBACK_STARTS })
		}
		r.mergeAndBuild(bad...)
		r.runUntil("a third try", func() bool { return len(r.Svc().Rollouts) == 4 })
		if cause := r.Svc().Rollouts[2].Ending.Cause; cause != api.Cause_CAUSE_DEADLINE {
			t.Fatalf("with %v bad, the second try ended with %v", bad, cause)
		}

		r.mergeAndBuild("fix")
		r.runUntil("the fix", func() bool { return r.stageOf("fix") == "live" })
		if retries := len(r.Svc().Rollouts) - 5; retries > 1 {
			t.Errorf("with %v bad, the fix waited for %d more tries, want at most one", bad, retries)
		}
	}
}

func TestABuildThatStallsDoesNotHoldUpTheOneBefore(t *testing.T) {
	r := newRig(t, 3, nil)
	r.mergeAndBuild("c1", "c2")
	r.runUntil("the wave", func() bool { return len(r.goal.GetAssignments()) > 0 })
	stalled := r.Svc().Running()
	r.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: stalled.Id, Cause: api.Cause_CAUSE_STALLED}}})
	r.runUntil("a departure", func() bool { return r.Svc().Running() != nil })
	if next := r.Svc().Running().Release.Commit; next != "c1" {
		t.Errorf("after %s stalled, the train took %s", stalled.Release.Commit, next)
	}
}

func TestANewCommitDoesNotWaitForTheRetryOfOneThatStalled(t *testing.T) {
	r := newRig(t, 3, nil)
	for _, id := range []string{"c1", "c2", "c3"} {
		r.mergeAndBuild(id)
		r.runUntil("a wave", func() bool { return len(r.Svc().Running().GetWaves()) > 0 })
		running := r.Svc().Running()
		if running.Release.Commit != id {
			t.Fatalf("%s is new, and the train waited to take %s", id, running.Release.Commit)
		}
		r.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: running.Id, Cause: api.Cause_CAUSE_STALLED}}})
	}
}

// Health checks may not see what an operator saw, so bisecting must not try a commit that may lack the operator's fix.
func TestTheSearchAfterAnOperatorsRollbackStartsAtTheThaw(t *testing.T) {
	b := newBranch(t, "sscsc")
	b.mergeAndBuild("c1")
	b.runTrain()
	b.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	b.runUntil("the freeze", func() bool { return b.Svc().FrozenBecause != "" })
	b.mergeAndBuild("c2", "c3")
	b.Must(&api.Command{Kind: &api.Command_Thaw{}})
	if b.runFor(time.Minute); b.Svc().Stable().Commit != "c0" {
		t.Fatalf("%s went live, and the fix may be in c3", b.Svc().Stable().Commit)
	}
	b.mergeAndBuild("c4", "c5")
	if b.runFor(time.Minute); b.Svc().Stable().Commit != "c4" {
		t.Fatalf("%s is live, want c4", b.Svc().Stable().Commit)
	}
}

func TestTheTrainStaysWhileSuccessIsOutOfReach(t *testing.T) {
	r := newRig(t, 400, nil)
	for _, h := range r.hosts[:3] {
		h.dead = true
	}
	r.mergeAndBuild("c1")
	if r.runFor(10 * time.Second); r.Svc().Latest() != nil {
		t.Fatal("the train left with 3 of 400 hosts dead")
	}
	for _, h := range r.hosts[:3] {
		if !strings.Contains(r.waitingFor(), h.Name) {
			t.Errorf("%s is not named in %q", h.Name, r.waitingFor())
		}
	}
	r.hosts[0].dead = false
	if r.step(); r.Svc().Running() == nil {
		t.Fatalf("a success can do without 2 of 400, and the train is waiting for %s", r.waitingFor())
	}
	wantSuccess(t, r.ending(r.Svc().Running()))
}

func TestAFailedBuildIsTriedOnAnotherBuilder(t *testing.T) {
	r := newRig(t, 3, nil)
	r.runFor(2 * time.Second)
	claim := func(builder string) string { c := r.leader.Claim(r.Stamp(), builder).GetCommit(); return c.GetId() }
	r.Merge("c1", "c2")
	claim("faulty")
	claim("busy")
	r.FailedOn("faulty", "c2")
	for range 60 {
		r.leader.ExtendClaim(r.Stamp(), "busy", service, "c1")
		if r.runFor(time.Second); claim("faulty") != "" {
			t.Fatal("the builder on which it failed got it again, though another is at work")
		}
	}
	r.Built("c1")
	r.runFor(time.Second)
	if got := claim("busy"); got != "c2" {
		t.Fatalf("the other builder got %q", got)
	}
	if r.runFor(5 * time.Second); claim("faulty") != "c2" {
		t.Error("the only builder left did not get it")
	}
}
