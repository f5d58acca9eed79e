package rollout_test

import "testing"

// The hosts run version 0.1.0, and so report the parent's start 5 s before its program runs. By then the suspect has failed for the last time.
func TestBugX9AnOldHostHidesThatTheParentWasStillBeingPrepared(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.releaseAll()
	r.crashes = is("sound")
	r.prepareControlsSlowly()
	r.land("sound")
	r.runUntil("a third round", func() bool { return len(r.runsOf("sound")) == 4 })
	if run := r.runsOf("sound")[3]; run.Outlasted && run.Opened.FleetMs < r.Svc().CanaryRuns[len(r.Svc().CanaryRuns)-1].Opened.FleetMs+5000 {
		t.Error("the round has counted")
	}
}
