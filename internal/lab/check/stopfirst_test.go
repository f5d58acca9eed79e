package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/history"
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
