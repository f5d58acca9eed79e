package rollout_test

import (
	"testing"
	"time"
)

// The culprit crashes a second after it is ready, and in each round the leader changes after its last crash.
func TestBugX96ACulpritIsNotConvictedWhileTheLeaderChangesInEveryRound(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.raceParent(parentTakes(0))
	r.electInEachRound(4500 * time.Millisecond)
	if r.runFor(5 * time.Minute); !r.Svc().Line().Head().Convicted {
		t.Error("it has not been convicted")
	}
}
