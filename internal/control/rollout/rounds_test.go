package rollout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func (w *world) revertAfter(d time.Duration) {
	w.applyChange(func(s *api.Service) { s.Source.RevertAfterMs = new(d.Milliseconds()) })
}

func TestTheRevertOfOneCulpritIsNotTriedAsTheFixOfTheNext(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(2 * time.Minute)
	w.merge("bad1 bad2 bad3 a")
	w.runUntil("three reverts", func() bool { return len(w.reverted) == 3 })
	for _, id := range w.reverted {
		if trial := w.Svc().CommitByID(id).Trial; trial.LastLost.Reach != w.Svc().CommitByID("a").Seq || trial.LostInARow < 2 {
			t.Errorf("the trial of %s was %v", id, trial)
		}
	}
}

func TestOnABusyBranchARevertWaitsForOneWholeRound(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	whole := map[uint32]bool{}
	w.watch = func() {
		if trial := w.Svc().CommitByID("bad1").GetTrial(); trial.GetOpen().GetWhole() && trial.Open.Began.FleetMs > trial.Began.FleetMs+60_000 {
			whole[trial.Open.Number] = true
		}
	}
	w.merge("bad1 bad2 bad3")
	for i := 0; i < 100 && w.reverted == nil; i++ {
		w.merge(fmt.Sprint("c", i))
		w.runFor(2 * time.Second)
	}
	if !slices.Contains(w.reverted, "bad1") || len(whole) != 1 {
		t.Errorf("%v were reverted, after the whole rounds %v", w.reverted, whole)
	}
}

// A round of "broken" runs where that has failed, which says nothing of the commit that joins it.
func TestARoundFreesNoCommitThatItHasNotRunWhereThatFailed(t *testing.T) {
	for _, region := range []string{"a", "b", "c"} {
		t.Run(region, func(t *testing.T) {
			w := newWorld(t)
			w.applyChange(func(s *api.Service) { s.Policy.Canary.GroupSize = 3 })
			w.failsOn = func(h *host, t tree) bool {
				return t.has("broken") && !t.has("half-fix") || t.has("half-fix") && h.Region == region
			}
			w.merge("broken a half-fix b")
			w.runFor(2 * time.Minute)
			if w.wantLive("a b", 0); w.Svc().CommitByID("half-fix").Trial.Freed != nil {
				t.Error("the commit was freed")
			}
		})
	}
}

// A group of two lacks one of the three regions. With only two canaries, the control may have been dealt the host that is needed.
func TestARoundGoesBeyondItsGroupToWhereAJoinedCommitFailed(t *testing.T) {
	for _, c := range []struct{ canaries, first, second int }{{6, 0, 2}, {6, 1, 2}, {6, 2, 1}, {2, 0, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorldOf(t, c.canaries)
			first, second := w.hosts[c.first].Region, w.hosts[c.second].Region
			w.failsWhen(func(t tree) bool { return t.has("broken") || t.has("half-fix") })
			w.merge("broken a half-fix b")
			w.wantLive("a b", time.Minute)
			w.failsOn = func(h *host, t tree) bool {
				return t.has("broken") && !t.has("half-fix") || t.has("half-fix") && (!t.has("broken") || h.Region == second)
			}
			w.watch = func() {
				w.Svc().CommitByID("broken").Trial.Regions, w.Svc().CommitByID("half-fix").Trial.Regions = []string{first}, []string{second}
			}
			w.Svc().CommitByID("broken").Trial.TriedWith = nil
			w.watch()
			w.runUntil("a round of both", func() bool {
				trial := w.Svc().CommitByID("broken").Trial
				return trial.Freed != nil || trial.TriedWith != nil
			})
			if w.Svc().CommitByID("half-fix").Trial.Freed != nil {
				t.Error("the commit was freed")
			}
		})
	}
}

// Nothing passes unless it has all three commits. Each kind of outage fails both sides of the whole round that comes before the revert.
func TestAnOutageDoesNotUseUpTheRoundOfTheWholeBranch(t *testing.T) {
	for _, of := range []string{"builds", "programs"} {
		t.Run(of, func(t *testing.T) {
			w := newWorld(t)
			w.revertAfter(time.Minute)
			var outage func() bool
			w.watch = func() {
				if open := w.Svc().CommitByID("x").GetTrial().GetOpen(); outage == nil && open.GetWhole() {
					outage = func() bool { return w.Svc().CommitByID("x").Trial.Last.Number < open.Number }
				}
			}
			isDown := func(what string, t tree) bool {
				if of != what || outage == nil || !outage() {
					return false
				}
				return t.has("x") || t[len(t)-1] == w.Svc().CommitByID("x").Trial.Open.Control.StandsFor
			}
			w.failsToBuild = func(t tree) bool { return isDown("builds", t) }
			w.failsWhen(func(t tree) bool {
				return isDown("programs", t) || t.has("x") != t.has("y") || t.has("y") != t.has("z")
			})
			w.merge("x y z")
			for i := 0; i < 100 && w.reverted == nil && !w.live().has("x"); i++ {
				w.merge(fmt.Sprint("c", i))
				w.runFor(3 * time.Second)
			}
			if outage == nil || w.reverted != nil || !w.live().has("x") {
				t.Errorf("%v were reverted, and %v is live; there was an outage: %t", w.reverted, w.live(), outage != nil)
			}
		})
	}
}
