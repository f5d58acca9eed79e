package rollout_test

import (
	"testing"
	"time"
)

// The culprit crashes a second after it is ready, and its parent takes 3 s longer to become ready. No leader lasts to measure a head start.
func TestBugX96ACulpritWithASlowParentIsNotConvictedWhileTheLeaderChangesInEveryRound(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.raceParent(parentTakes(3 * time.Second))
	r.electInEachRound(afterLastCrash)
	r.wantConvictionWithin(5 * time.Minute)
}
