package rollout_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// newWorldWithALateFault returns a fleet on which any tree with the commit "late" fails after one and a half bakes.
func newWorldWithALateFault(t *testing.T) *world {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) { s.Policy.WavesPercent, s.Policy.BakeMs = []float64{40, 70, 100}, 10_000 })
	w.watch = func() {
		for _, h := range w.hosts {
			if w.trees[h.serving.GetBuild()].has("late") && w.Time >= h.since+15*time.Second && !h.gaveUp(h.serving) {
				h.fail(h.serving)
			}
		}
	}
	return w
}

func TestCommitsShipAroundAFaultThatOutlastsABake(t *testing.T) {
	w := newWorldWithALateFault(t)
	w.merge("a b late c d")
	w.wantLive("a b c d", 10*time.Minute)
	w.merge("e")
	w.wantInTheEnd("a b c d e", "late")
}

func TestCommitsShipAroundALateFaultInTheNewestCommitOfItsRollout(t *testing.T) {
	w := newWorldWithALateFault(t)
	w.merge("late")
	w.runUntil("its bar", func() bool { return len(w.Svc().Bars) > 0 })
	w.merge("sound")
	w.wantLive("sound", 10*time.Minute)
	w.wantInTheEnd("sound", "late")
}

func TestLongRunsDoNotMakeAFixLate(t *testing.T) {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) { s.Policy.WavesPercent, s.Policy.BakeMs = []float64{25, 50, 75, 100}, 270_000 })
	w.failsOn = func(h *host, t tree) bool {
		return t.hasBad() && !w.isCanary(h) && len(w.Svc().Running().GetWaves()) == 4
	}
	w.watch = func() {
		for _, h := range w.hosts {
			if w.failsOn(h, w.trees[h.serving.GetBuild()]) && !h.gaveUp(h.serving) {
				h.fail(h.serving)
			}
		}
	}
	w.merge("bad")
	if w.runFor(20 * time.Minute); len(w.Svc().Bars) == 0 {
		t.Fatalf("there is no verdict, and the train waits for %s", w.waitingFor())
	}
	w.failsWhen(func(tree) bool { return false })
	w.merge("fix")
	w.wantLive("bad fix", 25*time.Minute)
}

func TestAFailedStartInALateWaveCallsForNoLongRuns(t *testing.T) {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) { s.Policy.WavesPercent, s.Policy.BakeMs = []float64{10, 30, 100}, 30_000 })
	var first *host
	w.failsOn = func(h *host, t tree) bool {
		if !t.hasBad() || w.isCanary(h) {
			return false
		}
		first = cmp.Or(first, h)
		return h != first
	}
	w.merge("bad")
	w.runUntil("its bar", func() bool { return len(w.Svc().Bars) > 0 })
	w.failsWhen(func(tree) bool { return false })
	w.merge("fix")
	if w.runFor(50 * time.Second); w.Svc().Running().GetRelease().GetCommit() != "fix" {
		t.Errorf("a bake after its merge, the fix waits for %s", w.waitingFor())
	}
}
