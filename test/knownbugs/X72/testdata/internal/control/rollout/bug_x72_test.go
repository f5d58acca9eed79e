package rollout_test

import (
	"testing"
	"time"
)

// The parent has two faults. One shows only after many bakes, and hides a crash at the start. The next commit mends the first.
func TestBugX72ACommitThatUncoversAnOlderFaultIsReverted(t *testing.T) {
	w := newWorld(t)
	w.failsWhen(func(t tree) bool { return t.has("mends-one") })
	w.merge("two-faults mends-one")
	if w.runFor(15 * time.Minute); w.reverted != nil {
		t.Error("the commit was reverted, although it brought in no fault")
	}
}
