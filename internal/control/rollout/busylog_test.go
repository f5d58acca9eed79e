package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// Builders write to the service's record at every step, and each entry takes three steps to become durable.
func TestCanariesGoOnWhileTheEndOfTheLogIsNeverDurable(t *testing.T) {
	r := newCanaryRig(t, 6, 2)
	r.land("a", "b", "c")
	r.cannotMakeDurable = true
	durable, indexes := r.Index(), []uint64{r.Index(), r.Index()}
	goal, goalSince := r.Svc().Goal, r.Index()
	r.afterStep = func() {
		if r.Svc().Goal != goal {
			goal, goalSince = r.Svc().Goal, r.Index()
		}
		if r.goal == goal && goalSince > durable {
			t.Fatalf("the goal of entry %d was sent when only %d was durable", goalSince, durable)
		}
		r.Merge(fmt.Sprint("unbuilt-", r.Index()))
		durable, indexes = indexes[0], append(indexes[1:], r.Index())
		r.leader.Durable(r.Stamp(), durable)
	}
	r.runFor(canaryBake + 5*time.Second)
	for _, id := range []string{"a", "b", "c"} {
		if runs := r.runsOf(id); len(runs) == 0 || runs[0].Result != api.CanaryRun_RESULT_PASSED {
			t.Errorf("the runs of %s are %v", id, runs)
		}
	}
}
