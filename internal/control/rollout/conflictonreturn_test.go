package rollout_test

import (
	"slices"
	"testing"
	"time"
)

func TestAFreedCommitThatConflictsWithAHeldOneLetsOthersReturn(t *testing.T) {
	w := newWorld(t)
	w.needs = map[string]string{"more": "bad"}
	w.merge("a bad more b")
	w.watch = func() { // Any tree that has "more" needs what that does.
		if w.needs["b"] = ""; !slices.Contains(w.Entry("b").Lacks, "more") {
			w.needs["b"] = "bad"
		}
	}
	w.hold("a")
	w.hold("more")
	w.wantLive("b", time.Minute)
	w.free("more")
	w.free("a")
	w.wantLive("a b", 5*time.Minute)
}
