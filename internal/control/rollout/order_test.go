package rollout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// These tests are about what came first in a round of a trial: the parent's start, or the suspect's failure.

// inTrialFor returns the suspect's run if a round of a trial is open, and for how long it has been.
func (r *rig) inTrialFor() (*api.CanaryRun, time.Duration) {
	if run := r.Svc().Line().Head().Canaries.Running; run.GetRound() > 0 && run.Opened != nil {
		return run, r.Time - fleet.Millis(run.Opened.FleetMs)
	}
	return nil, 0
}

func (r *rig) firstRoundCounts() bool {
	r.T.Helper()
	r.runUntil("a round of a trial", func() bool { return r.Svc().Line().Head().Canaries.Last.GetRound() > 0 })
	return r.Svc().Line().Head().Canaries.Last.Outlasted
}

// failOnce has a commit fail its first run by accident, and so become a suspect.
func (r *rig) failOnce(id string) {
	r.crashes = is(id)
	r.land(id)
	r.runUntil("a first failure", func() bool { return len(r.runsOf(id)) > 0 })
	r.crashes = is()
}

func (r *rig) releaseAll() {
	for _, h := range r.hosts {
		h.released = true
	}
}

func TestALateReportFromAHostOfVersion010DoesNotHideThatTheParentStartedTooLate(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.releaseAll()
	r.crashes = is("sound")
	r.delayControls()
	r.lie = func(a *api.Aggregate) {
		if run, open := r.inTrialFor(); run != nil && open < 6*time.Second {
			a.Facts = slices.DeleteFunc(a.Facts, func(set *api.FactSet) bool { return set.Fact.Subject == run.Id })
		}
	}
	if r.land("sound"); r.firstRoundCounts() {
		t.Error("the round has counted")
	}
}

func TestOnHostsOfVersion010ACulpritLosesTwoRoundsSideBySideAndTwoWithItsParentFirst(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.releaseAll()
	r.crashes = is("bad")
	r.land("bad")
	r.runFor(time.Minute)
	var counted []bool
	for _, run := range r.runsOf("bad")[1:] {
		counted = append(counted, run.Outlasted)
	}
	if !r.Svc().Line().Head().Convicted || !slices.Equal(counted, []bool{false, false, true, true}) {
		t.Errorf("its runs are %v", r.runsOf("bad"))
	}
}

// The suspect's requests fail as it starts, and its host's proof of that is held up until the parent is healthy.
func TestRequestsThatFailedBeforeTheParentStartedDoNotCount(t *testing.T) {
	for name, recovered := range map[string]bool{"they recover": true, "they go on failing": false} {
		t.Run(name, func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
			r.Svc().Spec.Policy.BakeMs = 20_000
			r.failOnce("suspect")
			r.delayControls()
			delay := r.afterStep
			r.afterStep = func() {
				delay()
				_, open := r.inTrialFor()
				for _, h := range r.hosts {
					h.worse, h.recovered = h.serving.GetCommit() == "suspect", recovered
					h.mute = h.worse && open < 6*time.Second
				}
			}
			if counts := r.firstRoundCounts(); counts == recovered {
				t.Errorf("the runs are %v", r.runsOf("suspect"))
			}
		})
	}
}

// The suspect's hosts have had errors in the round's first 4 s. The parent starts after 5 s, and a finding takes effect only after that.
func TestAComparisonInATrialLooksOnlyAtTheTimeSinceTheParentWasHealthy(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.compareCanaries(highFor("nothing"))
	r.failOnce("sound")
	r.delayControls()
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if run, open := r.inTrialFor(); q.Rollout == run.GetId() && len(q.Old.Hosts) > 0 && open-q.Window < 4*time.Second {
			return rollout.Finding{Result: rollout.Bad}
		} else if len(q.Old.Hosts) == 0 {
			return rollout.Finding{Result: rollout.Missing}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	r.runUntil("the commit's fate", func() bool { return r.Culprits() != nil || r.Svc().CommitByID("sound").Shipped != nil })
	r.wantNobodyBlamed()
}

// prepareControlsSlowly has each parent's host take the order at once, and run the program 5 s later.
func (r *rig) prepareControlsSlowly() {
	preparing := map[string]*roaring.Bitmap{}
	r.afterStep = func() {
		clear(preparing)
		for _, run := range r.Svc().CurrentCanaryRuns() {
			for _, h := range r.hosts {
				if run.Control && run.Id == h.serving.GetRollout() && r.Time < fleet.Millis(run.Opened.FleetMs)+5*time.Second {
					if h.serving = nil; !h.released {
						preparing[run.Id] = roaring.BitmapOf(h.Number)
					}
				}
			}
		}
	}
	r.lie = func(a *api.Aggregate) {
		for run, hosts := range preparing {
			a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_PREPARING, Subject: run}, Hosts: fleet.EncodeHosts(hosts)})
		}
	}
}

func TestAParentThatIsStillBeingPreparedHasNotStarted(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("bad")
	r.prepareControlsSlowly()
	if r.land("bad"); r.firstRoundCounts() {
		t.Error("the round has counted")
	}
	r.runUntil("a conviction", func() bool { return r.Svc().Line().Head().Convicted })
	for i, run := range r.Svc().CanaryRuns {
		if run.Outlasted && run.Opened.FleetMs < r.Svc().CanaryRuns[i+1].Opened.FleetMs+5000 {
			t.Errorf("a round counted in which the suspect ran first: %v", run)
		}
	}
}

func TestHostsThatLeaveOutLatencyAndCannotDateErrorsAlsoHoldTwoRoundsSideBySide(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
	r.failOnce("suspect")
	r.afterStep = func() {
		for _, h := range r.hosts {
			h.undating, h.worse = true, h.serving.GetCommit() == "suspect"
		}
	}
	r.runUntil("a conviction", func() bool { return r.Svc().Line().Head().Convicted })
	if runs := r.runsOf("suspect")[1:]; len(runs) != 4 || runs[0].Outlasted || runs[1].Outlasted {
		t.Errorf("its runs are %v", runs)
	}
}

// The comparison has no data for less than 3 s, as a rate over few samples has none. The leader changes late in each round.
func TestACulpritDoesNotPassItsTrialOnAComparisonOfLessThanABake(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.compareCanaries(highFor("bad"))
	judge := r.compare
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Window < 3*time.Second {
			return rollout.Finding{Result: rollout.Missing}
		}
		return judge(q)
	}
	r.afterStep = func() {
		if run, open := r.inTrialFor(); run != nil && open == 3500*time.Millisecond {
			r.elect()
		}
	}
	r.land("bad")
	r.settle("bad")
}

// The suspect is ready at once, and crashes three times within 4 s. Its parent takes 5 s to become ready.
func TestANewLeaderDoesNotCountARoundWhoseParentWasReadyTooLate(t *testing.T) {
	for after := step; after < 6*time.Second; after += 4 * step {
		t.Run(fmt.Sprint("the leader changes after ", after), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.raceParent(parentTakes(5 * time.Second))
			r.runUntil("a round", func() bool { _, open := r.inTrialFor(); return open >= after })
			if r.elect(); r.firstRoundCounts() {
				t.Error("the round has counted")
			}
		})
	}
}

func TestANewLeaderCountsARoundWhoseParentItHasSeenReadyInTime(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.raceParent(parentTakes(700 * time.Millisecond))
	r.runUntil("a round", func() bool { _, open := r.inTrialFor(); return open >= 3*step })
	if r.elect(); !r.firstRoundCounts() {
		t.Errorf("the runs are %v", r.runsOf("suspect"))
	}
}

// electInEachRound changes the leader once in each round of a trial, when that has been open for so long.
func (r *rig) electInEachRound(after time.Duration) {
	before, changedIn := r.afterStep, ""
	r.afterStep = func() {
		before()
		if run, open := r.inTrialFor(); open >= after && run.Id != changedIn {
			changedIn = run.Id
			r.elect()
		}
	}
}

// In each round the suspect crashes for the last time, then the leader changes, and only then does the parent become ready.
func TestANewLeaderDoesNotCountARoundWhoseParentWentFirstAndWasReadyTooLate(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.raceParent(parentTakes(8 * time.Second))
	race := r.afterStep
	r.electInEachRound(4500 * time.Millisecond)
	if r.runFor(2 * time.Minute); r.Svc().Line().Head().Convicted {
		t.Fatal("the commit is convicted, although it never failed while its parent was ready")
	}
	r.afterStep = race
	r.runUntil("a conviction under a leader that lasts", func() bool { return r.Svc().Line().Head().Convicted })
}
