package state_test

import (
	"testing"
)

func TestBugCO73AnApprovedReleaseLeavesAFullGate(t *testing.T) {
	l := stagedByHand(t, true)
	for _, build := range []string{"v2", "v3", "v4"} {
		shipped(l, build)
		l.Must(approvalOf(l.Svc().Stable()))
	}
	approved := l.Svc().Stable().Sequence
	if shipped(l, "v5"); l.Do(enter(1, approved)).Err != nil {
		t.Error("the approved release cannot enter its stage")
	}
}
