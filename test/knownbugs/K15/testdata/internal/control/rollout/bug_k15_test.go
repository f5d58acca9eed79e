package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugK15AFaultAfterTheBakeReachesTheFallbackToo(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 10_000})
	leaks := func(release *api.Release) bool {
		return release.GetCommit() == "leak" || release.GetCommit() == "unrelated"
	}
	r.afterStep = func() {
		for _, h := range r.hosts {
			if leaks(h.serving) && r.Time >= h.since+6*time.Minute && !h.gaveUp(h.serving) {
				h.fail(h.serving)
			}
		}
	}
	r.shipEach("sound")
	r.land("leak")
	r.runFor(20 * time.Minute)
	r.land("unrelated")
	r.runFor(10 * time.Minute)
	if good := r.Svc().Good(); leaks(good[0]) && leaks(good[1]) {
		t.Error("both the stable release and the one before it have the fault")
	}
}
