package state_test

import (
	"slices"
	"testing"

	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugU15AFrontendGoesBackToWhatItsBackendHasReverted(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	mergeRevert(l, "undo", "b", chainOfThree...)
	for _, service := range slices.Backward(chainOfThree) {
		takeThroughRollout(about(l, service), "undo")
	}
	about(l, "web").Do(rollback())
	if l.Svc().Stable().Build == BuildID("b") && about(l, ServiceName).Svc().Stable().Build == BuildID("undo") {
		t.Error("the frontend has a commit that its backend lacks")
	}
}
