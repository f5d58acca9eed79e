package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// neverPastTheCanaries ends the test if a host that is no canary runs a tree with a commit.
func (w *world) neverPastTheCanaries(id string) {
	w.watch = func() {
		if w.trees[w.Svc().Running().GetRelease().GetBuild()].has(id) {
			w.T.Fatalf("%s is rolling out, after the runs %v", id, w.Svc().CanaryRuns)
		}
	}
}

func TestAPassInAnotherRegionDoesNotClearASuspect(t *testing.T) {
	w := worldOn(newCanaryRig(t, 3, 3))
	w.failsOn = func(h *host, t tree) bool { return t.has("regional") && h.Region == w.hosts[0].Region }
	w.neverPastTheCanaries("regional")
	w.merge("regional sound")
	w.wantLive("sound", 2*time.Minute)
	w.wantInTheEnd("sound", "")
}

func TestASuspectThatFailedOnceOnARegionsOnlyCanaryIsClearedThere(t *testing.T) {
	w := worldOn(newCanaryRig(t, 3, 3))
	w.failsOn = func(h *host, t tree) bool {
		return t.has("flaky") && h == w.hosts[0] && w.Svc().CommitByID("flaky").Trial == nil
	}
	w.merge("flaky")
	if w.wantLive("flaky", time.Minute); w.Svc().CommitByID("flaky").Trial.GetLosses() > 0 {
		t.Error("it has lost a round")
	}
}

func TestOneRunWithoutAResultDoesNotSwitchTheCanariesOff(t *testing.T) {
	w := newWorldOf(t, 2)
	w.applyChange(func(s *api.Service) { s.Policy.WavesPercent = []float64{30, 100} })
	w.hosts[0].slow, w.hosts[1].slow = true, true
	w.merge("sound")
	w.runUntil("a run without a result", func() bool { return w.Svc().CommitByID("sound").Canary.GetEnded() != nil })
	w.hosts[0].slow, w.hosts[1].slow = false, false
	w.neverPastTheCanaries("bad")
	w.merge("bad")
	w.wantInTheEnd("sound", "bad")
}

func TestCanariesThatCountAsDeadGateTheTrainAgainOnceTheyFetch(t *testing.T) {
	w := newWorldOf(t, 2)
	w.applyChange(func(s *api.Service) { s.Policy.WavesPercent = []float64{30, 100} })
	w.hosts[0].slow, w.hosts[1].slow = true, true
	w.merge("sound")
	w.wantLive("sound", 15*time.Minute)
	w.hosts[0].slow, w.hosts[1].slow = false, false
	w.runFor(10 * time.Second)
	w.neverPastTheCanaries("bad")
	w.merge("bad")
	w.runFor(time.Minute)
}

func TestACanaryThatCannotFetchLeavesARoundToTheOther(t *testing.T) {
	w := newWorldOf(t, 2)
	w.hosts[0].slow = true
	w.neverPastTheCanaries("bad")
	w.merge("bad sound")
	w.wantLive("sound", 2*time.Minute)
	if first := w.Svc().CommitByID("bad").Trial; first.Last.GetOutcome() != api.Round_OUTCOME_LOST || first.Losses != first.Last.Number {
		t.Errorf("a round's builds were made in vain: %v", first)
	}
}
