package state_test

import (
	"testing"
	"time"
)

// The fix is the first of three commits that follow the conviction, and git knows of nothing that links it to the culprit.
func TestBugT5AFixInAnotherFileThatIsMergedAfterTheConvictionIsMissed(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad")
	l.Broke("bad")
	l.Time += time.Second
	l.Merge("fix", "a", "b")
	if pending(l, "bad") && !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil) {
		t.Error("the culprit may be reverted, although its fix is on the branch and has not been tried")
	}
}
