package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// The first stage has run v2, v3 and v2 again. The last has never left v2.
func TestARollbackLeavesNoStageWithTheCodeThatItUndoes(t *testing.T) {
	for _, secretChanges := range []bool{false, true} {
		l := withPasswords(t)
		inStages(l, 2)
		shipped(l, "v2")
		l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
		v3 := shipped(l, "v3")
		if secretChanges {
			l.Must(setSecret("main", "rotated"))
		}
		shipped(l, "v2")
		rejected(l, rollbackBy(&api.RollbackRequest{To: v3}), "--stage s1")
		rejected(l, rollbackOf("s0"), "--stage s1")
		l.Must(rollbackOf("s1"))
		if svc := l.Svc(); svc.Barred(BuildID("v2")) == nil || svc.StableIn(1).Build != BuildID("v1") {
			t.Errorf("the stages are %v, and the bars %v", svc.Stages, svc.Bars)
		}
	}
}
