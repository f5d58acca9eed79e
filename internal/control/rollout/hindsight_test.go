package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// afterLastCrash is a time in a round at which raceParent's suspect has given up.
const afterLastCrash = 4500 * time.Millisecond

func (r *rig) wantConvictionWithin(d time.Duration) {
	r.T.Helper()
	if r.runFor(d); !r.Svc().Line().Head().Convicted {
		r.T.Errorf("it has not been convicted: %v", r.runsOf("suspect"))
	}
}

func TestACulpritIsConvictedAlthoughEachRoundGetsANewLeaderAfterItsLastCrash(t *testing.T) {
	for _, takes := range []time.Duration{0, 500 * time.Millisecond} {
		t.Run(fmt.Sprint("the parent takes ", takes), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.raceParent(parentTakes(takes))
			r.electInEachRound(afterLastCrash)
			r.wantConvictionWithin(time.Minute)
		})
	}
}

func TestANewLeaderDoesNotBeginTheWaitForTheSuspectsNextFailureAnew(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("suspect")
	r.land("suspect")
	for range 10 {
		r.runFor(7 * time.Second)
		r.elect()
	}
	r.wantConvictionWithin(0)
}

// The suspect crashes three times, about 1.2 s apart. A leader that had seen it would not count a parent that was ready only after the first.
func TestHindsightDoesNotCountAParentThatWasReadyAfterTheFirstCrash(t *testing.T) {
	for takes := 1400 * time.Millisecond; takes < afterLastCrash; takes += 5 * step {
		t.Run(fmt.Sprint("the parent takes ", takes), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.raceParent(parentTakes(takes))
			if r.electInEachRound(afterLastCrash); r.firstRoundCounts() {
				t.Error("the round has counted")
			}
		})
	}
}

// Such a host would say yes to any time.
func TestHindsightTakesNoProofFromAHostOfVersion010(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.releaseAll()
	r.raceParent(parentTakes(2 * time.Second))
	if r.electInEachRound(afterLastCrash); r.firstRoundCounts() {
		t.Error("the round has counted")
	}
}

// The parent's host answers nothing for 2 s. By then it has been healthy for as long as it was asked.
func TestALateProofDoesNotMakeAParentSeemReadySooner(t *testing.T) {
	const change = 3800 * time.Millisecond
	for from := change; from < change+5*step; from += step {
		t.Run(fmt.Sprint("from ", from), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.raceParent(parentTakes(1500 * time.Millisecond))
			r.electInEachRound(change)
			race := r.afterStep
			r.afterStep = func() {
				race()
				_, open := r.inTrialFor()
				for _, h := range r.hosts {
					h.mute = h.serving.GetCommit() == "base" && open >= from && open < from+2*time.Second
				}
			}
			if r.firstRoundCounts() {
				t.Error("the round has counted")
			}
		})
	}
}

// The parent is ready between the first crashes of the suspect's two hosts. The leader changes once both have given up.
func TestHindsightNeedsAProofFromEveryHostOnWhichTheSuspectHasFailed(t *testing.T) {
	r := newCanaryRig(t, 4, 4)
	r.raceParent(func(h *host, run *api.CanaryRun) time.Duration {
		if run.Round > 0 && !run.Control && h.Name == run.Hosts[0] {
			return 0
		}
		return 2 * time.Second
	})
	if r.electInEachRound(6 * time.Second); r.firstRoundCounts() {
		t.Error("the round has counted")
	}
}

// Both crash when they are 4 s old, and cannot start again. The parent is ready just before the suspect's crash, and the leader changes just after it.
func TestHindsightHasTheParentRunForAsLongAsTheSuspectCanHave(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.failOnce("suspect")
	r.afterStep = func() {
		run, open := r.inTrialFor()
		for _, h := range r.hosts {
			switch {
			case run == nil || h.serving.GetRollout() == r.Svc().Stable().Rollout || h.serving == nil:
			case h.serving.Commit == "base" && open < 3500*time.Millisecond:
				h.serving = nil
			case r.Time-h.since > 4*time.Second || h.failed == h.serving.Rollout:
				h.fail(h.serving)
			}
		}
	}
	if r.electInEachRound(5 * time.Second); r.firstRoundCounts() {
		t.Error("the round has counted")
	}
}
