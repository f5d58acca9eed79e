package state_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// revertsOf merges some commits at once, and plays the builders until they have nothing left to do. It returns the commits that they
// have reverted. A commit whose name begins with "bad" breaks the build, and "fix" mends "bad". Neither "fix" nor "needs" builds without "bad".
// With any seed but zero there are five builders, and the seed says which of them finishes next.
func revertsOf(t *testing.T, seed uint64, branch string, possibleFixes ...string) (reverted []string) {
	l, ids, random := reverting(t, 10), strings.Fields(branch), rand.New(rand.NewPCG(seed, 1))
	l.Merge(ids...)
	builds := func(e *state.Entry) bool {
		has := func(id string) bool {
			c := l.Svc().CommitByID(id)
			undone := c.GetRevertedBy() != "" && l.Svc().CommitByID(c.RevertedBy).Seq <= e.Seq
			return c != nil && c.Seq <= e.Seq && !undone && !slices.Contains(e.Without, id)
		}
		return has("bad") == has("fix") && !has("bad2") && !has("bad3") && (has("bad") || !has("needs"))
	}
	for range 1000 {
		l.Time += 10 * time.Millisecond
		svc := l.Svc()
		i := slices.IndexFunc(svc.Commits, func(c *api.Commit) bool { return svc.RevertPending(c) && !svc.MayBeFixed(l.Time, c, nil) })
		work := slices.DeleteFunc(slices.Clone(svc.Agenda()), func(e *state.Entry) bool { return e.Status != state.Unbuilt && !e.Suspect })
		if seed > 0 && len(work) > 0 {
			work = work[random.IntN(min(len(work), 5)):]
		}
		switch {
		case svc.SearchOn() != nil:
			l.Must(svc.SearchOn())
		case i >= 0 && svc.Commits[i].Id == "bad" && !slices.Equal(svc.Commits[i].PossibleFixes, possibleFixes):
			l.Must(&api.Command{Kind: &api.Command_FinishRevert{FinishRevert: &api.FinishRevertRequest{Culprit: "bad", PossibleFixes: possibleFixes}}})
		case i >= 0:
			reverted = append(reverted, svc.Commits[i].Id)
			observe(l, &api.Commit{Id: "revert-" + svc.Commits[i].Id, Reverts: []string{svc.Commits[i].Id}})
		case len(work) == 0:
			if head := svc.Line().Head(); !svc.Shippable(head.Commit) {
				t.Errorf("after the reverts of %v, the newest commit is %v", reverted, head.Commit)
			}
			return reverted
		case builds(work[0]):
			e := work[0]
			l.Finish("builder-a", &api.FinishCommitRequest{Commit: e.Id, Build: l.Publish(e.Id + strings.Join(e.Without, "-")), BuiltFrom: "ref"})
		default:
			l.FailedOn("builder-a", work[0].Id)
		}
	}
	t.Fatalf("on %q, with seed %d, the builders' work does not end", branch, seed)
	return nil
}

func TestASecondBadCommitDoesNotGetAFixedCulpritReverted(t *testing.T) {
	const busy = " a b c d e f g h i j"
	for _, c := range []struct{ branch, possibleFixes, want string }{
		{"bad bad2 fix", "", "bad2"},
		{"bad a bad2 b fix c d", "", "bad2"},
		{"bad next fix bad2" + busy, "fix", "bad2"},
		{"bad next bad2 fix" + busy, "fix", "bad2"},
		{"bad next bad2 fix" + busy, "next fix j", "bad2"},
		{"bad bad2 needs fix", "", "bad2"},
		{"bad bad2 needs fix" + busy, "fix", "bad2"},
		{"bad needs bad2 fix", "", "bad2"},
		{"bad needs next bad2 other fix" + busy, "fix", "bad2"},
		{"bad needs bad2 a", "", "bad needs bad2"},
		{"bad bad2 a", "", "bad bad2"},
		{"bad next bad2" + busy, "c", "bad bad2"},
		{"bad next" + busy, "c", "bad"},
	} {
		for seed := range uint64(20) {
			if got := revertsOf(t, seed, c.branch, strings.Fields(c.possibleFixes)...); strings.Join(got, " ") != c.want {
				t.Errorf("of %q, with the possible fixes %q and seed %d, %v were reverted", c.branch, c.possibleFixes, seed, got)
			}
		}
	}
}

func TestTwoMoreBadCommitsDoNotGetAFixedCulpritReverted(t *testing.T) {
	for _, branch := range []string{"bad bad2 bad3 fix", "bad bad2 a bad3 needs fix b"} {
		for seed := range uint64(20) {
			if got := revertsOf(t, seed, branch); !slices.Equal(slices.Sorted(slices.Values(got)), []string{"bad2", "bad3"}) {
				t.Errorf("of %q, with seed %d, %v were reverted", branch, seed, got)
			}
		}
	}
}

// convictedOnABusyBranch returns a log in which "bad" could be reverted, and several commits have come since its conviction.
func convictedOnABusyBranch(t *testing.T) (l *statetest.Log, reportLate func(id string), mustWait func() bool) {
	l = reverting(t, 10)
	l.Merge("bad")
	l.Broke("bad")
	l.Time += time.Second
	l.Merge("late", "a", "b")
	reportLate = func(id string) {
		l.Must(&api.Command{Kind: &api.Command_FinishRevert{FinishRevert: &api.FinishRevertRequest{Culprit: "bad", LateFixes: []string{id}}}})
	}
	mustWait = func() bool { return l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil) }
	if !pending(l, "bad") || mustWait() {
		t.Fatal("the revert is not due")
	}
	return l, reportLate, mustWait
}

func TestARevertWaitsForAPossibleFixThatWasMergedAfterTheConviction(t *testing.T) {
	l, reportLate, mustWait := convictedOnABusyBranch(t)
	if reportLate("unseen"); len(l.Svc().CommitByID("bad").LateFixes) > 0 {
		t.Error("the builder would be told that a commit is known, which has yet to be seen on the branch")
	}
	reportLate("late")
	if l.FailedOn("builder-a", "b"); !mustWait() || l.Svc().Agenda()[0].Id != "late" {
		t.Fatalf("the revert waits: %v; the most urgent commit is %s", mustWait(), l.Svc().Agenda()[0].Id)
	}
	if l.Built("late"); pending(l, "bad") {
		t.Error("the culprit is to be reverted, although its fix has been built")
	}
}

func TestARevertWaitsForALatePossibleFixOnlyUntilItHasFailed(t *testing.T) {
	l, reportLate, mustWait := convictedOnABusyBranch(t)
	reportLate("late")
	if l.FailedOn("builder-a", "late"); mustWait() {
		t.Error("the revert still waits")
	}
}

// A build command that fetches what was built elsewhere fails for every commit that leaves another out.
func TestARevertDoesNotWaitForASearchInWhichNothingBuildsWithoutTheCulprit(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("good", "bad", "one", "two")
	l.Built("good")
	l.Broke("bad")
	l.FailedOn("builder-a", "two")
	l.FailedOn("builder-a", "one")
	for _, id := range []string{"two", "one"} { // These are without the culprit.
		l.FailedOn("builder-a", id)
	}
	for _, builder := range []string{"builder-b", "builder-a"} {
		if !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil) {
			t.Fatal("the revert did not wait for the second suspect's trial")
		}
		l.Finish(builder, &api.FinishCommitRequest{Commit: "one", Failure: "not found", ControlFailure: "not found"})
	}
	if l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil) {
		t.Error("the revert still waits for a trial that can convict nobody")
	}
}
