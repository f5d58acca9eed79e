package result

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const s = time.Second

// A story is a history of the hosts h1 and h2, on which the programs "good" and "bad" have the PIDs 4 and 3.
type story []history.Event

func (st story) record() *Record {
	events := append([]history.Event{
		{Begin: &history.Begin{Scenario: &scenario.Scenario{}}},
		{Program: &history.Program{ID: "good", Behaviour: scenario.Behaviour{Kind: scenario.Healthy}}},
		{Program: &history.Program{ID: "bad", Behaviour: scenario.Behaviour{Kind: scenario.CrashAfter}}},
		{Node: &scenario.Node{Name: "h1"}}, {Node: &scenario.Node{Name: "h2"}},
	}, st...)
	slices.SortStableFunc(events, func(a, b history.Event) int { return int(a.At - b.At) })
	return NewRecord(events)
}

func (st story) answers(at time.Duration, host, program string) story {
	return append(st, history.Event{At: at, Probe: &history.Probe{Host: host, Program: program, Build: program, PID: len(program)}})
}

func (st story) fails(at time.Duration) story {
	return append(st, history.Event{At: at, Probe: &history.Probe{Host: "h1", Error: "refused", PreviousSent: at - s/10}})
}

func (st story) logs(at time.Duration, program, what string) story {
	return append(st, history.Event{At: at, Process: &history.Process{What: what, Host: "h1", Program: program, PID: len(program)}})
}

func (st story) fault(from, until time.Duration, do string, role scenario.Role, host string) story {
	f := history.Fault{ID: len(st), Began: from, Spec: scenario.Fault{Do: do, Target: scenario.Target{Role: role}}, Nodes: []string{host}}
	undone := f
	undone.Undone = true
	return append(st, history.Event{At: from, Fault: &f}, history.Event{At: until, Fault: &undone})
}

func TestWhatExcusesAFailedRequest(t *testing.T) {
	good := func() story { return story{}.answers(1*s, "h1", "good") }
	for name, c := range map[string]struct {
		story     story
		unexcused int
	}{
		"nothing":                   {good().fails(5 * s), 1},
		"a kill, until it is back":  {good().fault(4*s, 6*s, scenario.Kill, scenario.Host, "h1").fails(4 * s).fails(9 * s), 0},
		"a kill that is over":       {good().fault(2*s, 3*s, scenario.Kill, scenario.Host, "h1").fails(9 * s), 1},
		"a kill of the agent alone": {good().fault(4*s, 6*s, scenario.Kill, scenario.Agent, "h1").fails(5 * s), 1},
		"a kill of another host":    {good().fault(4*s, 6*s, scenario.Kill, scenario.Host, "h2").fails(5 * s), 1},
		"isolation":                 {good().fault(4*s, 6*s, scenario.Isolate, scenario.Host, "h1").fails(5 * s), 1},
		"a bad build that failed":   {good().answers(2*s, "h1", "bad").logs(4*s, "bad", history.Crashed).fails(5 * s), 0},
		"a bad build that is well":  {good().answers(2*s, "h1", "bad").fails(3*s).logs(4*s, "bad", history.Crashed), 1},
		"a crash before any switch": {good().logs(4*s, "bad", history.Crashed).fails(5 * s), 1},
	} {
		var r Result
		if c.story.record().Judge(&r); r.ProbeFailures != c.unexcused || len(r.Violations) != c.unexcused {
			t.Errorf("%s: %d failures and violations %q, want %d", name, r.ProbeFailures, r.Violations, c.unexcused)
		}
	}
}

func TestRollbackTimeIsThatOfTheLastReachableHost(t *testing.T) {
	both := func() story {
		return story{}.answers(1*s, "h1", "bad").answers(1*s, "h2", "bad").fails(11*s).answers(12*s, "h1", "good")
	}
	if got := both().record().RollbackTime("", "bad", 10*s, Forever); got != nil {
		t.Errorf("h2 never got back, yet the time is %v", *got)
	}
	late := both().answers(31*s, "h2", "good")
	if got := late.record().RollbackTime("", "bad", 10*s, Forever); *got != 21 {
		t.Errorf("got %v, want 21", *got)
	}
	if got := late.fault(9*s, 30*s, scenario.Pause, scenario.Host, "h2").record().RollbackTime("", "bad", 10*s, Forever); *got != 2 {
		t.Errorf("with h2 paused got %v, want 2", *got)
	}
}

func TestThe99thPercentileOfFewIsTheWorst(t *testing.T) {
	if got := SpreadOf([]time.Duration{3 * s, 1 * s, 9 * s, 2 * s}); *got.P50 != 2 || *got.P99 != 9 {
		t.Errorf("got p50 %v and p99 %v, want 2 and 9", *got.P50, *got.P99)
	}
}
