package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAFixThatComesJustBeforeTheRevertIsTried(t *testing.T) {
	for _, after := range []time.Duration{time.Second, time.Minute} {
		t.Run(after.String(), func(t *testing.T) {
			w := newWorld(t)
			w.revertAfter(after)
			w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
			w.watch = func() {
				if e := w.Entry("broken"); e != nil && e.Convicted && !e.AwaitsFix && !slices.Contains(w.merged, "fix") {
					w.merge("fix")
				}
			}
			w.merge("broken")
			w.runUntil("the round that decides", func() bool {
				trial := w.Entry("broken").Trial
				return trial.GetOpen().GetBegan().GetFleetMs() >= trial.GetBegan().GetFleetMs()+after.Milliseconds()
			})
			w.merge("a b c")
			if w.wantLive("broken a b c fix", 5*time.Minute); w.reverted != nil {
				t.Errorf("the branch is %v", w.merged)
			}
		})
	}
}

func TestABurstOfPushesDoesNotMakeABranchBusy(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
	w.merge("broken")
	w.runUntil("the round that decides", func() bool {
		trial := w.Entry("broken").Trial
		return trial.GetOpen().GetBegan().GetFleetMs() >= trial.GetBegan().GetFleetMs()+60_000
	})
	for i := range 10 {
		w.merge(fmt.Sprint("c", i))
		w.runFor(time.Second)
	}
	w.merge("fix")
	if w.runFor(3 * time.Minute); w.reverted != nil || !w.live().has("broken") {
		t.Errorf("the branch is %v, and %v is live", w.merged, w.live())
	}
}

func TestARevertThatWasHeldUpTakesAnotherRoundOnABusyBranch(t *testing.T) {
	w := newWorld(t)
	w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
	next, mayPush := w.Time, false
	w.afterStep = func() {
		if w.Time >= next {
			next += 3 * time.Second
			w.merge(fmt.Sprint("c", len(w.merged)))
		}
		if w.Time%time.Second < step {
			if w.build(); mayPush {
				w.revert()
			}
		}
	}
	w.merge("broken")
	w.runFor(fleet.RevertAfter(w.Svc().Spec.Source))
	w.runUntil("the revert being due", func() bool { return w.Entry("broken").Convicted && !w.Entry("broken").AwaitsFix })
	w.merge("fix")
	w.runFor(3 * time.Minute)
	mayPush = true
	if w.runFor(time.Minute); w.reverted != nil {
		t.Error("it was reverted three minutes after its fix was merged")
	}
}

// revertJobOn returns the first job for the revert of a commit, on a branch that gets another whenever the given time has passed.
func revertJobOn(t *testing.T, every time.Duration, forge *api.Forge) *api.RevertJob {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	w.Svc().Spec.Source.Forge = forge
	var job *api.RevertJob
	next := w.Time + every
	w.watch = func() {
		if w.Time >= next {
			next += every
			w.merge(fmt.Sprint("c", len(w.merged)))
		}
		if c := w.Svc().CommitByID("bad"); job == nil && w.Svc().RevertWanted(c) && !w.Svc().MayBeFixed(c) {
			job = w.Svc().RevertJob(c)
			if tip := w.Svc().CommitByID(w.Svc().Head); job.OntoTriedTip != (c.Trial.LastLost.Reach >= tip.Seq) {
				t.Errorf("the last round has reached %d of %d, and the job is %v", c.Trial.LastLost.Reach, tip.Seq, job)
			}
		}
	}
	w.merge("bad")
	for end := w.Time + 4*time.Minute; job == nil; w.step() {
		if w.Time > end {
			t.Fatalf("there is no revert, and the trial is %v", w.Entry("bad").Trial)
		}
	}
	return job
}

func TestARevertIsPushedOntoAnUntriedTipOnlyOnABusyBranchWithoutAForge(t *testing.T) {
	forge := &api.Forge{Kind: "gitea"}
	for name, c := range map[string]struct {
		every                  time.Duration
		forge                  *api.Forge
		ontoTriedTip, proposed bool
	}{
		"quiet":                 {50 * time.Second, forge, true, false},
		"busy":                  {3 * time.Second, forge, false, true},
		"busy, without a forge": {3 * time.Second, nil, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			if job := revertJobOn(t, c.every, c.forge); job.OntoTriedTip != c.ontoTriedTip || (job.Proposal != nil) != c.proposed {
				t.Errorf("the job is %v", job)
			}
		})
	}
}

func TestACommitWhoseSubmodulesWereNotFetchedIsHeldAndNotReverted(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Second)
	w.failsToBuild, w.buildFailure = func(t tree) bool { return t.has("submodule") }, fleet.CheckoutIncomplete+"set source.submodules"
	w.merge("submodule later")
	w.wantLive("later", 3*time.Minute)
	if w.runFor(2 * time.Minute); w.reverted != nil || !strings.Contains(w.whereIs("submodule").Explanation, "were not fetched") {
		t.Errorf("the branch is %v, and `where` says %q", w.merged, w.whereIs("submodule").Explanation)
	}
}
