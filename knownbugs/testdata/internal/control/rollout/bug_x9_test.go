package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The suspect fails for the last time, its parent starts, and only then do the failures reach the leader. The hosts run version 0.1.0.
func TestBugX9ALateReportHidesThatTheParentStartedTooLate(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	for _, h := range r.hosts {
		h.released = true
	}
	r.crashes = is("sound")
	r.delayControls()
	r.lie = func(a *api.Aggregate) {
		if run := r.Svc().Line().Head().Canaries.Running; run.GetRound() > 0 && r.Time.Milliseconds() < run.Opened.GetFleetMs()+(6*time.Second).Milliseconds() {
			a.Facts = slices.DeleteFunc(a.Facts, func(set *api.FactSet) bool { return set.Fact.Subject == run.Id })
		}
	}
	r.land("sound")
	r.runUntil("a round of a trial", func() bool { return r.Svc().Line().Head().Canaries.Last.GetRound() > 0 })
	if r.Svc().Line().Head().Canaries.Last.Outlasted {
		t.Error("the round has counted")
	}
}
