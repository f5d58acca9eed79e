package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHostOfAStageGoesBackOnlyOnceItsReleaseMayHaveBeenWithdrawn(t *testing.T) {
	// The release is withdrawn at 40 s, by an order that is sent just before.
	goesBack := func(at float64) *story {
		s := newStory().ship(10, "new")
		s.rollouts["new"].Stage, s.rollouts["new"].HostCount = "east", 1
		return s.runs(11, "new", h1).ends(15, "new", &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: 1}).
			withdraws(40, "new").runs(at, "old", h1)
	}
	judgeAll(t, map[string]telling{
		"before": {goesBack(25), "P4.*started build old.*\nP4.*switched to build old"},
		"after":  {goesBack(41), ""},
	})
}
