package rollout_test

import (
	"testing"
	"time"
)

func TestAFixWhoseFirstBuildFailsShipsAlthoughItsParentIsBarred(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.has("heavy") && !t.has("fix") && !w.isCanary(h) }
	w.merge("heavy")
	w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
	builds := 0
	w.failsToBuild = func(tree) bool { builds++; return builds == 1 }
	w.merge("fix")
	w.wantLive("heavy fix", 5*time.Minute)
}
