package rollout_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// raceParent has the commit "suspect" crash a second after it is ready, while each program takes some time to become ready.
func (r *rig) raceParent(takes func(*host, *api.CanaryRun) time.Duration) {
	r.afterStep = func() {
		for _, h := range r.hosts {
			notReady := func(c *api.CanaryRun) bool {
				return c.Id == h.serving.GetRollout() && r.Time < fleet.Millis(c.Opened.GetFleetMs())+takes(h, c)
			}
			if slices.ContainsFunc(r.Svc().CurrentCanaryRuns(), notReady) {
				h.serving = nil
			} else if h.serving.GetCommit() == "suspect" && r.Time-h.since > time.Second {
				h.fail(h.serving)
			}
		}
	}
	r.land("suspect")
}

func parentTakes(d time.Duration) func(*host, *api.CanaryRun) time.Duration {
	return func(_ *host, run *api.CanaryRun) time.Duration {
		if run.Control {
			return d
		}
		return 0
	}
}

// untilSuspectHasWaited runs until a round is open whose suspect has waited for at least 2 s.
func (r *rig) untilSuspectHasWaited() (suspect *api.CanaryRun) {
	r.runUntil("a head start", func() bool {
		runs := r.Svc().CurrentCanaryRuns()
		if len(runs) == 2 && runs[0].Opened != nil && runs[0].Opened.FleetMs >= runs[1].Opened.FleetMs+2000 {
			suspect = runs[0]
		}
		return suspect != nil
	})
	return suspect
}

func (r *rig) wantNotToCount(run *api.CanaryRun) {
	r.T.Helper()
	r.runUntil("the round's end", func() bool { return r.Svc().Line().Head().Canaries.Last.Id == run.Id })
	if r.Svc().Line().Head().Canaries.Last.Outlasted {
		r.T.Errorf("the round has counted: %v", r.runsOf("suspect"))
	}
	r.runUntil("a conviction", func() bool { return r.Svc().Line().Head().Convicted })
}

func TestACulpritThatFailsBeforeItsParentIsReadyIsConvicted(t *testing.T) {
	for name, takes := range map[string]func(*host, *api.CanaryRun) time.Duration{
		"the parent takes 3 s":  parentTakes(3 * time.Second),
		"the parent takes 20 s": parentTakes(20 * time.Second),
		"one host is slow": func(h *host, _ *api.CanaryRun) time.Duration {
			return time.Duration(h.Number-1) * 4 * time.Second
		},
		"the other is": func(h *host, _ *api.CanaryRun) time.Duration {
			return time.Duration(h.Number%2) * 4 * time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			began := r.Time
			r.raceParent(takes)
			r.runUntil("a conviction", func() bool { return r.Svc().Line().Head().Convicted })
			if t.Logf("it took %v and %d runs", r.Time-began, len(r.runsOf("suspect"))); r.Time > began+4*time.Minute {
				t.Error("that is too long")
			}
		})
	}
}

func TestARoundDoesNotCountIfAHeadStartHasMadeTheParentOlder(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	takes := 5 * time.Second
	r.raceParent(func(h *host, run *api.CanaryRun) time.Duration { return parentTakes(takes)(h, run) })
	r.runUntil("three rounds", func() bool { return len(r.runsOf("suspect")) == 4 })
	takes = 4 * time.Second
	r.wantNotToCount(r.untilSuspectHasWaited())
}

// That may be an outage which has begun since the parent's start.
func TestASuspectThatHasWaitedLosesNoRoundByFailingToStart(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.raceParent(parentTakes(3 * time.Second))
	r.runUntil("three rounds", func() bool { return len(r.runsOf("suspect")) == 4 })
	r.crashes = is("suspect")
	r.wantNotToCount(r.untilSuspectHasWaited())
}

func TestANewLeaderDoesNotCountARoundWhoseHeadStartItHasNotSeen(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.raceParent(parentTakes(3 * time.Second))
	run := r.untilSuspectHasWaited()
	r.elect()
	r.wantNotToCount(run)
}

// To the new leader the two seem to have become ready together.
func TestAChangeOfLeaderDoesNotSuspendTheHeadStart(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.raceParent(parentTakes(3 * time.Second))
	r.runUntil("a round", func() bool { _, open := r.inTrialFor(); return open >= 500*time.Millisecond })
	r.elect()
	r.runUntil("a conviction", func() bool { return r.Svc().Line().Head().Convicted })
	if runs := len(r.runsOf("suspect")); runs > 10 {
		t.Errorf("it took %d runs", runs)
	}
}

// Each program takes up to 10 s to become ready, by chance, and the parent 3 s more. A head start that one round has measured is wrong in the next.
func TestACulpritIsConvictedAlthoughStartTimesVaryTooMuchForAHeadStart(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			random, chance := rand.New(rand.NewPCG(seed, 0)), map[string]time.Duration{}
			r.raceParent(func(h *host, run *api.CanaryRun) time.Duration {
				if chance[run.Id] == 0 {
					chance[run.Id] = time.Duration(random.Int64N(int64(10 * time.Second)))
				}
				return chance[run.Id] + parentTakes(3*time.Second)(h, run)
			})
			began := r.Time
			r.runUntil("a conviction", func() bool { return r.Svc().Line().Head().Convicted })
			if t.Logf("it took %v", r.Time-began); r.Time > began+15*time.Minute {
				t.Error("that is too long")
			}
		})
	}
}
