package state_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func applyPolicy(l *Log, change func(*api.Policy)) {
	spec := proto.CloneOf(l.Svc().Spec)
	change(spec.Policy)
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestKeepTakesARolloutOverWithItsOwnBake(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() {
		applyPolicy(l, func(p *api.Policy) { p.BakeMs = 300_000 })
		baking(l, "v2")
	}))
	if r := l.Svc().Running(); r.Policy.BakeMs != 300_000 || r.PausedBy != "" {
		t.Errorf("it bakes for %d ms, and is paused by %q", r.Policy.BakeMs, r.PausedBy)
	}
}

func TestKeepPausesARolloutWhoseChecksAreLost(t *testing.T) {
	compare := func(p *api.Policy) {
		p.BakeMs, p.Comparisons = 60_000, []*api.Comparison{{Name: "errors", Command: []string{"check-errors"}, IntervalMs: 10_000}}
	}
	for name, c := range map[string]struct {
		appliedAgain, fromTheLastRelease bool
		lost                             string
	}{"comparisons": {lost: "comparisons"}, "applied again": {appliedAgain: true}, "0.3.0": {fromTheLastRelease: true, lost: "policy"}} {
		l := New(t, 3, nil)
		shipped(l, "v1")
		last := restoredAfter(l, func() { applyPolicy(l, compare); baking(l, "v2") })
		if strings.Contains(last.String(), "check-errors") {
			t.Error("hosts are told the command")
		}
		if c.appliedAgain {
			applyPolicy(l, compare)
		} else if c.fromTheLastRelease {
			last.RunningPolicy, last.RunningComparisons = nil, nil
		}
		kept(l, last)
		r := l.Svc().Running()
		if (r.PausedBy == "") != (c.lost == "") || !strings.Contains(r.PausedBy, c.lost) || c.appliedAgain && len(r.Policy.Comparisons) != 1 {
			t.Errorf("%s: it is paused by %q, and compares %v", name, r.PausedBy, r.Policy.Comparisons)
		}
	}
}

func TestARolloutIsNotResumedWithoutTheComparisonsThatCameBackAfterKeep(t *testing.T) {
	compare := func(p *api.Policy) {
		p.BakeMs, p.Comparisons = 60_000, []*api.Comparison{{Name: "errors", Command: []string{"check-errors"}, IntervalMs: 10_000}}
	}
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() { applyPolicy(l, compare); baking(l, "v2") }))
	resume := func() *api.Command { return steerBy("ann", l.Svc().Running().Id, api.SteerRequest_ACTION_RESUME) }
	applyPolicy(l, compare)
	rejected(l, resume(), "would not make the comparisons")
	applyPolicy(l, func(p *api.Policy) { p.Comparisons = nil })
	l.Must(resume())

	// An operator's own pause ends whatever the file says.
	l.Must(steerBy("ann", l.Svc().Running().Id, api.SteerRequest_ACTION_PAUSE))
	applyPolicy(l, compare)
	l.Must(resume())
}

func TestKeepPausesARolloutThatWouldBeComparedWithItself(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	applyPolicy(l, func(p *api.Policy) {
		p.BakeMs, p.Comparisons = 60_000, []*api.Comparison{{
			Name: "errors", Prometheus: "http://prometheus.test", Query: `errors{host=~"$hosts"}`, MaxRatio: new(1.5), IntervalMs: 10_000,
		}}
	})
	kept(l, restoredAfter(l, func() { baking(l, "v2") }))
	if pausedBy := l.Svc().Running().PausedBy; !strings.Contains(pausedBy, "baseline") {
		t.Errorf("it is paused by %q", pausedBy)
	}
}
