package rollout_test

import (
	"testing"
	"time"
)

// The parent has two faults. One shows only after many bakes, and hides a crash at the start. The next commit mends the first.
func TestBugX72ACommitThatUncoversAnOlderFaultIsReverted(t *testing.T) {
	r := newRevertingRig(t)
	r.crashes = is("mends-one")
	r.afterStep = func() {
		for _, h := range r.hosts {
			if h.serving.GetCommit() == "two-faults" && r.Time-h.since > 20*canaryBake {
				h.fail(h.serving)
			}
		}
	}
	r.land("two-faults", "mends-one")
	if r.runFor(3 * time.Minute); r.mayRevert("mends-one") {
		t.Error("the commit is to be reverted, although it brought in no fault")
	}
}
