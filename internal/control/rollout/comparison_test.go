package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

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

// newComparisonRig returns a fleet that runs the commit "c1". Its comparison fails whenever isBad says so.
func newComparisonRig(t *testing.T, waves []float64, isBad func(*rollout.Analysis) bool) *rig {
	r := newRig(t, 8, &api.Policy{
		WavesPercent: waves, BakeMs: 20_000, Comparisons: []*api.Comparison{{Name: "errors", Command: []string{"check"}}},
	})
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Old.Build != "" && isBad(q) {
			return rollout.Finding{Result: rollout.Bad}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	r.land("c1")
	r.untilShipped("c1")
	return r
}

func TestAnOutageThatFailsAComparisonInTheLastWaveBarsNothing(t *testing.T) {
	for _, waves := range [][]float64{{100}, {25, 100}} {
		for _, lasts := range []time.Duration{15 * time.Second, 20 * time.Minute} {
			outage, began := false, int64(0)
			// Hosts that run the old build now are as bad. Their past is better, unless the outage fills its window.
			r := newComparisonRig(t, waves, func(q *rollout.Analysis) bool {
				return outage && q.Old.AsOfUnixMs != 0 && q.Old.AsOfUnixMs < began+time.Minute.Milliseconds()
			})
			r.land("c2")
			r.runUntil("the last wave", func() bool { return len(r.Svc().Running().GetWaves()) == len(waves) })
			first := r.Svc().Running()
			outage, began = true, r.Stamp().WallUnixMs
			r.runFor(lasts)
			outage = false
			if wantCause(t, first.Ending, api.Cause_CAUSE_STALLED); len(r.Svc().Bars) > 0 {
				t.Fatalf("with the waves %v, an outage of %v has brought %v", waves, lasts, r.Svc().Bars)
			}
			r.untilShipped("c2")
		}
	}
}

func TestABuildThatFailsAComparisonInALastWaveIsBarredInALaterRollout(t *testing.T) {
	for onlyEverywhere, rollouts := range map[bool]int{false: 2, true: 3} {
		r := newComparisonRig(t, []float64{100}, func(q *rollout.Analysis) bool { return !onlyEverywhere || q.Old.AsOfUnixMs != 0 })
		r.land("c2")
		r.runFor(10 * time.Minute)
		if got := len(r.Svc().Rollouts) - 1; got != rollouts || r.Svc().Barred(statetest.BuildID("c2")) == nil {
			t.Errorf("after %d rollouts, and not %d, the bars are %v", got, rollouts, r.Svc().Bars)
		}
	}
}

// newRigWithAPast returns a fleet whose comparison asks how the hosts do, whichever build they run, as the query in the documents does.
// They do badly while a bad build is on all of them, and that shows for a minute longer.
func newRigWithAPast(t *testing.T, waves []float64, isBad func(*host, string) bool) *rig {
	var badAt []int64
	wasBad := func(at int64) bool {
		return slices.ContainsFunc(badAt, func(bad int64) bool { return bad <= at && at < bad+time.Minute.Milliseconds() })
	}
	r := newComparisonRig(t, waves, func(q *rollout.Analysis) bool {
		return q.Old.AsOfUnixMs != 0 && isBad(nil, q.New.Build) && !wasBad(q.Old.AsOfUnixMs)
	})
	r.afterStep = func() {
		if !slices.ContainsFunc(r.hosts, func(h *host) bool { return !isBad(h, h.serving.GetBuild()) }) {
			badAt = append(badAt, r.Stamp().WallUnixMs)
		}
	}
	return r
}

func TestARetryIsNotComparedWithTheTimeWhenItsOwnBuildRan(t *testing.T) {
	for _, waves := range [][]float64{{100}, {25, 100}} {
		r := newRigWithAPast(t, waves, is("c2"))
		r.land("c2")
		r.runFor(10 * time.Minute)
		if r.Svc().Barred(statetest.BuildID("c2")) == nil {
			t.Fatalf("with the waves %v, the last rollout ended with %v", waves, r.Svc().Latest().Ending)
		}
		r.land("fix")
		r.untilShipped("fix")
	}
}
