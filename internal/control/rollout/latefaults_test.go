package rollout_test

import (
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
