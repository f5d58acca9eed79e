package consensus

import (
	"slices"
	"testing"
	"time"
)

func TestOldDisksAndAbsentControllersThatAreAMajorityAreWaitedFor(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{true, false} {
		simulate(t, 5, 2, standard, func(t *testing.T, w *world) {
			a, b, c, d, e := w.cast()
			w.mustMakeDurable("V")
			w.powerCut(d, e)
			diskB, diskC := b.disk.read(), c.disk.read()
			w.mustMakeDurable("W")
			w.powerCut(slices.Concat([]*box{a, b, c}, w.stores)...)
			returning := a
			if !old {
				diskB, diskC, returning = b.disk.read(), c.disk.read(), w.stores[0]
			}
			w.restartOn(b, diskB)
			w.restartOn(c, diskC)
			w.start(d, e)
			if f := w.fateOf("W"); f != stalled {
				t.Fatalf("the word was %s:%s", f, w.statuses())
			}
			if w.start(returning); w.fateOf("W") != kept {
				t.Errorf("with %s back:%s", returning.name, w.statuses())
			}
		})
	}
}

func TestAStoreThatReturnsShowsThatMostDisksWereOld(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{true, false} {
		simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
			a, b, c, _, _ := w.cast()
			w.powerCut(c)
			diskA, diskB := a.disk.read(), b.disk.read()
			w.mustMakeDurable("W")
			w.powerCut(a, b, w.stores[0], w.stores[1])
			if !old {
				diskA, diskB = a.disk.read(), b.disk.read()
			}
			w.restartOn(a, diskA)
			w.restartOn(b, diskB)
			w.start(c)
			w.mustMakeDurable("V")
			if !w.mustTerm().Unvouched() {
				t.Error("the leader would not mind a relay's newer goal")
			}
			w.start(w.stores...)
			time.Sleep(ample)
			if term := w.mustTerm(); term.LostEntries != old || term.ByStores {
				t.Errorf("old disks: %v, but lost entries: %v, by the stores' word: %v", old, term.LostEntries, term.ByStores)
			}
		})
	}
}
