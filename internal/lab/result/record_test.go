package result

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const s = time.Second

// A story is a history of the hosts h1 and h2.
type story []history.Event

func (st story) record() *Record {
	events := append([]history.Event{
		{Begin: &history.Begin{Scenario: &scenario.Scenario{}}},
		{Node: &scenario.Node{Name: "h1"}}, {Node: &scenario.Node{Name: "h2"}},
	}, st...)
	slices.SortStableFunc(events, func(a, b history.Event) int { return int(a.At - b.At) })
	return NewRecord(events)
}

func (st story) answers(at time.Duration, host, program string) story {
	return append(st, history.Event{
		At: at, Probe: &history.Probe{Host: host, Program: program, Build: program, PID: len(program)},
	})
}

func (st story) fails(at time.Duration) story {
	return append(st, history.Event{At: at, Probe: &history.Probe{Host: "h1", Error: "refused", PreviousSent: at - s/10}})
}

func (st story) fault(from, until time.Duration, do string, role scenario.Role, host string) story {
	f := history.Fault{
		ID: len(st), Began: from, Spec: scenario.Fault{Do: do, Target: scenario.Target{Role: role}},
		Nodes: []string{host},
	}
	undone := f
	undone.Undone = true
	return append(st, history.Event{At: from, Fault: &f}, history.Event{At: until, Fault: &undone})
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
	paused := late.fault(9*s, 30*s, scenario.Pause, scenario.Host, "h2")
	if got := paused.record().RollbackTime("", "bad", 10*s, Forever); *got != 2 {
		t.Errorf("with h2 paused got %v, want 2", *got)
	}
}

func TestThe99thPercentileOfFewIsTheWorst(t *testing.T) {
	if got := SpreadOf([]time.Duration{3 * s, 1 * s, 9 * s, 2 * s}); *got.P50 != 2 || *got.P99 != 9 {
		t.Errorf("got p50 %v and p99 %v, want 2 and 9", *got.P50, *got.P99)
	}
}

func TestCosts(t *testing.T) {
	c := &Commits{SwitchesPerHost: Of(4)}
	c.SetCosts(Costs{SizeBytes: 100, Builds: 5, Sent: []float64{0.1, 0.5, 0.51, 1}, HostBytes: []int64{100, 300}, StoreBytes: []int64{50, 150}})
	if *c.WholeUploads != 2 || *c.HostWrittenCopies != 0.5 || *c.StoreWrittenCopies != 0.2 {
		t.Errorf("got %v whole uploads, and %v and %v copies", *c.WholeUploads, *c.HostWrittenCopies, *c.StoreWrittenCopies)
	}
	c = &Commits{SwitchesPerHost: Of(4)}
	if c.SetCosts(Costs{SizeBytes: 100, Builds: 5}); c.WholeUploads != nil || c.HostWrittenCopies != nil || c.StoreWrittenCopies != nil {
		t.Errorf("what was not measured has a figure: %+v", c)
	}
}
