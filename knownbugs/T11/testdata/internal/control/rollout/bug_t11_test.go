package rollout_test

import (
	"slices"
	"testing"
	"time"
)

func TestBugT11ALongOutageBarsASoundBuildIfOneWaveFillsTheDeadline(t *testing.T) {
	r := newTrafficRig(t, 100)
	r.Svc().Spec.Policy.DeadlineMs = 60_000
	// The hosts all switch at once, so none stands for the control. Their pasts are still mostly from before the outage.
	r.serveTraffic(func(h *host) bool { return h.serving.GetCommit() == "sound" })
	r.mergeAndBuild("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}

func TestBugT11ABuildThatHarmsItsControlIsNeverBarredIfTheWavesFillTheDeadline(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	r.Svc().Spec.Policy.DeadlineMs = 70_000
	overloadsTheDatabase := func(h *host) bool { return h.serving.GetCommit() == "bad" }
	r.serveTraffic(func(*host) bool { return slices.ContainsFunc(r.hosts, overloadsTheDatabase) })
	r.mergeAndBuild("bad")
	if r.runFor(30 * time.Minute); len(r.Svc().Bars) == 0 {
		t.Errorf("it has had %d rollouts, and is not barred", len(r.Svc().Rollouts)-1)
	}
}
