package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestComparisonsTellBadDataFromMissingData(t *testing.T) {
	const good, bad, missing = rollout.Good, rollout.Bad, rollout.Missing
	for name, c := range map[string]struct {
		// The last result repeats.
		results       []rollout.Result
		passIfMissing bool
		unusable      bool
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
		"partial, where missing may pass": {
			results: []rollout.Result{missing}, unusable: true, passIfMissing: true, cause: api.Cause_CAUSE_DEADLINE, waves: 1,
		},
		"bad, and then no answer": {
			results: []rollout.Result{bad, missing}, passIfMissing: true, cause: api.Cause_CAUSE_DEADLINE, waves: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			policy := threeWaves()
			policy.Comparisons = []*api.Comparison{{Name: "errors", Command: []string{"check"}, PassIfMissing: c.passIfMissing}}
			r, asked := newRig(t, 20, policy), 0
			r.compare = func(q *rollout.Analysis) rollout.Finding {
				if q.New.Build == statetest.BuildID("v0") {
					return rollout.Finding{Result: good}
				}
				if both := slices.ContainsFunc(q.New.Hosts,
					func(h string) bool { return slices.Contains(q.Old.Hosts, h) }); both != (q.Wave == 3) {
					t.Errorf("wave %d compares %v with %v", q.Wave, q.New, q.Old)
				}
				asked++
				return rollout.Finding{Result: c.results[min(asked, len(c.results))-1], Saw: "what it saw", Unusable: c.unusable}
			}
			wantSuccess(t, r.ending(r.ship("v0")))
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
		WavesPercent: waves, BakeMs: 20_000, Comparisons: []*api.Comparison{{Name: "errors", Command: []string{"check"}, LooksBackMs: notFar}},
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

func TestABuildThatFailsAComparisonInALastWaveIsBarredLaterOnlyBesideAControl(t *testing.T) {
	for onlyEverywhere, rollouts := range map[bool]int{false: 2, true: 3} {
		r := newComparisonRig(t, []float64{100}, func(q *rollout.Analysis) bool {
			return is("c2")(nil, q.New.Build) && (!onlyEverywhere || q.Old.AsOfUnixMs != 0)
		})
		r.land("c2")
		r.runFor(10 * time.Minute)
		if got := len(r.Svc().Rollouts) - 1; got != rollouts || r.awaitsPerson("c2") != onlyEverywhere || (len(r.Svc().Bars) > 0) == onlyEverywhere {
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
		if !r.awaitsPerson("c2") {
			t.Fatalf("with the waves %v, the last rollout ended with %v", waves, r.Svc().Latest().Ending)
		}
		r.land("fix")
		r.untilShipped("fix")
	}
}

// The second commit has the fault of the first, which shows only when every host has it.
func TestABuildIsNotComparedWithTheTimeOfOneThatAwaitsAPerson(t *testing.T) {
	r := newRigWithAPast(t, []float64{25, 100}, is("bad", "on-top"))
	r.land("bad")
	r.runUntil("its last try", func() bool { return r.awaitsPerson("bad") })
	r.land("on-top")
	if r.runFor(10 * time.Minute); !r.awaitsPerson("on-top") {
		t.Fatalf("the last rollout ended with %v", r.Svc().Latest().Ending)
	}
	r.land("fix")
	if r.runFor(time.Minute); r.stageOf("fix") != "live" {
		t.Errorf("the fix is waiting for %s", r.waitingFor())
	}
}

func TestABuildIsNotComparedWithTheTimeOfAnAbortedOne(t *testing.T) {
	r := newRigWithAPast(t, []float64{25, 100}, is("bad", "on-top"))
	r.land("bad")
	r.runUntil("the last bake", func() bool { waves := r.Svc().Running().GetWaves(); return len(waves) == 2 && waves[1].Reached != nil })
	wantCause(t, r.ending(r.abortRolloutOf("bad")), api.Cause_CAUSE_ABORTED)
	r.land("on-top")
	r.Must(thawOrder())
	r.untilWave(1)
	wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_STALLED)
}

const gaugeQuery = `avg(gauge{host=~"$hosts"})`

var (
	// notFar says that a comparison sees no further back than a bake.
	notFar = new(int64(0))

	byRatio   = ratioOf(1.5)
	byLimit   = &api.Comparison{Name: "limit", Prometheus: "http://prometheus", Query: gaugeQuery, Max: new(1.5), LooksBackMs: notFar}
	byCommand = &api.Comparison{Name: "command", Command: []string{"check-the-limit"}, LooksBackMs: notFar}
)

func ratioOf(most float64) *api.Comparison {
	return &api.Comparison{Name: "ratio", Prometheus: "http://prometheus", Query: gaugeQuery, MaxRatio: &most, LooksBackMs: notFar}
}

// newGaugeRig returns a fleet that has run the commit "c1". Each host has a gauge, which is 10 while isHigh says so and
// otherwise 1. The comparison takes the mean over its hosts and the time that it looks back. A command has the limit of byLimit.
func newGaugeRig(t *testing.T, spec *api.Comparison, lookBack time.Duration, isHigh func(*rig, *host) bool) *rig {
	r := newRig(t, 8, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 20_000, Comparisons: []*api.Comparison{spec}})
	highAt := map[string][]int64{}
	r.afterStep = func() {
		for _, h := range r.hosts {
			if isHigh(r, h) {
				highAt[h.Name] = append(highAt[h.Name], r.Stamp().WallUnixMs)
			}
		}
	}
	mean := func(c rollout.Cohort) float64 {
		if c.Figure != nil {
			return c.Figure.GetValue()
		}
		until, high := r.Stamp().WallUnixMs, 0
		for _, name := range c.Hosts {
			from, _ := slices.BinarySearch(highAt[name], until-lookBack.Milliseconds())
			to, _ := slices.BinarySearch(highAt[name], until)
			high += to - from
		}
		return 1 + 9*float64(high)/float64(len(c.Hosts)*int(lookBack/step))
	}
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		limit := byLimit.GetMax()
		if q.MaxRatio != nil {
			limit = *q.MaxRatio * mean(q.Old)
		}
		if !q.ForFigure && mean(q.New) > limit {
			return rollout.Finding{Result: rollout.Bad}
		}
		return rollout.Finding{Result: rollout.Good, Value: mean(q.New)}
	}
	r.land("c1")
	r.untilShipped("c1")
	return r
}

func (r *rig) untilWave(n int) {
	r.T.Helper()
	r.runUntil(fmt.Sprint("wave ", n), func() bool { return len(r.Svc().Running().GetWaves()) == n })
}

// landEveryMinute merges the commits m1, m2 and so on.
func (r *rig) landEveryMinute(minutes int) {
	for i := range minutes {
		r.runFor(time.Minute)
		r.land(fmt.Sprint("m", i+1))
	}
}

func TestAnOutageThatBreaksALimitBarsNothing(t *testing.T) {
	for _, spec := range []*api.Comparison{byLimit, byCommand} {
		for wave := 1; wave <= 2; wave++ {
			for _, minutes := range []int{0, 15} {
				outage := false
				r := newGaugeRig(t, spec, 20*time.Second, func(*rig, *host) bool { return outage })
				r.land("sound")
				r.untilWave(wave)
				first := r.Svc().Running()
				outage = true
				r.runFor(10 * time.Second)
				r.landEveryMinute(minutes)
				outage = false
				r.untilShipped("sound")
				if wantCause(t, first.Ending, api.Cause_CAUSE_STALLED); len(r.Svc().Bars) > 0 {
					t.Errorf("by %s, an outage of %d minutes from wave %d has brought %v", spec.Name, minutes, wave, r.Svc().Bars)
				}
			}
		}
	}
}

func TestABusyBranchGoesOnShippingInALastingOutage(t *testing.T) {
	outage := false
	r := newGaugeRig(t, byRatio, time.Minute, func(*rig, *host) bool { return outage })
	r.land("sound")
	r.untilWave(2)
	outage = true
	if r.landEveryMinute(9); len(r.Svc().Bars) > 0 || r.Svc().CommitByID("sound").Shipped == nil {
		t.Errorf("the bars are %v, and the service is waiting for %s", r.Svc().Bars, r.waitingFor())
	}
}

func TestACommitLateInALastingOutageIsNotBarred(t *testing.T) {
	for after := 300 * time.Second; after <= 360*time.Second; after += 30 * time.Second {
		outage := false
		r := newGaugeRig(t, byRatio, time.Minute, func(*rig, *host) bool { return outage })
		r.land("sound")
		r.untilWave(2)
		outage = true
		r.runFor(after)
		r.land("late")
		if r.runFor(3 * time.Minute); len(r.Svc().Bars) > 0 || r.stageOf("late") != "live" {
			t.Errorf("a commit after %v is %s, and the bars are %v", after, r.stageOf("late"), r.Svc().Bars)
		}
	}
}

func TestABadBuildIsStoppedByALimitWhicheverHostsItHarms(t *testing.T) {
	isBad := func(h *host) bool { return h.serving != nil && h.serving.Commit != "c1" }
	for name, c := range map[string]struct {
		isHigh   func(*rig, *host) bool
		rollouts int
	}{
		"its own": {func(_ *rig, h *host) bool { return isBad(h) }, 1},
		"all":     {func(r *rig, _ *host) bool { return slices.ContainsFunc(r.hosts, isBad) }, 3},
		"all, once all have it": {func(r *rig, _ *host) bool {
			return !slices.ContainsFunc(r.hosts, func(h *host) bool { return !isBad(h) })
		}, 3},
	} {
		for _, spec := range []*api.Comparison{byLimit, byCommand} {
			for _, laterCommits := range []int{0, 8} {
				r := newGaugeRig(t, spec, 20*time.Second, c.isHigh)
				r.land("bad")
				r.landEveryMinute(laterCommits)
				endsItsTries := func(o *api.Rollout) bool {
					return o.Ending.GetCause() == api.Cause_CAUSE_VERDICT || o.Ending.GetAwaitsPerson()
				}
				r.runUntil("its last try", func() bool { return slices.ContainsFunc(r.Svc().Rollouts, endsItsTries) })
				first := slices.IndexFunc(r.Svc().Rollouts, endsItsTries)
				if first != c.rollouts || (len(r.Svc().Bars) > 0) != (name == "its own") || r.Svc().Stable().Commit != "c1" {
					t.Errorf("%s, by %s: the verdict came in rollout %d, and %s is stable", name, spec.Name, first, r.Svc().Stable().Commit)
				}
			}
		}
	}
}

func TestANewLeaderDoesNotAssumeThatTheStableBuildKeptALimit(t *testing.T) {
	outage := false
	r := newGaugeRig(t, byLimit, 20*time.Second, func(*rig, *host) bool { return outage })
	outage = true
	r.land("sound")
	r.runUntil("the third try", func() bool { return len(r.Svc().Rollouts) == 4 && len(r.Svc().Running().GetWaves()) > 0 })
	r.elect()
	wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_STALLED)
}

func TestALaterStagePausesForABaselineToo(t *testing.T) {
	outage := false
	r := newGaugeRig(t, byRatio, time.Minute, func(_ *rig, h *host) bool { return outage && h.Region == "b" })
	r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
	r.land("sound")
	r.runUntil("the second stage", func() bool { return r.Svc().Running().GetStageIndex() == 1 && len(r.Svc().Running().Waves) == 2 })
	outage = true
	r.landEveryMinute(10)
	if stable := r.Svc().StableIn(1).Commit; len(r.Svc().Bars) > 0 || stable == "c1" {
		t.Errorf("the stage runs %s, and the bars are %v", stable, r.Svc().Bars)
	}
}

func TestThePauseIsAsLongAsTheQueryLooksBack(t *testing.T) {
	overTenMinutes := func(most float64) *api.Comparison {
		spec := ratioOf(most)
		spec.Query, spec.LooksBackMs = `sum(increase(errors{host=~"$hosts"}[10m]))`, nil
		return spec
	}
	r := newGaugeRig(t, overTenMinutes(1.25), 10*time.Minute, func(r *rig, _ *host) bool {
		return !slices.ContainsFunc(r.hosts, func(h *host) bool { return h.serving.GetCommit() != "bad" })
	})
	r.land("bad")
	if r.runFor((10 + 2*10 + 15) * time.Minute); !r.awaitsPerson("bad") { // The first figure and each first wave take ten minutes.
		t.Errorf("the bad build's last rollout ended with %v", r.Svc().Latest().Ending)
	}

	outage := false
	r = newGaugeRig(t, overTenMinutes(1.05), 10*time.Minute, func(*rig, *host) bool { return outage })
	r.land("sound")
	r.untilWave(2)
	outage = true
	if r.runFor((15 + 2*10) * time.Minute); len(r.Svc().Bars) > 0 || r.stageOf("sound") != "live" {
		t.Errorf("the sound build's last rollout ended with %v", r.Svc().Latest().Ending)
	}
}

// For a minute after a bad build has run, every host is above the limit.
func TestAFixDoesNotAlwaysFollowTheBadCommitsBeforeIt(t *testing.T) {
	r := newGaugeRig(t, byLimit, time.Minute, func(r *rig, _ *host) bool {
		return !slices.ContainsFunc(r.hosts, func(h *host) bool { return !strings.HasPrefix(h.serving.GetCommit(), "m") })
	})
	r.land("m1")
	r.untilWave(1)
	r.land("m2", "m3", "m4", "m5", "m6", "m7", "m8", "m9")
	r.runUntil("the rollout after the pause", func() bool { return len(r.Svc().Rollouts) == 4 })
	r.land("fix")
	if r.runFor(10 * time.Minute); r.stageOf("fix") != "live" {
		t.Errorf("the fix is waiting for %s", r.waitingFor())
	}
}

func TestAFixIsNotBarredForWhatTheBuildBeforeItDidOnItsHosts(t *testing.T) {
	spec := ratioOf(1.1)
	spec.Query, spec.LooksBackMs = `sum(increase(errors{host=~"$hosts"}[5m]))`, nil
	r := newGaugeRig(t, spec, 5*time.Minute, func(_ *rig, h *host) bool { return h.serving.GetCommit() == "bad" })
	r.land("bad")
	r.runUntil("a bar", func() bool { return len(r.Svc().Bars) > 0 })
	r.land("fix")
	if r.runFor((7 + 2*5) * time.Minute); r.stageOf("fix") != "live" { // Each wave waits out the range.
		t.Errorf("the fix's last rollout ended with %v", r.Svc().Latest().Ending)
	}
}

func (r *rig) allHave(is func(*api.Release) bool) bool {
	return !slices.ContainsFunc(r.hosts, func(h *host) bool { return !h.dead && (h.serving == nil || !is(h.serving)) })
}

// The fault shows only when every host has the build. Its first rollout ends for another reason, before any comparison has failed.
func TestABuildIsNotComparedWithItsOwnUnjudgedLastWave(t *testing.T) {
	for name, spoil := range map[string]func(*rig) (mend func()){
		"a silent host": func(r *rig) func() {
			r.hosts[7].dead = true
			return func() { r.hosts[7].dead = false }
		},
		"no data": func(r *rig) func() {
			compare := r.compare
			r.compare = func(*rollout.Analysis) rollout.Finding { return rollout.Finding{} }
			return func() { r.compare = compare }
		},
	} {
		r := newGaugeRig(t, byRatio, 20*time.Second, func(r *rig, _ *host) bool {
			return r.allHave(func(release *api.Release) bool { return release.Commit == "bad" })
		})
		r.Svc().Spec.Policy.DeadlineMs = 120_000
		r.land("bad")
		r.untilWave(2)
		mend := spoil(r)
		wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_DEADLINE)
		mend()
		if r.runFor(13 * time.Minute); !r.awaitsPerson("bad") {
			t.Errorf("after %s, the last rollout ended with %v", name, r.Svc().Latest().Ending)
		}
	}
}

func TestAGapInTheDataDoesNotStayTheBaseline(t *testing.T) {
	r := newGaugeRig(t, byRatio, 20*time.Second, func(*rig, *host) bool { return false })
	r.Svc().Spec.Policy.DeadlineMs = 120_000
	gapEnds := r.Stamp().WallUnixMs + time.Minute.Milliseconds()
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Old.AsOfUnixMs != 0 && q.Old.AsOfUnixMs < gapEnds {
			return rollout.Finding{}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	r.land("sound")
	if r.untilShipped("sound"); len(r.Svc().Rollouts) != 3 {
		t.Errorf("the commit took %d rollouts", len(r.Svc().Rollouts)-1)
	}
}

// The new settings do harm only when every host has them.
func TestRetriesOfSettingsDoNotProlongThePauseForEver(t *testing.T) {
	r := newGaugeRig(t, ratioOf(1.1), 20*time.Second, func(r *rig, _ *host) bool {
		return r.allHave(func(release *api.Release) bool { return release.Run.Env["MODE"] == "bad" })
	})
	r.applyMode("bad")
	r.runFor(3 * time.Minute)
	r.land("sound")
	if r.runFor(15 * time.Minute); r.stageOf("sound") != "live" || len(r.Svc().DueChanges()) > 0 {
		t.Errorf("after %d rollouts the commit is %s, and the service is waiting for %s", len(r.Svc().Rollouts), r.stageOf("sound"), r.waitingFor())
	}
}

func TestACommitGoesAheadOfSettingsThatKeepLackingData(t *testing.T) {
	r := newGaugeRig(t, byRatio, 20*time.Second, func(*rig, *host) bool { return false })
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Wave == 2 && q.New.Build == q.Old.Build {
			return rollout.Finding{}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	r.Svc().Spec.Policy.DeadlineMs = 120_000
	r.applyMode("new")
	r.untilWave(2)
	r.land("next")
	r.untilShipped("next")
}

// One outage lasts. Some of the questions about the stable build time out in it.
func TestNoAnswerAboutTheStableBuildDoesNotShowThatItKeptALimit(t *testing.T) {
	for name, timesOut := range map[string]func(waves int) bool{
		"beside the new one": func(waves int) bool { return waves > 0 },
		"alone":              func(waves int) bool { return waves == 0 },
	} {
		outage := false
		r := newGaugeRig(t, byLimit, 20*time.Second, func(*rig, *host) bool { return outage })
		compare := r.compare
		r.compare = func(q *rollout.Analysis) rollout.Finding {
			if q.New.Build == q.Old.Build && timesOut(len(r.Svc().Running().Waves)) {
				return rollout.Finding{}
			}
			return compare(q)
		}
		outage = true
		r.land("sound")
		if r.runFor(15 * time.Minute); len(r.Svc().Bars) > 0 {
			t.Errorf("without an answer %s, the outage has brought %v", name, r.Svc().Bars)
		}
	}
}

func TestABadBuildIsBarredByALimitThatNeverHasDataOfTheStableOne(t *testing.T) {
	mayLackData := fleet.ShallowCopy(byLimit)
	mayLackData.PassIfMissing = true
	r := newGaugeRig(t, mayLackData, 20*time.Second, func(*rig, *host) bool { return false })
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.New.Build == q.Old.Build {
			return rollout.Finding{}
		}
		return rollout.Finding{Result: rollout.Bad}
	}
	r.land("bad")
	if r.runUntil("a bar", func() bool { return len(r.Svc().Bars) > 0 }); len(r.Svc().Rollouts) != 2 {
		t.Errorf("the bar took %d rollouts", len(r.Svc().Rollouts)-1)
	}
}

func TestABuildIsNotComparedWithALastWaveThatABareMajorityEnded(t *testing.T) {
	r := newGaugeRig(t, byRatio, 20*time.Second, func(r *rig, _ *host) bool {
		return r.allHave(func(release *api.Release) bool { return release.Commit == "bad" })
	})
	r.Svc().Spec.Policy.DeadlineMs = 400_000 // longer than the pause
	r.land("bad")
	r.untilWave(2)
	r.hosts[7].dead, r.cannotMakeDurable = true, true
	wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_UNCONFIRMED)
	r.hosts[7].dead, r.cannotMakeDurable = false, false
	r.elect()
	if r.runFor(7 * time.Minute); !r.awaitsPerson("bad") {
		t.Errorf("the last rollout ended with %v", r.Svc().Latest().Ending)
	}
}

// newRigThatLacksData returns a fleet with a single wave. Its comparison passes, but has no data of a release of which lacks says so.
func newRigThatLacksData(t *testing.T, lacks func(*api.Release) bool) *rig {
	r := newComparisonRig(t, []float64{100}, func(*rollout.Analysis) bool { return false })
	r.Svc().Spec.Policy.DeadlineMs = 120_000
	r.compare = func(*rollout.Analysis) rollout.Finding {
		if lacks(r.Svc().Latest().Release) {
			return rollout.Finding{}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	return r
}

func TestACommitThatKeepsLackingDataDoesNotHoldBackAnOlderOne(t *testing.T) {
	r := newRigThatLacksData(t, func(release *api.Release) bool { return release.Commit == "mute" })
	r.land("sound", "mute")
	r.untilShipped("sound")
}

func TestACommitThatKeepsLackingDataDoesNotHoldBackSettings(t *testing.T) {
	gap := true
	r := newRigThatLacksData(t, func(release *api.Release) bool { return gap || release.Commit == "mute" })
	r.applyMode("new")
	r.untilWave(1)
	r.land("mute")
	wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_DEADLINE)
	gap = false
	r.runUntil("the new settings", func() bool { return r.Svc().Stable().Run.Env["MODE"] == "new" })
}

// The query has data only while there are errors, and the build causes them on every host.
func TestABuildThatHarmsTheOldHostsIsStoppedByALimitThatMayLackData(t *testing.T) {
	mayLackData := fleet.ShallowCopy(byLimit)
	mayLackData.PassIfMissing = true
	r := newGaugeRig(t, mayLackData, 20*time.Second, func(r *rig, _ *host) bool {
		return slices.ContainsFunc(r.hosts, func(h *host) bool { return h.serving.GetCommit() == "bad" })
	})
	compare := r.compare
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if found := compare(q); found.Result == rollout.Bad {
			return found
		}
		return rollout.Finding{}
	}
	r.land("bad")
	if r.runFor(7 * time.Minute); !r.awaitsPerson("bad") {
		t.Errorf("the last rollout ended with %v", r.Svc().Latest().Ending)
	}
}

// newRigWhoseQueriesTimeOut returns a fleet with a limit that may lack data. Everything breaks it, but a query about the stable build
// times out if timesOut says so of the number of open waves.
func newRigWhoseQueriesTimeOut(t *testing.T, timesOut func(waves int) bool) *rig {
	mayLackData := fleet.ShallowCopy(byLimit)
	mayLackData.PassIfMissing = true
	r := newGaugeRig(t, mayLackData, 20*time.Second, func(*rig, *host) bool { return false })
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.New.Build == q.Old.Build && timesOut(len(r.Svc().Running().GetWaves())) {
			return rollout.Finding{Unanswered: true}
		}
		return rollout.Finding{Result: rollout.Bad}
	}
	return r
}

func TestATimeoutDoesNotPassForTheEmptyAnswerThatALimitAllows(t *testing.T) {
	for name, timesOut := range map[string]func(waves int) bool{
		"beside the new one": func(waves int) bool { return waves > 0 },
		"alone":              func(waves int) bool { return waves == 0 },
	} {
		r := newRigWhoseQueriesTimeOut(t, timesOut)
		r.land("sound")
		if r.runFor(15 * time.Minute); len(r.Svc().Bars) > 0 {
			t.Errorf("without an answer about the stable build %s, the outage has brought %v", name, r.Svc().Bars)
		}
		r.compare = func(*rollout.Analysis) rollout.Finding { return rollout.Finding{} }
		r.untilShipped("sound")
	}
}

func TestABadBuildIsBarredOnceAQueryAboutTheStableOneIsAnsweredAgain(t *testing.T) {
	for _, noData := range []rollout.Finding{{}, {Unanswered: true}} {
		r, ofStable := newGaugeRig(t, byLimit, 20*time.Second, func(*rig, *host) bool { return false }), noData
		r.compare = func(q *rollout.Analysis) rollout.Finding {
			if q.New.Build == q.Old.Build {
				return ofStable
			}
			return rollout.Finding{Result: rollout.Bad}
		}
		r.land("bad")
		if r.runFor(7 * time.Minute); len(r.Svc().Bars) > 0 || r.Svc().Stable().Commit != "c1" {
			t.Errorf("without data, the last rollout ended with %v", r.Svc().Latest().Ending)
		}
		ofStable = rollout.Finding{Result: rollout.Good}
		if r.runFor(6 * time.Minute); r.Svc().Barred(statetest.BuildID("bad")) == nil {
			t.Errorf("with data, the last rollout ended with %v", r.Svc().Latest().Ending)
		}
	}
}

// hiddenRatioOf returns a comparison that was stored before it had to state how far it looks back.
func hiddenRatioOf(most float64) *api.Comparison {
	spec := ratioOf(most)
	spec.Query, spec.LooksBackMs = `avg(job:gauge{host=~"$hosts"})`, nil
	return spec
}

// The fix's first wave takes the hosts that have just had the bad build.
func TestAFixIsNotBarredByAComparisonThatHidesHowFarItLooksBack(t *testing.T) {
	r := newGaugeRig(t, hiddenRatioOf(1.1), 5*time.Minute, func(_ *rig, h *host) bool { return h.serving.GetCommit() == "bad" })
	r.land("bad")
	r.runUntil("a bar", func() bool { return len(r.Svc().Bars) > 0 })
	r.land("fix")
	if r.runFor(17 * time.Minute); r.Svc().Barred(statetest.BuildID("fix")) != nil || r.stageOf("fix") != "live" {
		t.Errorf("the fix's last rollout ended with %v", r.Svc().Latest().Ending)
	}
}

// The fault shows only when every host has it.
func TestABadBuildIsNotComparedWithItselfHoweverFarTheComparisonLooksBack(t *testing.T) {
	stated := ratioOf(1.1)
	stated.LooksBackMs = new(20 * time.Minute.Milliseconds())
	for looksBack, spec := range map[time.Duration]*api.Comparison{10 * time.Minute: hiddenRatioOf(1.25), 20 * time.Minute: stated} {
		r := newGaugeRig(t, spec, looksBack, func(r *rig, _ *host) bool {
			return r.allHave(func(release *api.Release) bool { return release.Commit == "bad" })
		})
		r.land("bad")
		r.untilWave(1)
		wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_STALLED)
		// Each of two more rollouts waits for the marks of the last to clear, and then for its first wave.
		if r.runFor(25*time.Minute + 4*fleet.MostLookBack(r.Svc().Spec.Policy)); !r.awaitsPerson("bad") {
			t.Errorf("looking back for %v, the last rollout ended with %v", looksBack, r.Svc().Latest().Ending)
		}
	}
}

// The first rollout begins in an outage, and a bare majority ends it. An hour after the outage comes a build that is bad once every host has it.
func TestABuildIsNotComparedWithAnOutageLongPast(t *testing.T) {
	outage := false
	r := newGaugeRig(t, byRatio, 20*time.Second, func(r *rig, _ *host) bool {
		return outage || r.allHave(func(release *api.Release) bool { return release.Commit == "bad" })
	})
	r.Svc().Spec.Policy.DeadlineMs = 120_000
	outage = true
	r.runFor(time.Minute)
	shipped := r.ship("sound")
	r.untilWave(2)
	r.hosts[7].dead, r.cannotMakeDurable = true, true
	wantCause(t, r.ending(shipped), api.Cause_CAUSE_UNCONFIRMED)
	outage, r.hosts[7].dead, r.cannotMakeDurable = false, false, false
	r.elect()
	r.runFor(time.Hour)
	r.land("bad")
	if r.runFor(10 * time.Minute); r.stageOf("bad") == "live" {
		t.Errorf("the bad build's rollout ended with %v", r.Svc().Latest().Ending)
	}
}

// The first commit goes bad after its success, and is rolled back. The next has the same fault from its start.
func TestABuildIsNotComparedWithTheTimeOfAWithdrawnOne(t *testing.T) {
	aged := false
	r := newGaugeRig(t, byRatio, 3*time.Minute, func(r *rig, _ *host) bool {
		return aged && r.allHave(func(release *api.Release) bool { return release.Commit != "c1" })
	})
	r.land("bad")
	r.untilShipped("bad")
	withdrawn := r.Svc().Latest()
	aged = true
	r.runFor(6 * time.Minute)
	r.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: withdrawn.Id}}})
	r.runUntil("the withdrawal", func() bool { return r.Svc().Stable().Commit == "c1" })
	r.land("on-top")
	r.Must(thawOrder())
	r.untilWave(1)
	wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_STALLED)
}
