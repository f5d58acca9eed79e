package state_test

import (
	"testing"
	"time"
)

// The fix is on the branch before the conviction, but a second bad commit has come before it, so nothing that has the fix can be built.
func TestBugT5AFixThatFollowsASecondBadCommitIsMissed(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "also-bad", "fix")
	l.Time += time.Second
	l.Broke("bad")
	l.FailedOn("builder-a", "also-bad")
	l.FailedOn("builder-a", "fix")
	if pending(l, "bad") && !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil) {
		t.Error("the culprit is reverted, and its fix was never tried without the second bad commit")
	}
}
