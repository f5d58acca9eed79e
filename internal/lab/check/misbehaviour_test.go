package check

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func (s *story) delays(from, until, rttMs float64) *story {
	s.fault(from, until, scenario.Delay, scenario.Host, h1)
	for _, e := range s.events[len(s.events)-2:] {
		e.Fault.Spec.RTTMs = rttMs
	}
	return s
}

func (s *story) with(change func(*history.Begin)) *story {
	change(s.events[0].Begin)
	return s
}

func TestHostsMustRecoverWhateverTheControlPlaneDoes(t *testing.T) {
	const kill, pause, supervisor = scenario.Kill, scenario.Pause, scenario.Supervisor
	s := newStory
	rebooted := func(back float64) *story {
		return s().fault(11, 12, kill, scenario.Host, h1).fails(11).runs(back, "old", h1)
	}
	bareMajority := func(st *story) *story {
		return st.fault(10, 90, kill, scenario.Controller, "controller-0").fault(10, 90, kill, scenario.Store, "store-0", "store-1")
	}
	undone := func(back float64) *story {
		return s().ship(10, "new").runs(11, "new", h1).timesOut(20, "new").runs(back, "old", h1)
	}
	judgeAll(t, map[string]telling{
		"back in time":                      {rebooted(41), ""},
		"late with nothing wrong":           {rebooted(43), "P8.*nothing healthy"},
		"late under a bare majority":        {bareMajority(rebooted(91)), "P8.*nothing healthy"},
		"late on a slow link":               {rebooted(91).delays(10, 90, 2500), "P8.*nothing healthy"},
		"late without an agent":             {rebooted(91).fault(12, 90, kill, scenario.Agent, h1), ""},
		"a frozen supervisor is replaced":   {s().fault(10, 90, pause, supervisor, h1).fails(10).runs(20, "old", h1), ""},
		"a frozen supervisor is waited for": {s().fault(10, 90, pause, supervisor, h1).fails(10).answers(91, "old", h1), "P8.*nothing healthy"},
		"a killed supervisor is replaced":   {s().fault(10, 90, kill, supervisor, h1).fails(10).runs(12, "old", h1), ""},
		"and is no excuse afterwards":       {s().fault(10, 90, kill, supervisor, h1).runs(12, "old", h1).fails(20).answers(21, "old", h1), "P3"},
		"its program answers as it dies":    {s().fault(10, 90, kill, supervisor, h1).answers(10.05, "old", h1).fails(10.15).runs(12, "old", h1), ""},
		"but not for long":                  {s().fault(10, 90, kill, supervisor, h1).answers(11, "old", h1).fails(11.1).runs(12, "old", h1), "P3"},
		"and a new program has no excuse":   {s().fault(10, 90, kill, supervisor, h1).runs(10.05, "old", h1).fails(10.25).runs(12, "old", h1), "P3"},
		"a rollback over a slow link":       {undone(60).delays(15, 150, 2500), ""},
		"that waits for the link":           {undone(151).delays(15, 150, 2500), "P5.*due back"},
		"a link that is too slow":           {undone(151).delays(15, 150, 9000), ""},
		"late long after a delay":           {undone(50).delays(15, 22, 2500), "P5.*due back"},
	})
}

func TestProgramsMustBeContained(t *testing.T) {
	s := newStory
	shipped := func() *story { return s().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new") }
	inherits := func() *story {
		return shipped().with(func(b *history.Begin) { b.Scenario.Services[0].Front = "inherit" })
	}
	wrote := func(shaped bool) *story {
		return shipped().logs(11, history.ChangedBuild, "new", h1).with(func(b *history.Begin) { b.Shaped = shaped })
	}
	judgeAll(t, map[string]telling{
		"alive while it drains":         {shipped().logs(13, history.Alive, "old", h1), ""},
		"alive long after the switch":   {shipped().logs(19, history.Alive, "old", h1), "P5.*was alive"},
		"alive on a frozen host":        {shipped().fault(16, 30, scenario.Pause, scenario.Host, h1).logs(31, history.Alive, "old", h1), ""},
		"the serving program":           {shipped().logs(50, history.Alive, "new", h1), ""},
		"on a shared socket, untold":    {inherits().logs(19, history.Alive, "old", h1), ""},
		"on a shared socket, told":      {inherits().logs(11, history.Terminated, "old", h1).logs(19, history.Alive, "old", h1), "P5.*was alive"},
		"an orphan":                     {inherits().logs(11, history.Orphaned, "old", h1).logs(19, history.Alive, "old", h1), "P5.*was alive"},
		"a write to the build":          {wrote(true), "P2.*could write"},
		"where nothing can prevent one": {wrote(false), ""},
	})
}

func TestAFrozenSupervisorIsNotHealth(t *testing.T) {
	s := newStory
	freezes := func(st *story, from float64) *story {
		return st.fault(from, 60, scenario.Pause, scenario.Supervisor, h1)
	}
	counts := func(st *story, t float64, healthy int) *story {
		return st.reads(t, history.Reading{Hosts: 2, Healthy: healthy})
	}
	shown := func() *story { return freezes(counts(s(), 6, 2), 10) }
	baking := func() *story { return freezes(s().ship(10, "new").runs(11, "new", h1, h2), 12) }
	killed := func(st *story, t float64) *story {
		for _, e := range st.events {
			if e.Fault != nil && e.Fault.Undone {
				e.Fault.Killed = map[string]time.Duration{h1: at(t)}
			}
		}
		return st
	}
	judgeAll(t, map[string]telling{
		"adopted":                             {killed(counts(counts(shown(), 13, 1), 21, 2), 20), ""},
		"shown as healthy until it is killed": {killed(shown(), 20), "P6.*frozen"},
		"shown as healthy":                    {shown(), "P6.*frozen"},
		"noticed":                             {counts(shown(), 15, 1), ""},
		"noticed late":                        {counts(shown(), 25, 1), "P6.*frozen"},
		"replaced":                            {shown().runs(15, "old", h1), ""},
		"unheard by the lab":                  {shown().noMajority(12, 58), ""},
		"counted in a success":                {baking().succeeds(30, "new"), "P6.*without naming east.*\nP6"},
		"replaced, and baked anew":            {baking().runs(20, "new", h1).succeeds(30, "new"), ""},
	})
}

func TestACrashingBuildMustGetItsVerdict(t *testing.T) {
	s := newStory
	crashed := func() *story {
		return s().ship(10, "bad").logs(11, history.Started, "bad", h1).logs(12, history.Crashed, "bad", h1)
	}
	blamed := func(hosts ...string) *story {
		return s().ship(10, "new").fault(11, 11, scenario.Kill, scenario.Supervisor, hosts...).
			rollsBack(12, "new", api.Cause_CAUSE_VERDICT)
	}
	killedAt := func(when float64, reason string) *story {
		return s().ship(10, "new").fault(when, when, scenario.Kill, scenario.Program, h1, h2).
			ends(12, "new", &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: api.Cause_CAUSE_VERDICT, Reason: reason})
	}
	judgeAll(t, map[string]telling{
		"a verdict":                    {crashed().rollsBack(20, "bad", api.Cause_CAUSE_VERDICT), ""},
		"excused until the deadline":   {crashed().timesOut(69, "bad"), "P5.*verdict was due"},
		"with nobody to give one":      {crashed().noMajority(13, 60).timesOut(69, "bad"), ""},
		"blamed for one supervisor":    {blamed(h1), "P10.*blamed"},
		"blamed for two on one host":   {blamed(h1).fault(11.5, 11.5, scenario.Kill, scenario.Supervisor, h1), "P10.*blamed"},
		"blamed for two":               {blamed(h1, h2), ""},
		"killed before its first line": {killedAt(11, "killed by SIGKILL"), ""},
		"killed before the rollout":    {killedAt(5, "killed by SIGKILL"), "P10.*blamed"},
		"and not blamed for that":      {killedAt(11, "exit status 1"), "P10.*blamed"},
	})
}

func TestADrainingProgramDoesNotEndTheExcuseOfABadOne(t *testing.T) {
	// The bad build crashes after its switch, the old program answers again, and a request fails at 15 s.
	crashed := func() *story {
		return newStory().ship(10, "bad").runs(11, "bad", h1).logs(11.3, history.Crashed, "bad", h1).answers(11.4, "old", h1).
			fails(15).timesOut(16, "bad").runs(17, "old", h1)
	}
	draining := func() *story {
		st := newStory().ship(10, "bad").runs(11, "bad", h1).logs(11, history.Terminated, "old", h1)
		return st.logs(11.3, history.Crashed, "bad", h1).answers(11.4, "old", h1).fails(15).timesOut(16, "bad")
	}
	judgeAll(t, map[string]telling{
		"it was draining":          {draining().runs(17, "old", h1), ""},
		"it was never stopped":     {crashed(), "P3"},
		"a sound one has followed": {draining().logs(13, history.Started, "old", h1).logs(13, history.Ready, "old", h1).answers(17, "old", h1), "P3"},
	})
}
