package check

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestAStopFirstProgramMustBeGoneBeforeTheNextStarts(t *testing.T) {
	oldSeenAt := func(at float64) *story {
		s := newStory().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new")
		s.events[0].Begin.Scenario.Services[0].StopFirst = true
		return s.add(at, history.Event{Process: &history.Process{What: history.Alive, Host: h1, Service: "web", PID: s.pids[h1+"old"]}})
	}
	judgeAll(t, map[string]telling{
		"gone in time": {oldSeenAt(10.5), ""},
		"still alive":  {oldSeenAt(12), "P3.*stop-first"},
	})
}

func TestAHostThatIsCutOffAfterMakingWayMayStartItsLastGoodBuild(t *testing.T) {
	// The host stops its program at 20 s. No probe fails, because clients wait on the held socket.
	stopped := func(stopFirst bool) *story {
		s := newStory().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new")
		s.events[0].Begin.Scenario.Services[0].StopFirst = stopFirst
		return s.logs(20, history.Terminated, "new", h1)
	}
	cutOff := func(s *story) *story { return s.fault(20, 30, scenario.Isolate, scenario.Host, h1) }
	timedOut := history.Event{Probe: &history.Probe{
		Host: h1, Service: "web", Error: "read tcp: i/o timeout", Sent: at(20.1), PreviousSent: at(20),
	}}
	returnsToWithdrawn := func(withdrawn float64) *story {
		return cutOff(stopped(true)).withdraws(withdrawn, "new").logs(27, history.Started, "new", h1).runs(31, "old", h1, h2)
	}
	// The host stops its first build at 60 s, after that has been withdrawn, and then starts it again.
	returnsAfter := func(s *story) *story {
		s.events[0].Begin.Scenario.Services[0].StopFirst = true
		return s.withdraws(57, "old").logs(60, history.Terminated, "old", h1).fault(60, 70, scenario.Isolate, scenario.Host, h1).
			logs(67, history.Started, "old", h1)
	}
	// The service is not stop-first, but the host has stopped its program because another did not start beside it.
	madeRoom := func(crashes bool) *story {
		s := newStory().ship(10, "new").runs(11, "new", h1, h2).succeeds(15, "new").logs(18, history.Started, "new", h1)
		if crashes {
			s.logs(19, history.Crashed, "new", h1)
		}
		first := slices.IndexFunc(s.events, func(e history.Event) bool { return e.Process != nil && e.Process.Build == "new" })
		return s.add(20, history.Event{Process: &history.Process{What: history.Terminated, Host: h1, Service: "web", PID: s.events[first].Process.PID}})
	}
	const forbidden = "P4.*started build old.*\nP4.*switched to build old"
	judgeAll(t, map[string]telling{
		"after asking in vain":     {cutOff(stopped(true)).runs(27, "old", h1), ""},
		"without waiting":          {cutOff(stopped(true)).runs(22, "old", h1), forbidden},
		"not cut off":              {stopped(true).runs(27, "old", h1), forbidden},
		"not stop-first":           {cutOff(stopped(false)).runs(27, "old", h1), forbidden},
		"with a successor":         {cutOff(stopped(true)).logs(21, history.Started, "new", h1).runs(27, "old", h1), forbidden},
		"after a failed start":     {cutOff(madeRoom(true)).runs(27, "old", h1), ""},
		"and without waiting":      {cutOff(madeRoom(true)).runs(22, "old", h1), forbidden},
		"after one that lives":     {cutOff(madeRoom(false)).runs(27, "old", h1), forbidden},
		"withdrawn after the stop": {returnsToWithdrawn(22), ""},
		"and a probe timed out": {stopped(true).fault(20, 45, scenario.Isolate, scenario.Host, h1).withdraws(17, "new").runs(19, "old", h2).add(30.1, timedOut).
			logs(32, history.Started, "new", h1).runs(46, "old", h1), "P5.*knowing"},
		"withdrawn before it": {returnsToWithdrawn(17), "P5.*knowing"},
		"and harmed long before": {
			returnsAfter(newStory().fault(6, 7, scenario.Pause, scenario.Host, h1)), "P5.*knowing",
		},
		"or just before": {returnsAfter(newStory().fault(50, 51, scenario.Pause, scenario.Host, h1)), ""},
		"a candidate": {
			cutOff(stopped(true)).ship(16, "next").timesOut(19, "next").logs(27, history.Started, "next", h1),
			"P5.*started build next.*rolled back",
		},
	})
}
