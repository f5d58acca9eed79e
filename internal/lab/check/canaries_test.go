package check

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const canary = "east-r0-web-c0"

// newCanaryStory has a canary, and three commits: "good", the culprit "bad", and "next", which sits on the fault.
func newCanaryStory() *story {
	s := newStory()
	// The first rollout has no rule for canaries, and so counts the canary.
	s.rollouts["old"].HostCount, s.rollouts["old"].Ending.HealthyCount = 3, 3
	s.events = slices.DeleteFunc(s.events, func(e history.Event) bool { return e.Call != nil })
	s.call(5, "StartRollout", history.OK, &api.StartRolloutRequest{Key: "old", Build: "old"}, s.rollouts["old"])
	s.events[len(s.events)-1].Call.Invoked = at(1)
	service := &s.events[0].Begin.Scenario.Services[0]
	service.Canary, service.OnCulprit = scenario.Canary{Groups: 1, HostsPerGroup: 2}, scenario.OnCulpritRevert
	s.add(0, history.Event{Node: &scenario.Node{Name: canary, Role: scenario.Host, Region: "east", CanaryOf: "web"}})
	s.runs(2, "old", canary)
	for _, m := range []history.Merge{{Commit: "good", Sound: true}, {Commit: "bad", Bad: true}, {Commit: "next"}} {
		made := &history.Program{ID: m.Commit, Behaviour: scenario.Behaviour{Kind: scenario.CrashOnStart}}
		if m.Sound {
			made.Behaviour.Kind = scenario.Healthy
		}
		m.Service, m.Program = "web", m.Commit
		s.add(7, history.Event{Program: made}).add(7, history.Event{Merge: &m})
	}
	return s
}

func (s *story) showsCommit(t float64, c *api.Commit) *story {
	shown, _ := protojson.Marshal(c)
	return s.add(t, history.Event{Commit: &history.Commit{Invoked: at(t - 0.1), Service: "web", Shown: shown}})
}

// tries has a run of a build open at 10 s.
func (s *story) tries(build string, ended float64, result api.CanaryRun_Result) *story {
	return s.showsCommit(ended, &api.Commit{Id: build, Canary: &api.CanaryRun{
		Id: "run", Commit: build, Build: build, Opened: stamp(10), Ended: stamp(ended), Result: result, Reason: "because",
		Hosts: []string{canary}, FailedOn: []string{canary},
	}})
}

// goesOn shows the run that tries opens as one that has not ended.
func (s *story) goesOn(t float64, build string) *story {
	return s.showsCommit(t, &api.Commit{Id: build, Canary: &api.CanaryRun{Id: "run", Commit: build, Build: build, Opened: stamp(10), Hosts: []string{canary}}})
}

func (s *story) reverts(t float64, commits ...string) *story {
	return s.add(t, history.Event{Merge: &history.Merge{Service: "web", Commit: "revert", ByFleetwave: true, Removes: commits}})
}

func (s *story) trainTakes(t float64, commit string) *story {
	o := s.accepts(t, "train", "train")
	o.Release.Commit, o.Policy.Canary = commit, &api.Canaries{}
	return s.timesOut(t+1, "train")
}

func TestCanaryStories(t *testing.T) {
	const passed, failed = api.CanaryRun_RESULT_PASSED, api.CanaryRun_RESULT_FAILED
	s := newCanaryStory
	ran := func(build string, from float64) *story { return s().runs(from, build, canary).runs(16, "old", canary) }
	blames := func(id string) *story { return s().showsCommit(20, &api.Commit{Id: id, CulpritBecause: "because"}) }
	// The program of "bad" fails only in some regions, and that of "next" everywhere.
	uncovers := func(regions ...string) *story {
		st := blames("next")
		for _, e := range st.events {
			if e.Program != nil && e.Program.ID == "bad" {
				e.Program.Behaviour.Regions = regions
			}
		}
		return st
	}
	// The blamed commit fails only in the west, but its parent fails everywhere.
	narrower := newCanaryStory().showsCommit(20, &api.Commit{Id: "next", CulpritBecause: "because"})
	for _, e := range narrower.events {
		if e.Program != nil && e.Program.ID == "next" {
			e.Program.Behaviour.Regions = []string{"west"}
		}
	}
	// With two canaries for each region, a fault in the west cannot pass unseen.
	watched := uncovers("west").add(18, history.Event{
		Node: &scenario.Node{Name: "west-r0-web-c0", Role: scenario.Host, Region: "west", CanaryOf: "web"},
	})
	watched.events[0].Begin.Scenario.Services[0].Canary.HostsPerGroup = 4
	failure := func() *story { return ran("bad", 11).tries("bad", 12, failed) }
	for name, c := range map[string]struct {
		*story
		want string
	}{
		"a full bake":              {ran("good", 11).tries("good", 13.5, passed), ""},
		"a trimmed bake":           {ran("good", 11).tries("good", 12.5, passed), "served its whole bake"},
		"a start with no run":      {ran("good", 11), "no rollout had assigned"},
		"a start before the run":   {ran("good", 9).tries("good", 13.5, passed), "was opened"},
		"a start after the run":    {ran("bad", 11).tries("bad", 12, failed).runs(14, "bad", canary), "had ended"},
		"a run on another host":    {ran("good", 11).tries("good", 13.5, passed).runs(11, "good", h1), "no rollout had assigned"},
		"a bad build that fails":   {ran("bad", 11).tries("bad", 12, failed), ""},
		"a good build that fails":  {ran("good", 11).tries("good", 12, failed), "failed a sound build"},
		"a canary that stays":      {s().runs(11, "bad", canary).tries("bad", 12, failed), "due to leave"},
		"two endings":              {ran("bad", 11).tries("bad", 12, failed).tries("bad", 14, passed), "was shown as"},
		"a good train":             {s().trainTakes(20, "good"), ""},
		"a bad train":              {s().trainTakes(20, "next"), "beyond the canaries"},
		"a true culprit":           {blames("bad"), ""},
		"a commit on a fault":      {blames("next"), "brought in no fault"},
		"one that uncovers it":     {uncovers("west"), ""},
		"one that spreads nothing": {uncovers("east"), "brought in no fault"},
		"a parent that fails more": {narrower, "brought in no fault"},
		"a fault that showed":      {watched, "brought in no fault"},
		"an unnamed culprit":       {s().add(100, history.Event{Phase: history.Healed}), "never held"},
		"a revert with no trial":   {s().reverts(20, "bad"), "after 0 starts"},
		"a revert of too much":     {s().reverts(20, "bad", "next"), "conflicts with no culprit"},
		"an empty revert":          {s().reverts(20, "bad").reverts(21), "reverts nothing"},
		"a second revert":          {s().reverts(20, "bad").reverts(21, "bad"), "a second time"},

		"an ending since the backup is undone": {failure().restores(11.5, 20).goesOn(22, "bad").runs(23, "bad", canary), ""},
		"an ending from before it is not":      {failure().restores(17, 20).goesOn(22, "bad"), "was shown as"},
		"nor is its build started again":       {failure().restores(17, 20).runs(43, "bad", canary).runs(44, "old", canary), "had ended"},
		"it is judged before it is undone":     {failure().tries("bad", 14, passed).restores(11.5, 20), "was shown as"},
		"and it ends only once afterwards":     {failure().restores(11.5, 20).tries("bad", 22, failed).goesOn(24, "bad"), "was shown as"},
		"a wrong blame that a restore undoes":  {blames("next").restores(17, 25), "brought in no fault"},
		"a wrong blame after a restore":        {blames("next").restores(12, 15), "brought in no fault"},
	} {
		got := strings.Join(c.judge().Violations, "\n")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: the violations are %q, want %q", name, got, c.want)
		}
	}
}

// showsRun shows a run that opened at 10 s.
func (s *story) showsRun(t float64, run *api.CanaryRun) *story {
	run.Id, run.Started, run.Opened, run.Reason = "run", stamp(10), stamp(10), "because"
	if run.Result != api.CanaryRun_RESULT_UNSPECIFIED {
		run.Ended = stamp(t)
	}
	return s.showsCommit(t, &api.Commit{Id: run.Commit, Canary: run})
}

func TestARunCoversOnlyTheHostsThatItNames(t *testing.T) {
	const other = "east-r0-web-c1"
	gives := func(hosts ...string) *story {
		return newCanaryStory().add(6, history.Event{Node: &scenario.Node{Name: other, Role: scenario.Host, Region: "east", CanaryOf: "web"}}).
			fault(6, 6, scenario.Join, "", other).showsRun(10, &api.CanaryRun{Build: "good", Hosts: hosts})
	}
	afterIncident := func(s *story) *story { return s.ship(7, "new").rollsBack(9, "new", api.Cause_CAUSE_INCIDENT) }
	// Only the first canary's program is killed.
	failsOn := func(hosts ...string) *story {
		return gives(canary, other).runs(11, "good", canary, other).fault(11.5, 11.5, scenario.Kill, scenario.Program, canary).
			showsRun(12, &api.CanaryRun{Build: "good", Result: api.CanaryRun_RESULT_FAILED, Hosts: []string{canary, other}, FailedOn: hosts}).
			runs(13, "old", canary, other)
	}
	judgeAll(t, map[string]telling{
		"its own canary":            {gives(canary).runs(11, "good", canary), ""},
		"another canary":            {gives(canary).runs(11, "good", other), "P4.*no rollout had assigned.*\nP4"},
		"a canary, with no leader":  {gives(canary).fault(9, 12, scenario.Isolate, scenario.Controller, "controller-0").runs(11, "good", other), "P4.*\nP4"},
		"a borrowed host":           {afterIncident(gives(h1)).runs(11, "good", h1), ""},
		"one borrowed for nothing":  {gives(h1).runs(11, "good", h1), "P4.*nor one host for an incident"},
		"two borrowed hosts":        {afterIncident(gives(h1, h2)), "P4.*nor one host for an incident"},
		"a failure where harm came": {failsOn(canary), ""},
		"one where none came":       {failsOn(other), "P10.*failed a sound build"},
		"one on both":               {failsOn(canary, other), "P10.*failed a sound build"},
		"one on no host":            {failsOn(), "P10.*failed a sound build"},
	})
}

func TestACanaryFollowsTheFirstStageAndIsNamedInItsOwn(t *testing.T) {
	// The canary is in the east, which is the second stage.
	succeeds := func(s *story, t float64, stage uint32, named ...string) *story {
		id, host := []string{"west", "east"}[stage], []string{h2, h1}[stage]
		s.events[0].Begin.Scenario.Services[0].Stages = []scenario.Stage{{}, {}}
		o := s.accepts(t, id, "good")
		o.Stage, o.StageIndex, o.HostCount, o.Release.Commit, o.Release.Sequence, o.Policy.Canary = id, stage, 1, "good", 2, &api.Canaries{}
		return s.shows(t, id, func(*api.Rollout) {}).runs(t+1, "good", host).
			ends(t+4, id, &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: 1, Canaries: named})
	}
	first := func() *story { return succeeds(newCanaryStory(), 10, 0).runs(15, "good", canary) }
	judgeAll(t, map[string]telling{
		"named":                  {succeeds(first(), 20, 1, canary), ""},
		"not named":              {succeeds(first(), 20, 1), "P6: rollout east left the canary"},
		"back to the last stage": {first().runs(18, "old", canary), "P4.*although its goal was rollout west\nP4"},
	})
}

func TestOnlyOrderedSettingsRollOut(t *testing.T) {
	run := &api.Run{Env: map[string]string{"A": "1"}}
	applies := func(fate history.Fate, rollOut bool) *story {
		request := &api.ApplyServiceRequest{Key: "apply", Service: &api.Service{Name: "web", Run: run}, RollOut: rollOut}
		return newStory().call(9, "ApplyService", fate, request, nil)
	}
	rollsOut := func(s *story, build string) *story {
		o := s.accepts(10, "settings", build)
		o.SettingsOnly, o.Release.Run = true, run
		return s.timesOut(11, "settings")
	}
	rotates := func(fate history.Fate) *story {
		s := applies(history.OK, false).call(9.5, "SetSecret", fate, &api.SetSecretRequest{Key: "secret", Service: "web", RollOut: true}, nil)
		s.previous = &api.Release{Build: "old", Run: run}
		return rollsOut(s, "old")
	}
	const want = "P8.*was started for settings"
	judgeAll(t, map[string]telling{
		"ordered":          {rollsOut(applies(history.OK, true), "old"), ""},
		"refused":          {rollsOut(applies(history.Refused, true), "old"), want},
		"held":             {rollsOut(applies(history.OK, false), "old"), want},
		"another build":    {rollsOut(applies(history.OK, true), "new"), want},
		"a secret":         {rotates(history.OK), ""},
		"a refused secret": {rotates(history.Refused), want},
	})
}

func TestACanaryMayServeABuildOfAnUndoneRolloutOnlyInARun(t *testing.T) {
	// The canary serves the build from 11 s until 50 s.
	undone := func(cause api.Cause) *story {
		s := newCanaryStory()
		s.accepts(8, "train", "good").Release.Commit = "good"
		return s.rollsBack(9, "train", cause).goesOn(10, "good").runs(11, "good", canary).runs(50, "old", canary)
	}
	aborted := undone(api.Cause_CAUSE_OPERATOR).call(9, "Rollback", history.Unknown, &api.RollbackRequest{Service: "web"}, nil)
	// The canary's last answer, at 100 s, is from the build of a run.
	endsOn := func(runEnded float64) *story {
		return newCanaryStory().runs(11, "good", canary).tries("good", runEnded, api.CanaryRun_RESULT_PASSED).
			showsCommit(20, &api.Commit{Id: "bad", CulpritBecause: "because"}).heals(90, "old").
			add(100, history.Event{Last: &history.Probe{Sent: at(100), Host: canary, Service: "web", Build: "good"}})
	}
	judgeAll(t, map[string]telling{
		"after an incident":    {undone(api.Cause_CAUSE_INCIDENT), ""},
		"after a bar":          {aborted, "P5.*was due back"},
		"in a run at the end":  {endsOn(101), ""},
		"after one at the end": {endsOn(50), "P6.*never brought"},
	})
}

func TestAForcePushThatDropsALandingLeavesTheFirstCommitToBeJudged(t *testing.T) {
	// An author reverts "bad", lands it again as "again", and then may drop that. Fleetwave reverts it without a trial.
	reverted := func(drops ...string) *story {
		s := newCanaryStory()
		for _, m := range []history.Merge{
			{Commit: "by hand", Removes: []string{"bad"}}, {Commit: "again", Restores: []string{"bad"}}, {Commit: "forced", Drops: drops},
		} {
			m.Service, m.Program, m.Sound = "web", "good", true
			s.add(8, history.Event{Merge: &m})
		}
		return s.reverts(20, "bad")
	}
	// Here a force push brings the change back, by dropping the revert or by landing it anew.
	forced := func(drops string) *story {
		m := &history.Merge{Service: "web", Commit: "forced", Program: "good", Sound: true, Restores: []string{"bad"}, Drops: []string{drops}}
		return newCanaryStory().add(8, history.Event{Merge: &history.Merge{Service: "web", Commit: "by hand", Removes: []string{"bad"}}}).
			add(9, history.Event{Merge: m}).reverts(20, "bad")
	}
	judgeAll(t, map[string]telling{
		"kept":                    {reverted(), "P9.*is not bad"},
		"dropped":                 {reverted("by hand", "again"), "P9.*after 0 starts"},
		"the revert dropped":      {forced("by hand"), "P9.*after 0 starts"},
		"something else, instead": {forced("next"), "P9.*is not bad"},
	})
}

// wantViolations checks for one kind of violation, and lets the stories have others.
func wantViolations(t *testing.T, of string, allowed, refused map[string]*story) {
	t.Helper()
	for want, stories := range map[bool]map[string]*story{false: allowed, true: refused} {
		for name, s := range stories {
			if got := strings.Join(s.judge().Violations, "\n"); strings.Contains(got, of) != want {
				t.Errorf("%s: the violations are %q", name, got)
			}
		}
	}
}

func TestAHostIsBorrowedOnlyWhileAnIncidentMayLast(t *testing.T) {
	crashes := func(s *story, t float64, hosts ...string) *story {
		for _, host := range hosts {
			s.logs(t, history.Crashed, "old", host)
		}
		return s
	}
	verdict := func(s *story) *story {
		return s.ship(6, "bad").runs(12, "bad", h1, h2).rollsBack(14, "bad", api.Cause_CAUSE_VERDICT).runs(15, "old", h1, h2)
	}
	borrows := func(s *story, t float64) *story {
		return s.showsCommit(t, &api.Commit{Canary: &api.CanaryRun{Id: "run", Build: "old", Started: stamp(t), Opened: stamp(t), Hosts: []string{h1}}})
	}
	both := func(t float64) *story { return crashes(verdict(newCanaryStory()), t, h1, h2) }
	incident := func() *story { return newCanaryStory().ship(7, "new").rollsBack(9, "new", api.Cause_CAUSE_INCIDENT) }
	inRun := func() *story {
		return newCanaryStory().showsCommit(9, &api.Commit{Canary: &api.CanaryRun{Id: "earlier", Build: "old", Ended: stamp(9), HadPassed: true}})
	}
	settings := newCanaryStory().add(5, history.Event{Settings: &history.Settings{Service: "web", Mark: "bad", Bad: true}})
	settings.accepts(10, "settings", "old")
	crashes(settings.runsWith(11, "bad"), 12, h1, h2).rollsBack(14, "settings", api.Cause_CAUSE_VERDICT)

	wantViolations(t, "nor one host for an incident", map[string]*story{
		"an incident":                borrows(incident(), 20),
		"failures after the verdict": borrows(both(16), 20),
		"a success just after it":    borrows(both(16).ship(17, "next").succeeds(19, "next"), 20),
		"an incident in a run":       borrows(inRun(), 20),
	}, map[string]*story{
		"a success since":           borrows(incident().ship(10, "next").succeeds(15, "next"), 20),
		"a verdict alone":           borrows(verdict(newCanaryStory()), 20),
		"one host that fails":       borrows(crashes(verdict(newCanaryStory()), 16, h1), 20),
		"failures before the start": borrows(verdict(crashes(newCanaryStory(), 7, h1, h2)), 20),
		"failures after the run":    borrows(both(21), 20),
		"failures much later":       borrows(both(80), 90),
		"another verdict since":     borrows(both(16).ship(17, "next").rollsBack(19, "next", api.Cause_CAUSE_VERDICT), 20),
		"failures of bad settings":  borrows(settings, 20),
		"a success long after it":   borrows(both(16).ship(80, "next").succeeds(85, "next"), 90),
		"a success since the run":   borrows(inRun().ship(10, "next").succeeds(15, "next"), 20),
	})
}

func TestOnlyHarmDuringARunExcusesItWhenClocksAreWrong(t *testing.T) {
	// The run is open from 10 s until 80 s, which is longer than the service's deadline.
	killedAt := func(t float64) *story {
		return newCanaryStory().fault(1, 2, scenario.ClockSkew, scenario.Controller, "controller-0").goesOn(10.5, "good").
			runs(t-0.5, "good", canary).fault(t, t, scenario.Kill, scenario.Program, canary).tries("good", 80, api.CanaryRun_RESULT_FAILED)
	}
	wantViolations(t, "failed a sound build", map[string]*story{"during it": killedAt(12)}, map[string]*story{"before it": killedAt(8)})
}

func TestOnlyTheStableBuildRollsOutAfterItHasFailedOnCanaries(t *testing.T) {
	rollsOut := func(build string) *story {
		s := newCanaryStory().tries(build, 12, api.CanaryRun_RESULT_FAILED)
		s.accepts(20, "later", build)
		return s.timesOut(21, "later")
	}
	// Here the fault of the stable build shows on the canary.
	stable := rollsOut("old")
	for _, e := range stable.events {
		if e.Program != nil && e.Program.ID == "old" {
			e.Program.Behaviour.Kind = scenario.CrashAfter
		}
	}
	wantViolations(t, "and was then accepted", map[string]*story{"the stable build": stable}, map[string]*story{"another": rollsOut("bad")})
}

func TestOnlyBadSettingsLetAnEarlierPassOfABadBuildCount(t *testing.T) {
	failsWith := func(marks ...string) *story {
		s := newCanaryStory().add(1, history.Event{Settings: &history.Settings{Service: "web", Mark: "wrong", Bad: true}}).runs(2, "bad", canary)
		for i, mark := range marks {
			from, at := len(s.events), 11+0.4*float64(i)
			for _, e := range s.logs(at, history.Started, "bad", canary).logs(at+0.3, history.Crashed, "bad", canary).events[from:] {
				e.Process.Settings = mark
			}
		}
		s.tries("bad", 12, api.CanaryRun_RESULT_FAILED).accepts(20, "later", "bad")
		return s.timesOut(21, "later")
	}
	wantViolations(t, "and was then accepted", map[string]*story{"bad settings": failsWith("wrong")},
		map[string]*story{"sound ones": failsWith(""), "bad ones, and then sound ones": failsWith("wrong", "")})
}

func TestTheTrainTakesWhatFailedOnABorrowedHostOnlyAfterAFreshPass(t *testing.T) {
	failsOn := func(host string) *story {
		return newCanaryStory().runs(11, "bad", host).showsCommit(12, &api.Commit{Id: "bad", Canary: &api.CanaryRun{
			Id: "run", Commit: "bad", Build: "bad", Opened: stamp(10), Ended: stamp(12), Result: api.CanaryRun_RESULT_FAILED,
			Reason: "because", Hosts: []string{host}, FailedOn: []string{host},
		}}).logs(11.5, history.Crashed, "bad", host)
	}
	takenBy := func(who string, s *story) *story {
		s.accepts(30, "later", "bad").OrderedBy = who
		return s.timesOut(31, "later")
	}
	wantViolations(t, "and was then accepted", map[string]*story{
		"a fresh pass":        takenBy("train", failsOn(h1).runs(13, "old", h1)),
		"a success":           takenBy("train", failsOn(h1).ship(13, "good").succeeds(20, "good")),
		"an operator's order": takenBy("ann", failsOn(h1)),
	}, map[string]*story{
		"no pass":               takenBy("train", failsOn(h1)),
		"a probe that fails":    takenBy("train", failsOn(h1).cannotStart(13, "old", h1)),
		"a failure on a canary": takenBy("train", failsOn(canary).runs(13, "old", canary)),
	})
}
