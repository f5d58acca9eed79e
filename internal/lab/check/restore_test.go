package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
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

func TestAPermitOfWipedControllersMayBeUsedAsTheirRestoreBegins(t *testing.T) {
	// The backup is taken at 8 s, and the restore takes from 30 s to 31 s.
	starts := func(s *story, wiped, started float64) *story {
		return s.restores(8, 30).fault(wiped, 29.9, scenario.Wipe, scenario.Controller, "controller-0", "controller-1", "controller-2").
			logs(started, history.Started, "new", h1)
	}
	shipped := func() *story { return newStory().ship(10, "new") }
	const started = "P[45].*started build new"
	judgeAll(t, map[string]telling{
		"just after the wipe":    {starts(shipped(), 27.5, 30.3), ""},
		"when no permit is left": {starts(shipped(), 22, 30.3), started},
		"after the restore":      {starts(shipped(), 27.5, 31.5), started},
		"after a rollback":       {starts(shipped().timesOut(17, "new"), 27.5, 30.3), started},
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

func TestARolloutThatWasLostBeforeItCouldBeListedIsKnownFromTheReadings(t *testing.T) {
	// The backup is taken at 8 s. The status shows the rollout at 15 s, and the controllers are wiped at 16 s.
	shown := func(s *story, build string) *story {
		s.accepts(15, "lost", "new")
		return s.reads(15, history.Reading{Rollout: "lost", Build: build}).restores(8, 30).
			fault(16, 29, scenario.Wipe, scenario.Controller, "controller-0", "controller-1", "controller-2")
	}
	starts := func(s *story, t float64) *story { return s.logs(t, history.Started, "new", h1) }
	rolledBack := history.Reading{Rollout: "lost", Outcome: scenario.RolledBack, Build: "old"}
	staged := func(regions ...string) *story {
		s := newStory()
		s.events[0].Begin.Scenario.Services[0].Stages = []scenario.Stage{{Region: regions[0]}, {Region: regions[1]}}
		return s
	}
	neverRestored := newStory().reads(15, history.Reading{Rollout: "lost", Build: "new"})
	neverRestored.accepts(15, "lost", "new")
	omitted := newStory()
	omitted.call(15.5, "ListRollouts", history.OK, &api.ListRolloutsRequest{Service: "web"},
		&api.ListRolloutsResponse{Rollouts: []*api.Rollout{omitted.rollouts["old"]}})
	const started = "P[45].*started build new"
	judgeAll(t, map[string]telling{
		"two seconds later":       {starts(shown(newStory(), "new"), 17), ""},
		"before it was there":     {starts(shown(newStory(), "new"), 12), started},
		"when no permit is left":  {starts(shown(newStory(), "new"), 25), started},
		"of another build":        {starts(shown(newStory(), "other"), 17), started},
		"after its rollback":      {starts(shown(newStory(), "new").reads(15.5, rolledBack), 17), started},
		"of a barred build":       {shown(newStory().ship(6, "bad").rollsBack(7, "bad", api.Cause_CAUSE_VERDICT), "bad").logs(17, history.Started, "bad", h1), "P5.*started build bad"},
		"in the first stage":      {starts(shown(staged("east", "west"), "new"), 17), ""},
		"skipping a stage":        {starts(shown(staged("west", "east"), "new"), 17), started},
		"that a list has omitted": {starts(shown(omitted, "new"), 17), started},
		"with no restore":         {starts(neverRestored, 17), started},
	})
}

func TestABarComesBackWithABackupOnlyIfItsVerdictWasInTime(t *testing.T) {
	// The backup takes from 13.5 s to 14 s. No call after the restore shows the rollout.
	barred := func(verdict float64, cause api.Cause, build string, harmed ...string) *story {
		s := newStory()
		s.accepts(0, build, build)
		s.accepts(10, "new", "new").Policy.DeadlineMs = 600_000
		s.call(10, "StartRollout", history.OK, &api.StartRolloutRequest{Key: "new", Build: "new"}, s.rollouts["new"]).
			runs(11, "new", h1, h2).fault(12, 12.1, scenario.Kill, scenario.Program, harmed...).runs(12.5, "new", harmed...).
			rollsBack(verdict, "new", cause).runs(verdict+0.2, "old", h1, h2).restores(14, 30)
		s.add(1, history.Event{Process: &history.Process{What: history.Alive, Host: h1, Service: "web", Program: build, Build: build}})
		return s.call(32, "GetService", history.OK, &api.GetServiceRequest{Service: "web"},
			&api.GetServiceResponse{Barred: []*api.BarredBuild{{Build: build}}})
	}
	const verdict, shown = api.Cause_CAUSE_VERDICT, "P10.*shown as barred"
	judgeAll(t, map[string]telling{
		"during the backup":     {barred(13.8, verdict, "new", h1, h2), ""},
		"after it":              {barred(16, verdict, "new", h1, h2), shown},
		"with no verdict":       {barred(13.8, api.Cause_CAUSE_STALLED, "new", h1, h2), shown},
		"of another build":      {barred(13.8, verdict, "other", h1, h2), shown},
		"with a wrongful cause": {barred(13.8, verdict, "new", h1), "P10.*blamed a sound build"},
	})
}
