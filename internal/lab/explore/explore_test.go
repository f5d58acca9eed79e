package explore

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestNoSeedBreaksAPromise(t *testing.T) {
	const parts, seedsEach = 8, 20
	var lock sync.Mutex
	total := Counts{}
	t.Run("seeds", func(t *testing.T) {
		for part := range uint64(parts) {
			t.Run(fmt.Sprint("from ", part*seedsEach), func(t *testing.T) {
				t.Parallel()
				for seed := part * seedsEach; seed < (part+1)*seedsEach; seed++ {
					report := Run(seed, Mix{GoingBack: false}, nil) // That has a test of its own.
					for _, violation := range report.Violations {
						t.Errorf("%s; replay with `fleetwave-lab explore --without going-back --seed %d`", violation, seed)
					}
					lock.Lock()
					total.Add(report.Counts)
					lock.Unlock()
				}
			})
		}
	})
	for _, what := range []string{
		Faults, OutagesBegun, Elections, Successes, Rollbacks, Withdrawals, StopsFirst, TurnsGiven, CanaryPasses, CanaryFailures,
		StageEntries, LateVerdicts, SettingsChanges, BarsLifted, Merges, RevertsByHand, ForcePushes, ReplicasBehind, Culprits, RevertsPushed,
	} {
		if total[what] == 0 {
			t.Errorf("the seeds had no %s", what)
		}
	}
}

func TestOperatorsGoBackToNamedReleasesAndSecrets(t *testing.T) {
	t.Parallel()
	total := Counts{}
	for seed := range uint64(8) {
		report := Run(seed, Mix{GoingBack: true, Settings: true}, nil)
		for _, violation := range report.Violations {
			t.Errorf("%s; replay with `fleetwave-lab explore --with going-back,settings --seed %d`", violation, seed)
		}
		total.Add(report.Counts)
	}
	if total[SecretRollbacks] == 0 || total[Withdrawals] == 0 {
		t.Errorf("the seeds had only %v", total)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		if first, second := Run(seed, nil, nil), Run(seed, nil, nil); first.Digest != second.Digest {
			t.Errorf("seed %d gave the digests %x and %x", seed, first.Digest, second.Digest)
		}
	}
}

// No seed has this: a host misses a success only in a large fleet, and every store's fault ends soon.
func TestAHostThatCanFetchNothingRunsAnOlderGoodBuild(t *testing.T) {
	t.Parallel()
	starveAndCrash(t, 2)
}

func TestAHostThatHasMissedManySuccessesRunsItsOldBuild(t *testing.T) {
	t.Parallel()
	starveAndCrash(t, 7)
}

// starveAndCrash has a host miss some successes, and then lose its program.
func starveAndCrash(t *testing.T, missed int) {
	w := newRun(1, stormPace, nil)
	w.spec.Policy = &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000, DeadlineMs: deadline.Milliseconds()}
	w.populate(fleetSize{controllers: 3, relays: 2, hosts: 200, builders: 1})
	h := w.hosts[0]
	for n := range missed + 1 {
		h.starved = n > 0
		w.people.mergeFix()
		if !w.runUntil(5*deadline, func() bool { return w.service().Stable().GetBuild() == w.source.tree().id }) {
			t.Fatalf("a commit has not shipped; violations: %v", w.violations)
		}
	}
	h.CrashServing(serviceName)
	if !w.runUntil(30*time.Second, func() bool { return h.serving().GetHealthy() }) || w.counts[OlderStarts] == 0 {
		t.Errorf("the host serves {%v}, after %d activations of an older build", h.serving(), w.counts[OlderStarts])
	}
	h.starved = false
	if w.converge(); w.failed() {
		t.Error(w.violations)
	}
}

func TestARollbackInAnOutageOfStartsStopsOneHealthyProgramOrNone(t *testing.T) {
	t.Parallel()
	rollBackInAnOutageOfStarts(t, true, 0)
	rollBackInAnOutageOfStarts(t, false, 1)
}

func rollBackInAnOutageOfStarts(t *testing.T, neverStopFirst bool, stops int) {
	w := newRun(1, stormPace, nil)
	w.spec.Policy = &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000, DeadlineMs: deadline.Milliseconds(), RollbackDeadlineMs: 15_000}
	w.spec.Policy.NeverStopFirst = neverStopFirst
	w.populate(fleetSize{controllers: 1, relays: 1, hosts: 4, builders: 1})
	w.people.mergeFix()
	w.converge()
	first := w.service().Stable()
	w.people.apply(false, true)
	if !w.runUntil(deadline, func() bool { return w.service().Stable().Id != first.Id }) {
		t.Fatalf("the settings have not shipped; violations: %v", w.violations)
	}
	w.playOutage(scenario.OfStart, time.Minute)
	w.people.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	if w.pass(time.Minute); w.counts[StopsFirst] != stops || w.failed() {
		t.Errorf("%d programs have made way; violations: %v", w.counts[StopsFirst], w.violations)
	}
}

func TestIncidentsOfEachKind(t *testing.T) {
	t.Parallel()
	s := Shift{seed: 1, length: 15 * time.Minute, longest: 5 * time.Minute}
	for i, of := range []string{scenario.OfStart, scenario.OfHealth, scenario.OfBuilds} {
		from := time.Duration(i+1) * 4 * time.Minute
		s.incidents = append(s.incidents, incident{of: of, spells: []spell{{from: from, to: from + time.Minute}}})
	}
	r := RunIncidents(s, nil)
	if len(r.Violations) > 0 || len(r.ToSuccess) != len(s.incidents) {
		t.Errorf("%d of %d incidents were followed by a success; violations: %v", len(r.ToSuccess), len(s.incidents), r.Violations)
	}
	if wrong := r.Counts[WrongReverts]; wrong > 0 {
		t.Errorf("what is sound was convicted %d times", wrong)
	}
}
