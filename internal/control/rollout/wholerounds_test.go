package rollout_test

import (
	"fmt"
	"slices"
	"strings"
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
	w.watch = func() {
		for _, e := range w.Svc().Line() {
			if round := e.Trial.GetOpen(); e.Convicted && e.AwaitsFix && round != nil && !round.Whole && round.Companion == "" {
				if round.Began.FleetMs >= e.Revert.GetDecided().GetFleetMs() {
					t.Fatalf("after the reverts of %v, that of %s waits for another ordinary round", w.reverted, e.Id)
				}
			}
		}
	}
	w.merge("bad1 bad2 bad3 a")
	w.runUntil("three reverts", func() bool { return len(w.reverted) == 3 })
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

// isEntangled reports whether a tree has only some of three commits that work only together.
func (t tree) isEntangled() bool { return t.has("x") != t.has("y") || t.has("y") != t.has("z") }

// wantEntangledLive runs until those three have shipped.
func (w *world) wantEntangledLive(busy bool) {
	w.T.Helper()
	isSound := func(id string) bool { return !strings.HasPrefix(id, "bad") }
	for i := 0; i < 200 && !slices.ContainsFunc(w.reverted, isSound) && !w.live().has("x"); i++ {
		if busy {
			w.merge(fmt.Sprint("c", i))
		}
		w.runFor(3 * time.Second)
	}
	if slices.ContainsFunc(w.reverted, isSound) || !w.live().has("x") {
		w.T.Errorf("%v were reverted, and the trial of x is %v", w.reverted, w.Svc().CommitByID("x").Trial)
	}
}

func TestABadCommitDoesNotHideThatThreeOthersWorkTogether(t *testing.T) {
	for _, merged := range []string{"x bad y z", "x y bad z"} {
		for _, busy := range []bool{false, true} {
			t.Run(fmt.Sprint(merged, " busy=", busy), func(t *testing.T) {
				w := newWorld(t)
				w.revertAfter(time.Minute)
				w.failsWhen(func(t tree) bool { return t.hasBad() || t.isEntangled() })
				w.merge(merged)
				w.wantEntangledLive(busy)
				w.runUntil("the bad commit's revert", func() bool { return slices.Contains(w.reverted, "bad") })
			})
		}
	}
}

// Outages fail both sides of the first rounds that have all three commits.
func TestAnOutageDoesNotUseUpTheRoundOfTheWholeBranch(t *testing.T) {
	for _, busy := range []bool{false, true} {
		t.Run(fmt.Sprint("busy=", busy), func(t *testing.T) {
			w := newWorld(t)
			w.revertAfter(time.Minute)
			failures := 0
			w.failsToBuild = func(t tree) bool {
				fails := failures%2 == 1 || failures < 8 && t.has("x") && !t.isEntangled() && w.Svc().CommitByID("x").Trial.GetOpen().GetWhole()
				if fails {
					failures++ // The control is built next.
				}
				return fails
			}
			w.failsWhen(tree.isEntangled)
			for id := range strings.FieldsSeq("x y z") {
				w.merge(id)
				w.runUntil("its hold", func() bool { return w.Svc().CommitByID(id).Trial.GetHeld() != nil })
			}
			w.wantEntangledLive(busy)
		})
	}
}
