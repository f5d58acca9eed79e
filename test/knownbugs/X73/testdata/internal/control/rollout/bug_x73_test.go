package rollout_test

import (
	"testing"
	"time"
)

// The commit is the first to use a database, which is down for longer than source.revert_after.
func TestBugX73ALongOutageThatOnlyOneCommitFeelsGetsItReverted(t *testing.T) {
	w := newWorld(t)
	outage := w.until(12 * time.Minute)
	w.failsWhen(func(t tree) bool { return outage() && t.has("sound") })
	w.merge("sound")
	if w.runFor(13 * time.Minute); w.reverted != nil {
		t.Error("the commit was reverted, because of an outage")
	}
}
