package rollout_test

import (
	"slices"
	"testing"
	"time"
)

// Every builder gets the same wrong object from the cache that they share, so a sound commit fails wherever that is used.
func TestAWrongEntryInTheSharedCacheRevertsNoCommit(t *testing.T) {
	w := newWorld(t)
	var roundsWithCache []bool
	w.afterStep = func() {
		if w.Time%time.Second >= step {
			return
		}
		if job := w.leader.Claim(w.Stamp(), "builder-a"); job != nil {
			if job.Control != "" {
				roundsWithCache = append(roundsWithCache, !job.WithoutSharedCache)
			}
			w.failsToBuild = func(t tree) bool { return t.has("sound") && !job.WithoutSharedCache }
			w.finish("builder-a", job)
		}
		w.revert()
	}
	w.merge("sound later")
	w.runFor(20 * time.Minute)
	if len(w.reverted) > 0 || len(roundsWithCache) < 2 || !slices.Equal(roundsWithCache[:2], []bool{true, false}) {
		t.Errorf("%q was reverted, after rounds that had the cache or not: %v", w.reverted, roundsWithCache)
	}
}
