package explore

import (
	"testing"
	"time"
)

// Random faults seldom strike at a success and then last beyond its deadline, so this strikes there every time.
func TestASuccessThatIsStrandedOnItsLeaderChangesNoEndingAndDelaysNone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		w := newRun(seed, stormPace, nil)
		w.populate(w.drawService())
		_, undo := strandSuccess(w)
		w.people.mergeFix()
		if !w.runUntil(deadline, func() bool { return w.onSuccessProposed == nil }) {
			t.Fatalf("seed %d: no success was proposed: %v", seed, w.violations)
		}
		w.activeFaults++
		w.pass(deadline)
		if w.checker.rollouts[0].ending == nil {
			t.Errorf("seed %d: no ending was shown by the deadline", seed)
		}
		undo()
		w.pass(10 * time.Second)
		for _, violation := range w.violations {
			t.Errorf("seed %d: %s", seed, violation)
		}
	}
}
