package reconcile

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestARollbackBetweenTwoFailedSavesIsLeftForTheNextAgent(t *testing.T) {
	w := newWorld(t)
	did := w.play("holds A B; goal 1 stable=B fallback=A; disk full; crash B; goal 2 stable=A")
	if !proto.Equal(w.noted.GetGoal(), w.m.memory.Goal) {
		t.Errorf("the note lacks the goal:\n%s", did)
	}
}
