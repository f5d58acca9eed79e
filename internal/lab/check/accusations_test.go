package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func (s *story) outage(from, until float64, of, region string, flap scenario.Seconds) *story {
	s.fault(from, until, scenario.Outage, "")
	for _, e := range s.events[len(s.events)-2:] {
		e.Fault.Spec.Of, e.Fault.Spec.Target.Region, e.Fault.Spec.Flap = of, region, flap
	}
	return s
}

// cannotStart has a program exit as it starts, because of an outage.
func (s *story) cannotStart(t float64, build string, hosts ...string) *story {
	for _, host := range hosts {
		s.logs(t, history.Started, build, host).logs(t+0.01, history.Crashed, build, host)
		s.events[len(s.events)-1].Process.Outage = scenario.OfStart
	}
	return s
}

func (s *story) merged(t float64, m history.Merge) *story {
	m.Service, m.Began = "web", at(t)
	return s.add(t, history.Event{Merge: &m})
}

func TestAVerdictOnASoundBuildNeedsHarmToThatBuildOnTwoHosts(t *testing.T) {
	const verdict, blamed = api.Cause_CAUSE_VERDICT, "P10.*blamed a sound build"
	started := func(hosts ...string) *story {
		s := newStory().ship(10, "new")
		for _, host := range hosts {
			s.logs(11, history.Started, "new", host)
		}
		return s
	}
	silent := func(s *story, hosts ...string) *story {
		return s.fault(12, 69, scenario.Isolate, scenario.Host, hosts...).rollsBack(68, "new", verdict)
	}
	killed := func(s *story, t float64) *story {
		return s.fault(t, 100, scenario.Kill, scenario.Program, h1, h2).rollsBack(15, "new", verdict)
	}
	failed := func(build string, hosts ...string) *story {
		return newStory().ship(10, "new").cannotStart(11, build, hosts...).rollsBack(15, "new", verdict)
	}
	sick := func(from, until float64, region string) *story {
		return started(h1, h2).outage(from, until, scenario.OfHealth, region, 0).rollsBack(18, "new", verdict)
	}
	judgeAll(t, map[string]telling{
		"two hosts fall silent":        {silent(started(h1, h2), h1, h2), ""},
		"one host falls silent":        {silent(started(h1, h2), h1), blamed},
		"they never started it":        {silent(started(), h1, h2), blamed},
		"its programs are killed":      {killed(started(h1, h2), 12), ""},
		"killed before it starts":      {killed(started(h1, h2), 10.5), blamed},
		"a blip as it starts":          {failed("new", h1, h2).outage(10, 12, scenario.OfStart, "", 0), ""},
		"on one host":                  {failed("new", h1).outage(10, 12, scenario.OfStart, "", 0), blamed},
		"the stable build fails too":   {failed("new", h1, h2).outage(10, 30, scenario.OfStart, "", 0), blamed},
		"only the stable build failed": {failed("old", h1, h2).outage(10, 12, scenario.OfStart, "", 0), blamed},
		"a blip of health":             {sick(12, 15, ""), ""},
		"in one region":                {sick(12, 15, "east"), blamed},
		"before the rollout":           {sick(6, 9, ""), blamed},
	})
	if got := killed(started(h1, h2), 12).judge(); got.Checked.Excuses[programKilled] != 2 || len(got.Notes) != 1 {
		t.Errorf("the excuses are %v, and the notes %q", got.Checked.Excuses, got.Notes)
	}
}

// trialStory has the sound commit "child" on top of "good", and two canaries. It has no calls, so only blame is checked in it.
func trialStory() *story {
	s := newCanaryStory()
	var events []history.Event
	for _, e := range s.events {
		if e.Call == nil && (e.Merge == nil || e.Merge.Commit == "good") {
			events = append(events, e)
		}
	}
	s.events = events
	s.add(0, history.Event{Node: &scenario.Node{Name: otherCanary, Role: scenario.Host, Region: "east", CanaryOf: "web"}})
	return s.add(0, history.Event{Program: &history.Program{ID: "child", Behaviour: scenario.Behaviour{Kind: scenario.Healthy}}})
}

const otherCanary = "east-r0-web-c1"

func TestACommitIsConvictedOnlyByATrial(t *testing.T) {
	sound := func() *story {
		return trialStory().merged(8, history.Merge{Commit: "child", Program: "child", Sound: true})
	}
	sides := []string{canary, otherCanary}
	unlucky := func(rounds ...float64) *story {
		s := sound().cannotStart(10, "child", canary, otherCanary)
		for i, t := range rounds {
			s.runs(t, "good", sides[1-i]).cannotStart(t+0.5, "child", sides[i])
		}
		return s
	}
	names := func(s *story) *story { return s.showsCommit(40, &api.Commit{Id: "child", CulpritBecause: "because"}) }
	unbuilt := func(flap scenario.Seconds) *story {
		return names(sound().outage(9, 39, scenario.OfBuilds, "", flap).showsCommit(12, &api.Commit{Id: "child", BuildFailure: "no mirror"}))
	}
	bad := func(rounds ...float64) *story {
		s := trialStory().merged(8, history.Merge{Commit: "bad", Program: "bad", Bad: true}).logs(10, history.Started, "bad", canary)
		for i, t := range rounds {
			s.runs(t, "good", sides[1-i]).logs(t, history.Started, "bad", sides[i])
		}
		return s
	}
	landedAgain := func(m history.Merge) *story {
		m.Commit, m.Restores = "again", []string{"bad"}
		return bad(15, 20).reverts(25, "bad").merged(30, m).reverts(50, "bad")
	}
	const named, reverted = "P10.*brought in no fault", "P9.*is not bad"
	judgeAll(t, map[string]telling{
		"named after one failure":      {names(unlucky()), named},
		"after one round":              {names(unlucky(20)), named},
		"after two":                    {names(unlucky(20, 30)), ""},
		"after two on one host":        {names(unlucky(20).runs(30, "good", otherCanary).cannotStart(30.5, "child", canary)), named},
		"with no parent beside it":     {names(unlucky().cannotStart(20, "child", canary).cannotStart(30, "child", otherCanary)), named},
		"with a parent that fails too": {names(unlucky(20).cannotStart(30, "child", otherCanary).cannotStart(30, "good", canary)), named},
		"reverted after one round":     {unlucky(20).reverts(40, "child"), reverted},
		"reverted after two":           {unlucky(20, 30).reverts(40, "child"), ""},
		"named after a wave":           {names(sound().cannotStart(20, "child", h1, h2)), ""},
		"reverted after a wave":        {sound().cannotStart(20, "child", h1, h2).reverts(40, "child"), reverted},
		"a steady outage of builds":    {unbuilt(0), named},
		"one that flaps":               {unbuilt(3), ""},
		"a culprit with a trial":       {bad(15, 20).reverts(25, "bad"), ""},
		"a culprit with half of one":   {bad(15).reverts(25, "bad"), "P9.*1 fresh ones of the same tree without it"},
		"with hosts never swapped":     {bad(15).runs(20, "good", otherCanary).logs(20, history.Started, "bad", canary).reverts(25, "bad"), "P9.*on one host"},
		"its mended change reverted":   {landedAgain(history.Merge{Program: "child", Sound: true}), reverted},
		"its revert force-pushed away": {landedAgain(history.Merge{Program: "bad", Drops: []string{"revert"}}), ""},
	})
}

func TestExcusesCoverOnlyTheirOwnHostBuildAndTime(t *testing.T) {
	const failed, kill = api.CanaryRun_RESULT_FAILED, scenario.Kill
	shipsFailed := func(service, build string) *story {
		s := newCanaryStory().runs(11, "bad", canary).runs(16, "old", canary).tries("bad", 12, failed).
			call(20, "LiftBar", history.OK, &api.LiftBarRequest{Key: "lift", Service: service, Build: build}, nil)
		return s.ship(30, "bad").timesOut(31, "bad")
	}
	unnamed := func(from float64, role scenario.Role, node string) *story {
		return newCanaryStory().fault(from, from+1, kill, role, node).heals(100, "old")
	}
	barred := func(build string) *story {
		return newCanaryStory().runs(11, build, canary).runs(16, "old", canary).tries(build, 14, api.CanaryRun_RESULT_CANCELLED).
			call(20, "GetService", history.OK, &api.GetServiceRequest{Service: "web"}, &api.GetServiceResponse{Barred: []*api.BarredBuild{{Build: build}}})
	}
	judgeAll(t, map[string]telling{
		"its own bar is lifted":         {shipsFailed("web", "bad"), ""},
		"another build's":               {shipsFailed("web", "good"), "P5.*then accepted"},
		"another service's":             {shipsFailed("api", "bad"), "P5.*then accepted"},
		"no culprit, with no canary":    {unnamed(8, scenario.Agent, canary), ""},
		"with a counted host down":      {unnamed(8, scenario.Agent, h1), "P9.*never held"},
		"a bad build is barred":         {barred("bad"), ""},
		"a sound one":                   {barred("good"), "P10.*shown as barred"},
		"a request to a killed program": {newStory().fault(8, 90, kill, scenario.Program, h1).fails(8.05).runs(9, "old", h1), ""},
		"and one long after":            {newStory().fault(8, 90, kill, scenario.Program, h1).runs(9, "old", h1).fails(20).answers(21, "old", h1), "P3"},
		"one in an outage":              {newStory().outage(8, 10, scenario.OfRequests, "east", 0).fails(9).recovers(), ""},
		"in another region's":           {newStory().outage(8, 10, scenario.OfRequests, "west", 0).fails(9).recovers(), "P3"},
		"in an outage of starts":        {newStory().outage(8, 10, scenario.OfStart, "", 0).fails(9).recovers(), "P3"},
		"a start with no leader":        {newStory().ship(10, "new").noMajority(11, 30).logs(20, history.Started, "new", h1).timesOut(40, "new"), "P4.*no leader"},
		"while a permit may last":       {newStory().ship(10, "new").noMajority(11, 30).logs(15, history.Started, "new", h1).timesOut(40, "new"), ""},
	})
}
