package state_test

import "testing"

// The branch is busy, git knows of nothing that links the fix to the culprit, and a second bad commit lies between the two.
func TestBugT5AFixInAnotherFileThatFollowsASecondBadCommitIsMissed(t *testing.T) {
	if reverted := revertsOf(t, 0, "bad next bad2 fix a b c d e f g h i j"); len(reverted) != 1 {
		t.Errorf("%v were reverted, although only the second bad commit had to be", reverted)
	}
}

// The search finds two commits that fail without the culprit, and does not look for a third.
func TestBugT5AFixThatFollowsACommitThatNeedsTheCulpritAndTwoMoreBadOnesIsMissed(t *testing.T) {
	if reverted := revertsOf(t, 0, "bad needs bad2 bad3 fix", "fix"); len(reverted) != 2 {
		t.Errorf("%v were reverted, although only the two later bad commits had to be", reverted)
	}
}
