package branch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A story merges a step's commits, one a second. A commit's ID is its position.
type story struct {
	Branch
	toMerge []*Plan
}

func newStory(t *testing.T, commits string) *story {
	s, err := scenario.Parse([]byte(`
fleet: {regions: [{name: a, racks: 1, hosts_per_rack: 1}], host_mbit: 1, rack_uplink_mbit: 1, controllers: [a], stores: [a], store_mbit: 1}
services: [{name: s, size_mb: 1}]
steps: [{commits: {service: s, content: {kind: relink}, ` + commits + `}}]`))
	if err != nil {
		t.Fatal(err)
	}
	payload := program.NewPayload(1000, 1)
	return &story{toMerge: Plans(s, 1, payload, func(c scenario.Content) program.Payload {
		payload = payload.Next(c)
		return payload
	})}
}

func (s *story) mergeUpTo(position int) {
	for ; len(s.toMerge) > 0 && s.toMerge[0].Position <= position; s.toMerge = s.toMerge[1:] {
		p := s.toMerge[0]
		s.Merged(fmt.Sprint(p.Position), time.Duration(p.Position)*time.Second, s.Compose(p), p)
	}
}

func (s *story) revert(t *testing.T, culprit string) *Commit {
	tree, clean := s.Without(s.Head(), s.ToRevert(culprit))
	if !clean {
		t.Fatalf("commit %s cannot be reverted with %v", culprit, s.ToRevert(culprit))
	}
	return s.Pushed("revert of "+culprit, 0, tree)
}

func TestAFaultStaysInTheSourceUntilItIsFixed(t *testing.T) {
	s := newStory(t, "count: 12, fixed_after: 3, bad: {2: {kind: build_fails}, 4: {kind: crash_on_start}, 9: {kind: never_ready}}")
	s.mergeUpTo(12)
	var got []string
	for _, c := range s.Commits {
		if !c.Sound {
			got = append(got, c.Commit+c.Recipe.Behaviour.Kind[:1])
		}
	}
	if want := []string{"2b", "3b", "4b", "5c", "6c", "9n", "10n", "11n"}; !slices.Equal(got, want) {
		t.Errorf("the unsound commits are %v, want %v", got, want)
	}
}

func TestCommitsOnTopOfAFaultAreTimedFromTheirOwnMerge(t *testing.T) {
	s := newStory(t, "count: 4, fixed_after: 2, bad: {2: {kind: crash_on_start}}")
	s.mergeUpTo(4)
	successes := []Success{{Commit: "1", At: 2 * time.Second}, {Commit: "4", At: 100 * time.Second}}
	if worst := s.Figures(1, successes, func(string) *api.Commit { return nil }).MergeToHealthy.Max; *worst != 97 {
		t.Errorf("the slowest commit took %g s, want the 97 s of commit 3", *worst)
	}
	if got := s.Unshipped(1, successes[:1]); !slices.Equal(got, []int{2, 3, 4}) {
		t.Errorf("before the second success %v are unshipped", got)
	}
}

func TestARevertedCommitCountsUntilItHasLandedAgain(t *testing.T) {
	s := newStory(t, "count: 8, fixed_after: 5, bad: {2: {kind: crash_on_start, conflicts: 1}}")
	s.mergeUpTo(4)
	if _, clean := s.Without(s.Head(), []string{"2"}); clean {
		t.Error("the culprit can be reverted alone, although commit 3 conflicts with it")
	}
	revert := s.revert(t, "2")
	if !revert.Sound || !slices.Equal(revert.Removes, []string{"2", "3"}) || s.Compose(nil) != nil {
		t.Errorf("the revert is %+v", revert.Merge)
	}
	s.mergeUpTo(8)
	if fix := s.Commit("7"); !fix.Sound || !slices.Equal(fix.Restores, []string{"2", "3"}) || len(s.Head().Tree) != 8 {
		t.Errorf("the fix is %+v, and the last tree has %d changes", fix.Merge, len(s.Head().Tree))
	}
	successes := []Success{{Commit: "6", At: 10 * time.Second}, {Commit: "8", At: 20 * time.Second}}
	figures := s.Figures(1, successes, func(string) *api.Commit { return nil })
	if *figures.Each[2] != 17 || *figures.Each[3] != 6 || !slices.Equal(figures.Reverted, []int{2, 3}) {
		t.Errorf("commit 3 took %g s and commit 4 %g s, and %v were reverted", *figures.Each[2], *figures.Each[3], figures.Reverted)
	}
}

func TestARevertOfTheLastCommitGivesItsParentsProgram(t *testing.T) {
	s := newStory(t, "count: 3, bad: {3: {kind: crash_on_start}}")
	s.mergeUpTo(3)
	if got, want := s.revert(t, "3").Program, s.Commit("2").Program; got != want {
		t.Errorf("the revert builds %s, and the same tree built %s before", got, want)
	}
}

func TestAChangeThatIsRevertedAfterItsFixLandsAgainAtOnce(t *testing.T) {
	s := newStory(t, "count: 3, bad: {2: {kind: crash_on_start}}")
	s.mergeUpTo(3)
	s.revert(t, "2")
	if again := s.Merged("again", 0, s.Compose(nil), nil); !again.Sound || !slices.Equal(again.Restores, []string{"2"}) {
		t.Errorf("the authors pushed %+v", again.Merge)
	}
}

func TestABuildWithoutACommitGivesItNoCredit(t *testing.T) {
	s := newStory(t, "count: 4")
	s.mergeUpTo(4)
	tree, _ := s.Without(s.Commit("3"), []string{"2"})
	c, aside := s.PushedAside("aside", tree)
	if aside.Of != "3" || !slices.Equal(aside.Without, []string{"2"}) || s.Head().Commit != "4" {
		t.Errorf("the commit beside the branch is %+v, and the head is %s", aside, s.Head().Commit)
	}
	// The second names a commit that has the change, but the hosts ran a program that lacks it.
	for _, commit := range []string{"aside", "3"} {
		if got := s.Unshipped(1, []Success{{Commit: commit, At: time.Minute, Program: c.Program}}); !slices.Equal(got, []int{2, 4}) {
			t.Errorf("after a success of %s, %v are unshipped, want 2 and 4", commit, got)
		}
	}
}

func TestAForcePushSquashesSoundCommitsAndDropsBadOnes(t *testing.T) {
	s := newStory(t, "count: 7, fixed_after: 4, bad: {2: {kind: crash_on_start}}")
	s.toMerge[3].Replaces = 2
	s.mergeUpTo(7)
	forced := s.Commit("4")
	if !forced.Sound || !slices.Equal(forced.Drops, []string{"2", "3"}) ||
		!slices.Equal(forced.Removes, []string{"2"}) || !slices.Equal(forced.Restores, []string{"3"}) {
		t.Errorf("the force push is %+v", forced.Merge)
	}
	if fix := s.Commit("6"); !fix.Sound || !slices.Equal(fix.Restores, []string{"2"}) || len(s.Head().Tree) != 7 {
		t.Errorf("the fix is %+v, and the last tree has %d changes", fix.Merge, len(s.Head().Tree))
	}
}

func TestAForcePushThatDropsARevertBringsTheFaultBack(t *testing.T) {
	s := newStory(t, "count: 5, fixed_after: 3, bad: {2: {kind: crash_on_start}}")
	s.mergeUpTo(3)
	s.revert(t, "2")
	s.toMerge[0].Replaces = 1
	s.mergeUpTo(5)
	if forced := s.Commit("4"); forced.Sound || forced.Bad || !slices.Equal(forced.Restores, []string{"2"}) {
		t.Errorf("the force push is %+v", forced.Merge)
	}
	if fix := s.Commit("5"); !fix.Sound || len(fix.Tree) != 5 {
		t.Errorf("the fix is %+v, with %d changes", fix.Merge, len(fix.Tree))
	}
}

func TestAuthorsRevertAFaultButNotItsFix(t *testing.T) {
	s := newStory(t, "count: 4, bad: {2: {kind: crash_on_start}, 4: {kind: never_ready}}")
	s.mergeUpTo(4)
	if tree, _ := s.ComposeRevert("3"); tree != nil {
		t.Error("the fix of commit 2 can be reverted")
	}
	tree, _ := s.ComposeRevert("4")
	if revert := s.RevertedByHand("by hand", 0, tree); !revert.Sound || revert.ByFleetwave || !slices.Equal(revert.Removes, []string{"4"}) {
		t.Errorf("the revert is %+v", revert.Merge)
	}
	if tree, _ := s.ComposeRevert("4"); tree != nil {
		t.Error("commit 4 can be reverted twice")
	}
}

func TestAuthorsDoNotLandTheSameProgramAgainAndAgain(t *testing.T) {
	s := newStory(t, "count: 3")
	s.mergeUpTo(2)
	s.revert(t, "2")
	s.Merged("again", 0, s.Compose(nil), nil)
	s.revert(t, "again")
	if s.Compose(nil) != nil {
		t.Fatal("the authors push a third time what has been reverted twice")
	}
	s.mergeUpTo(3)
	if next := s.Commit("3"); !slices.Equal(next.Restores, []string{"2"}) {
		t.Errorf("the next commit is %+v", next.Merge)
	}
}

func TestAWholePayloadThatLandsAgainIsANewProgram(t *testing.T) {
	s := newStory(t, "count: 3")
	for _, p := range s.toMerge {
		p.Start, p.Edit = new(program.NewPayload(1000, 1)), nil
	}
	s.mergeUpTo(3)
	s.revert(t, "2")
	if again := s.Merged("again", 0, s.Compose(nil), nil); again.Program == s.Commit("2").Program {
		t.Error("a tree with commit 3 builds the very program that commit 2 built without it")
	}
}
