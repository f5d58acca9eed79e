package rollout_test

import (
	"testing"
	"time"
)

// The second commit has the fault of the first, which shows only when every host has it.
func TestBugX74ABadBuildIsComparedWithTheTimeOfABarredOne(t *testing.T) {
	r := newRigWithAPast(t, []float64{25, 100}, is("bad", "on-top"))
	r.land("bad")
	r.runUntil("a bar", func() bool { return len(r.Svc().Bars) > 0 })
	r.land("on-top")
	if r.runFor(2 * time.Minute); r.stageOf("on-top") == "live" {
		t.Error("the build has succeeded, although it is as bad as the barred one")
	}
}
