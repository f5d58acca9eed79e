package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
)

var passes = rollout.Finding{Result: rollout.Good}

func ratioOver(window string) *api.Comparison {
	spec := ratioOf(1.5)
	spec.Query, spec.LooksBackMs = `sum(increase(errors{host=~"$hosts"}[`+window+`]))`, nil
	return spec
}

func passingIfMissing(spec *api.Comparison) *api.Comparison {
	spec.PassIfMissing = true
	return spec
}

// One bake is too small a part of five minutes for the fault to show in.
func TestAWaveWaitsUntilItsComparisonSeesOnlyTheNewBuild(t *testing.T) {
	spec := ratioOver("5m")
	spec.MaxRatio = new(5.0)
	r := newGaugeRig(t, spec, 5*time.Minute, func(_ *rig, h *host) bool { return h.serving.GetCommit() == "bad" })
	r.land("bad")
	r.untilWave(1)
	bad := r.Svc().Running()
	if wantCause(t, r.ending(bad), api.Cause_CAUSE_VERDICT); len(bad.Waves) != 1 {
		t.Errorf("it has had %d waves", len(bad.Waves))
	}
}

func TestAWindowBeginsAfterWhatARuleLooksBackAt(t *testing.T) {
	spec := ratioOver("$window")
	spec.LooksBackMs = new(time.Minute.Milliseconds())
	r := newGaugeRig(t, spec, 20*time.Second, neverHigh)
	last := map[int]*rollout.Analysis{}
	r.compare = func(q *rollout.Analysis) rollout.Finding { last[q.Wave] = q; return passes }
	wantSuccess(t, r.ending(r.ship("v2")))
	for wave, q := range last {
		if q.Window < 20*time.Second || q.Window+time.Minute > q.SinceSwitch {
			t.Errorf("wave %d passed on a window of %v, %v after its switch", wave, q.Window, q.SinceSwitch)
		}
	}
}

func TestAPromotionCutsTheLookBackShort(t *testing.T) {
	r := newGaugeRig(t, ratioOver("5m"), 5*time.Minute, neverHigh)
	v2 := r.ship("v2")
	r.untilWave(1)
	r.runFor(time.Minute)
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Action: api.SteerRequest_ACTION_PROMOTE, Rollout: v2.Id}}})
	if r.runFor(5 * time.Second); len(v2.Waves) != 2 {
		t.Errorf("it is waiting for %s", r.waitingFor())
	}
}

func TestANewLeaderComparesTheLastWaveWithTheRecordedFigure(t *testing.T) {
	r := newGaugeRig(t, byRatio, 20*time.Second, neverHigh)
	compared := false
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.ForFigure {
			return rollout.Finding{Result: rollout.Good, Value: float64(7 + len(r.Svc().Running().Waves))}
		}
		if compared = q.Wave == 2; compared && q.Old.Figure.GetValue() != 7 {
			t.Errorf("the last wave is compared with %v", q.Old.Figure)
		}
		return passes
	}
	v2 := r.ship("v2")
	r.untilWave(1)
	r.elect()
	if wantSuccess(t, r.ending(v2)); !compared {
		t.Error("the last wave was not compared")
	}
}

func TestTheFirstWaveWaitsForTheStableFigure(t *testing.T) {
	for name, c := range map[string]struct {
		spec   *api.Comparison
		answer rollout.Finding
	}{
		"no data":                  {ratioOver("$window"), rollout.Finding{}},
		"no answer, under pass":    {passingIfMissing(ratioOver("$window")), rollout.Finding{Unanswered: true}},
		"late samples, under pass": {passingIfMissing(ratioOver("$window")), rollout.Finding{Late: true}},
	} {
		r := newGaugeRig(t, c.spec, 20*time.Second, neverHigh)
		r.compare = func(*rollout.Analysis) rollout.Finding { return c.answer }
		v2 := r.ship("v2")
		if r.runFor(2 * time.Minute); len(v2.Waves) > 0 || !strings.Contains(r.waitingFor(), "the stable build's figure") {
			t.Errorf("with %s it has %d waves, and waits for %s", name, len(v2.Waves), r.waitingFor())
		}
		c.answer = passes
		wantSuccess(t, r.ending(v2))
	}
}

// Hosts are scraped once a minute, and the bake is 20 s.
func TestTheFiguresWindowGrowsUntilItHasSamples(t *testing.T) {
	r := newGaugeRig(t, passingIfMissing(ratioOver("$window")), 20*time.Second, neverHigh)
	var ofFigure, ofLastWave time.Duration
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Window < 2*time.Minute {
			return rollout.Finding{Late: true}
		} else if q.ForFigure {
			ofFigure = q.Window
		}
		ofLastWave = q.Window
		return passes
	}
	r.runFor(10 * time.Minute)
	if wantSuccess(t, r.ending(r.ship("v2"))); ofFigure == 0 || ofLastWave != ofFigure {
		t.Errorf("a window of %v was compared with one of %v", ofLastWave, ofFigure)
	}
}

// A counter of errors has no series until the first error.
func TestAFigureThatOnlyTheNewHostsHaveNeverPasses(t *testing.T) {
	r := newGaugeRig(t, passingIfMissing(ratioOver("$window")), 20*time.Second, neverHigh)
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		return rollout.Finding{OnlyOldIsMissing: is("failing")(nil, q.New.Build)}
	}
	wantSuccess(t, r.ending(r.ship("sound")))
	failing := r.ship("failing")
	if wantCause(t, r.ending(failing), api.Cause_CAUSE_STALLED); len(failing.Waves) != 1 || !strings.Contains(failing.Ending.Reason, "or vector(0)") {
		t.Errorf("the rollout is %v", failing)
	}
}

func TestAFixDoesNotWaitForTheFigureOfAStableBuildThatIsDown(t *testing.T) {
	r := newGaugeRig(t, ratioOver("$window"), 20*time.Second, neverHigh)
	stable := r.Svc().Stable().Id
	r.lie = func(a *api.Aggregate) {
		for _, set := range a.Facts {
			if set.Fact.Kind == api.Fact_KIND_HEALTHY && set.Fact.Subject == stable {
				set.Hosts = nil
			}
		}
	}
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.ForFigure || q.Old.Build != "" {
			return rollout.Finding{OnlyOldIsMissing: !q.ForFigure}
		}
		return passes
	}
	wantSuccess(t, r.ending(r.ship("fix")))
}

// The leader that opened its first wave was of a release that recorded no figures.
func TestARolloutThatBeganWithoutAFigureIsNeitherStuckNorUnjudged(t *testing.T) {
	for wave := 1; wave <= 2; wave++ {
		r := newGaugeRig(t, byRatio, 20*time.Second, neverHigh)
		r.rejects = func(cmd *api.Command) error {
			if open := cmd.GetOpenWave(); open != nil {
				open.Baseline = nil
			}
			return nil
		}
		r.land("sound")
		r.untilWave(wave)
		first := r.Svc().Running()
		r.rejects = nil
		r.elect()
		r.untilShipped("sound")
		if succeeded := first.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED; succeeded != (wave == 1) || len(r.Svc().Bars) > 0 {
			t.Errorf("from wave %d it ended with %v", wave, first.Ending)
		}
	}
}
