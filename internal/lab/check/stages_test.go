package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestAHostThatJoinsFollowsTheLastStageUntilItIsPlaced(t *testing.T) {
	// The first stage has "new", and the last still has "old". The host joins the first at 30 s.
	joins := func(startsAt float64) *story {
		const joiner = "east-r0-j0"
		s := newStory().ship(10, "new")
		s.events[0].Begin.Scenario.Services[0].Stages = []scenario.Stage{{}, {}}
		s.rollouts["new"].Stage, s.rollouts["new"].HostCount = "east", 1
		return s.runs(11, "new", h1).ends(15, "new", &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: 1}).
			add(30, history.Event{Node: &scenario.Node{Name: joiner, Role: scenario.Host, Region: "east"}}).
			fault(30, 30, scenario.Join, "", joiner).runs(startsAt, "old", joiner).runs(startsAt+1, "new", joiner)
	}
	judgeAll(t, map[string]telling{"at once": {joins(31), ""}, "long after": {joins(42), "P4.*started build old.*\nP4"}})
}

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
