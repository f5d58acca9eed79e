package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugT11AnOutageInEachOfTwoLastWavesBarsASoundBuild(t *testing.T) {
	r := newTrafficRig(t, 25, 100)
	isSound := func(release *api.Release) bool { return release.Commit == "sound" }
	r.serveTraffic(func(*host) bool { return len(r.Svc().Rollouts) <= 3 && r.allHave(isSound) })
	r.mergeAndBuild("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("two outages have brought %v", r.Svc().Bars)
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
