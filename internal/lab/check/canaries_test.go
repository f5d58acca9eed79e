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
	}})
}

// goesOn shows the run that tries opens as one that has not ended.
func (s *story) goesOn(t float64, build string) *story {
	return s.showsCommit(t, &api.Commit{Id: build, Canary: &api.CanaryRun{Id: "run", Commit: build, Build: build, Opened: stamp(10)}})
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
		"an unnamed culprit":       {s().add(100, history.Event{Phase: history.Healed}), "never named"},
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
