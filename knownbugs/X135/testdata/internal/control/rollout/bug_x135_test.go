package rollout_test

import "testing"

// The outage comes back whenever the fix is tried, and is over whenever the stable release is.
func TestBugX135AnOutageThatFailsAFixTwiceHasItsCulpritReverted(t *testing.T) {
	r := newRevertingRig(t)
	r.crashes = func(h *host, build string) bool {
		return is("bad")(h, build) || is("fix")(h, build) && len(r.runsOf("fix")) < 2
	}
	r.land("bad", "fix")
	r.runUntil("the fix shipping", func() bool {
		if r.mayRevert("bad") {
			t.Fatal("the culprit may be reverted, although its fix is on the branch")
		}
		return r.Svc().CommitByID("fix").Shipped != nil
	})
}
