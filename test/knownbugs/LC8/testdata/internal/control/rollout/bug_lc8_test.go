package rollout_test

import (
	"slices"
	"testing"
	"time"
)

func TestBugLC8ABadBuildThatHarmsItsControlIsNeverBarred(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	r.Svc().Spec.Policy.DeadlineMs = 70_000
	overloadsTheDatabase := func(h *host) bool { return h.serving.GetCommit() == "bad" }
	r.serveTraffic(func(*host) bool { return slices.ContainsFunc(r.hosts, overloadsTheDatabase) })
	r.land("bad")
	if r.runFor(20 * time.Minute); len(r.Svc().Bars) == 0 {
		t.Errorf("there have been %d rollouts, and no bar", len(r.Svc().Rollouts))
	}
}
