package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestAProgramOnASharedSocketMayBeginToAnswerDuringARestore(t *testing.T) {
	// The backup is taken at 8 s, and the restore takes effect between 20 s and 21 s.
	shipped := func(front string) *story {
		s := newStory().ship(10, "new").restores(8, 20)
		s.events[0].Begin.Scenario.Services[0].Front = front
		return s
	}
	serves := func(s *story, started, ready float64) *story {
		return s.logs(started, history.Started, "new", h1).logs(ready, history.Ready, "new", h1).
			answers(ready+0.1, "new", h1).answers(ready+0.5, "old", h1)
	}
	wipedAt := func(wiped float64) *story {
		s := newStory().ship(10, "new").restores(8, 30).
			fault(wiped, 29, scenario.Wipe, scenario.Controller, "controller-0", "controller-1", "controller-2")
		s.events[0].Begin.Scenario.Services[0].Front = "inherit"
		return s
	}
	const switched = "P4.*switched to build new"
	judgeAll(t, map[string]telling{
		"while the old goal may stand":  {serves(shipped("inherit"), 15, 20.5), ""},
		"started just after a wipe":     {serves(wipedAt(20), 21, 30.4), ""},
		"started long after it":         {serves(wipedAt(12), 28, 30.5), "P4.*started build new.*no leader.*\n" + switched},
		"after the restore":             {serves(shipped("inherit"), 15, 22), switched},
		"behind a proxy":                {serves(shipped("tcp"), 15, 20.5), switched},
		"started during the restore":    {serves(shipped("inherit"), 20.2, 20.5), "P4.*started build new.*\n" + switched},
		"rolled back before":            {serves(shipped("inherit").timesOut(17, "new"), 15, 20.5), switched},
		"a switch as the restore began": {serves(shipped("tcp"), 15, 19.95), ""},
		"and one after a rollback":      {serves(shipped("tcp").timesOut(17, "new"), 15, 19.95), switched},
	})
}

func TestAHostThatARestoreLeftWithoutItsGoalMayWaitForAStore(t *testing.T) {
	down := func(s *story, backup, storeBack float64) *story {
		return s.restores(backup, 20).fault(22, storeBack, scenario.Lie, scenario.Store, "store-0", "store-1").
			fault(23, 24, scenario.Kill, scenario.Host, h1).fails(23).runs(90, "old", h1)
	}
	movedOn := func() *story { return newStory().ship(12, "new").runs(15, "new", h1) }
	judgeAll(t, map[string]telling{
		"while the stores lie":          {down(movedOn(), 10, 89), ""},
		"long after":                    {down(movedOn(), 10, 30), "P8.*nothing healthy"},
		"with the build of its goal":    {down(newStory().runs(15, "old", h1), 10, 89), "P8.*nothing healthy"},
		"on a goal that was not undone": {down(newStory().runs(15, "old", h1), 18, 89), "P8.*nothing healthy"},
	})
}
