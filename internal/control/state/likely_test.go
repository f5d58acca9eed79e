package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestNoCommitIsTheLikelyCulpritBeforeItsParentHasPassed(t *testing.T) {
	l := reverting(t, 10)
	withCanaries(l)
	l.Merge("parent", "child")
	l.Built("parent", "child")
	failThrice := func() {
		for range 3 {
			try(l, "child", &api.EndCanaryRound_Side{Result: api.CanaryRun_RESULT_FAILED, FailedHosts: hostsUpTo(1)})
		}
	}
	if failThrice(); l.Culprits() != nil {
		t.Errorf("%v are named, although the parent is untried", l.Culprits())
	}
	if try(l, "parent", passes); l.Culprits() != nil {
		t.Errorf("%v are named for failures from before the parent's pass", l.Culprits())
	}
	if failThrice(); len(l.Culprits()) != 1 {
		t.Errorf("%v are named once the parent has passed", l.Culprits())
	}
}
