package state_test

import (
	"slices"
	"testing"
)

// The branch is quiet, so its newest commit is a possible fix. The true one does not build without the culprit, and is taken for a third.
func TestBugT5AFixInAnotherFileBetweenTwoMoreBadCommitsIsMissed(t *testing.T) {
	if reverted := revertsOf(t, 0, "bad bad2 fix bad3 other"); slices.Contains(reverted, "bad") {
		t.Errorf("%v were reverted, although only the two later bad commits had to be", reverted)
	}
}
