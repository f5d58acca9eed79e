package rollout_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestComparisonsTellBadDataFromMissingData(t *testing.T) {
	const good, bad, missing = rollout.Good, rollout.Bad, rollout.Missing
	for name, c := range map[string]struct {
		// The last result repeats.
		results       []rollout.Result
		passIfMissing bool
		cause         api.Cause
		waves         int
	}{
		"good":      {results: []rollout.Result{good}, waves: 3},
		"one spike": {results: []rollout.Result{good, bad, good}, waves: 3},
		"late data": {results: append(make([]rollout.Result, 20), good), waves: 3},
		"bad":       {results: []rollout.Result{good, bad}, cause: api.Cause_CAUSE_VERDICT, waves: 1},
		"bad across a gap": {
			results: []rollout.Result{bad, missing, bad, good}, cause: api.Cause_CAUSE_VERDICT, waves: 1,
		},
		"good, and then missing": {results: []rollout.Result{good, missing}, cause: api.Cause_CAUSE_DEADLINE, waves: 1},
		"missing, and let pass":  {results: []rollout.Result{missing}, passIfMissing: true, waves: 3},
		"bad, and then no answer": {
			results: []rollout.Result{bad, missing}, passIfMissing: true, cause: api.Cause_CAUSE_DEADLINE, waves: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			policy := threeWaves()
			policy.Comparisons = []*api.Comparison{{Name: "errors", Command: []string{"check"}, PassIfMissing: c.passIfMissing}}
			r, asked := newRig(t, 20, policy), 0
			r.compare = func(q *rollout.Analysis) rollout.Finding {
				if both := slices.ContainsFunc(q.New.Hosts,
					func(h string) bool { return slices.Contains(q.Old.Hosts, h) }); both != (q.Wave == 3) {
					t.Errorf("wave %d compares %v with %v", q.Wave, q.New, q.Old)
				}
				asked++
				return rollout.Finding{Result: c.results[min(asked, len(c.results))-1], Saw: "what it saw"}
			}
			v1 := r.ship("v1")
			wantCause(t, r.ending(v1), c.cause)
			if len(v1.Waves) != c.waves ||
				!strings.Contains(v1.Ending.Reason+strings.Join(v1.Waves[0].Findings, ""), "what it saw") {
				t.Errorf("the rollout is %v", v1)
			}
			if barred := r.Svc().Barred(statetest.BuildID("v1")) != nil; barred != (c.cause == api.Cause_CAUSE_VERDICT) {
				t.Errorf("barred: %v", barred)
			}
		})
	}
}
