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
			if old { // The holder's disk could be old too, so a store is needed as well, and is not enough.
				if w.start(w.stores[0]); w.fateOf("W") != stalled {
					t.Fatalf("with only a store back:%s", w.statuses())
				}
			}
			if w.start(returning); w.fateOf("W") != kept {
				t.Errorf("with %s back:%s", returning.name, w.statuses())
			}
		})
	}
}

func TestAMajorityThatHasRebootedWaitsForAStore(t *testing.T) {
	t.Parallel()
	for old, want := range map[bool]fate{true: stalled, false: kept} {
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
			if w.start(c); w.fateOf("W") != stalled {
				t.Fatalf("old disks: %v, and without a store:%s", old, w.statuses())
			}
			if w.start(w.stores[0]); w.fateOf("W") != want {
				t.Errorf("old disks: %v, and with a store:%s", old, w.statuses())
			}
		})
	}
}

func TestOneRebootAmongRestartedProcessesNeedsNoStore(t *testing.T) {
	withRecords(t, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.kill(c)
		w.mustMakeDurable("V")
		w.kill(b)
		a.order("W") // Only the leader has this, so the others are behind when they return.
		time.Sleep(retryEvery)
		w.powerCut(a, w.stores[0], w.stores[1])
		if w.start(a, b, c); w.fateOf("V") != kept {
			t.Errorf("no leader:%s", w.statuses())
		}
	})
}

func TestAStoreThatReturnsShowsThatMostDisksWereOld(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{true, false} {
		simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
			a, b, c, _, _ := w.cast()
			time.Sleep(ample)
			w.powerCut(c, w.stores[0])
			diskA, diskB := a.disk.read(), b.disk.read()
			w.mustMakeDurable("W")
			w.powerCut(a, b, w.stores[1])
			if !old {
				diskA, diskB = a.disk.read(), b.disk.read()
			}
			w.restartOn(a, diskA)
			w.restartOn(b, diskB)
			w.start(c, w.stores[0]) // That store has missed the decision too.
			w.mustMakeDurable("V")
			if time.Sleep(ample); !w.mustTerm().Unvouched() {
				t.Error("the leader would not mind a relay's newer goal")
			}
			w.start(w.stores[1])
			time.Sleep(ample)
			if term := w.mustTerm(); term.LostEntries != old || term.ByStores || !old && term.Unvouched() {
				t.Errorf("old disks: %v, but lost entries: %v, by the stores' word: %v", old, term.LostEntries, term.ByStores)
			}
		})
	}
}
