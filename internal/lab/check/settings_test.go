package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func withSettings(mark string) *api.Run {
	return &api.Run{Env: map[string]string{program.EnvSettings: mark}}
}

func (s *story) applies(t float64, mark string, fate history.Fate, rollOut bool) *story {
	request := &api.ApplyServiceRequest{Key: mark, Service: &api.Service{Name: "web", Run: withSettings(mark)}, RollOut: rollOut}
	return s.call(t, "ApplyService", fate, request, nil)
}

// runsWith starts the build "old" with some settings on both hosts.
func (s *story) runsWith(t float64, mark string) *story {
	from := len(s.events)
	for _, e := range s.runs(t, "old", h1, h2).events[from:] {
		if e.Process != nil {
			e.Process.Settings = mark
		}
	}
	return s
}

func TestAWithdrawalOfSettingsLeavesTheBuildAndNotTheSettings(t *testing.T) {
	withdrawn := func() *story {
		s := newStory().applies(9, "changed", history.OK, true)
		o := s.accepts(10, "settings", "old")
		o.SettingsOnly, o.Release.Id, o.Release.Run = true, "changed", withSettings("changed")
		return s.runsWith(11, "changed").succeeds(15, "settings").withdraws(20, "settings")
	}
	judgeAll(t, map[string]telling{
		"the settings before":    {withdrawn().runsWith(21, ""), ""},
		"the withdrawn settings": {withdrawn().runsWith(21, "changed"), `(P5.*after rollout settings was withdrawn\n?)+`},
		"settings of no rollout": {newStory().runsWith(21, "changed"), `(P4.*no rollout had assigned to it\n?)+`},
	})
}

func TestOnlyBadSettingsThatAreHeldExcuseALateCommit(t *testing.T) {
	late := func(mark string, rollOut bool, mended float64) *story {
		return newStory().add(8, history.Event{Settings: &history.Settings{Service: "web", Mark: "bad", Bad: true}}).
			applies(9, mark, history.OK, rollOut).merges(10, "c").applies(mended, "mended", history.OK, false).train(100, "c")
	}
	judgeAll(t, map[string]telling{
		"held until shortly before": {late("bad", false, 90), ""},
		"mended long before":        {late("bad", false, 20), "P9.*was due by"},
		"not held":                  {late("bad", true, 90), "P9.*was due by"},
		"not bad":                   {late("good", false, 90), "P9.*was due by"},
	})
}

func TestOneRollbackExplainsOnlyWhatItsEntryUndid(t *testing.T) {
	succeeded := func() *story {
		s := newStory().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new")
		s.rollouts["new"].Release.Rollout, s.previous = "new", s.rollouts["new"].Release
		return s
	}
	endsNext := func(t float64) *story {
		return succeeded().ship(18, "next").withdraws(20, "new").rollsBack(t+0.1, "next", api.Cause_CAUSE_OPERATOR).runs(21, "old", h1, h2)
	}
	repeats := func(t float64) *story {
		s := succeeded()
		s.call(16, "StartRollout", history.OK, &api.StartRolloutRequest{Key: "again", Build: "new"}, s.accepts(16, "again", "new"))
		return s.succeeds(19, "again").withdraws(20, "again").runs(21, "old", h1, h2).
			shows(23, "new", func(o *api.Rollout) { o.Withdrawal = &api.Withdrawal{Ordered: stamp(t), Committed: stamp(t)} })
	}
	judgeAll(t, map[string]telling{
		"the next rollout":                 {endsNext(20), ""},
		"the next rollout, later":          {endsNext(22), "P8: rollout next was undone"},
		"the same release's first success": {repeats(20), ""},
		"that success, later":              {repeats(22), "P8: rollout new was undone"},
	})
}

func TestARepeatedReleaseKeepsItsFallback(t *testing.T) {
	fallsBack := func(secondID string) *story {
		s := newStory().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new")
		o := s.accepts(16, "again", "new")
		o.Release.Id = secondID
		return s.call(16, "StartRollout", history.OK, &api.StartRolloutRequest{Key: "again", Build: "new"}, o).succeeds(19, "again").
			fault(30, 30, scenario.Kill, scenario.Program, h1).runs(31, "old", h1)
	}
	pastIt := newStory().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new").
		ship(16, "newer").runs(17, "newer", h1, h2).succeeds(21, "newer").
		fault(30, 30, scenario.Kill, scenario.Program, h1).runs(31, "old", h1)
	judgeAll(t, map[string]telling{
		"the same release": {fallsBack(""), ""}, "other settings": {fallsBack("other"), ""}, "another build": {pastIt, "P4.*although.*\nP4"},
	})
}

func TestABuildThatWasReadyMayBeUnreadyOnlyAfterAStoresRestart(t *testing.T) {
	reads := func(s *story, t float64, ready *api.Stamp) *story {
		return s.call(t, "GetBuild", history.OK, &api.GetBuildRequest{Build: "old"}, &api.Build{Id: "old", Ready: ready})
	}
	restart := func() *story { return newStory().fault(8, 9, scenario.Kill, scenario.Store, "store-0") }
	judgeAll(t, map[string]telling{
		"ready before the start":             {reads(reads(restart(), 1, stamp(1)), 10, nil), ""},
		"ready only after it":                {reads(reads(restart(), 3, stamp(3)), 10, nil), "P7.*was not ready"},
		"a store that is long away":          {reads(reads(newStory().fault(8, 50, scenario.Isolate, scenario.Store, "store-0"), 1, stamp(1)), 45, nil), ""},
		"one that left 25 s ago":             {reads(reads(newStory().fault(8, 50, scenario.Isolate, scenario.Store, "store-0"), 1, stamp(1)), 33, nil), "P7.*was not ready"},
		"a partition that cuts off no store": {reads(reads(newStory().fault(8, 50, scenario.Partition, ""), 1, stamp(1)), 45, nil), "P7.*was not ready"},
		"one that has just left":             {reads(reads(newStory().fault(8, 50, scenario.Isolate, scenario.Store, "store-0"), 1, stamp(1)), 15, nil), "P7.*was not ready"},
		"with no restart of a store":         {reads(reads(newStory(), 1, stamp(1)), 10, nil), "P7.*was not ready"},
	})
}
