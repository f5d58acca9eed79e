package consensus

import (
	"slices"
	"strings"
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

func TestOneOverruleEndsTheWaitOfAllWhoHaveRebooted(t *testing.T) {
	t.Parallel()
	for _, controllers := range []int{3, 5} {
		simulate(t, controllers, 2, standard, func(t *testing.T, w *world) {
			w.mustMakeDurable("W")
			w.powerCut(slices.Concat(w.controllers, w.stores)...)
			w.start(w.controllers...)
			if w.lead() != nil {
				t.Fatalf("without a store:%s", w.statuses())
			}
			for _, b := range w.controllers {
				if why := b.node.Status().Waiting; !strings.Contains(why, "start store s0 or s1") {
					t.Errorf("%s says %q", b.name, why)
				}
			}
			if err := w.controllers[0].node.Overrule(); err != nil || !w.mustTerm().LostEntries || w.fateOf("W") != kept {
				t.Fatalf("after the overrule: %v%s", err, w.statuses())
			}

			// The overrule says nothing of the next power cut.
			w.powerCut(w.controllers[1:]...)
			if w.start(w.controllers[1:]...); w.lead() != nil {
				t.Errorf("after another power cut:%s", w.statuses())
			}
		})
	}
}

func TestAMajorityThatHasRebootedAwaitsNoStoreThatIsRetiredOrNeverWas(t *testing.T) {
	t.Parallel()
	for stores := range 3 {
		simulate(t, 3, stores, standard, func(t *testing.T, w *world) {
			w.mustMakeDurable("W")
			for _, store := range slices.Clone(w.stores) {
				w.powerCut(store)
				w.retire(store)
			}
			time.Sleep(ample)
			w.powerCut(w.controllers...)
			if w.start(w.controllers...); w.fateOf("W") != kept {
				t.Errorf("with %d retired stores:%s", stores, w.statuses())
			}
		})
	}
}

func TestABareMajorityThatHasRebootedAwaitsNoRetiredStore(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		gone := w.stores[1]
		w.powerCut(c, gone)
		w.retire(gone)
		w.mustMakeDurable("W")
		w.powerCut(a, b)
		if w.start(a, b); w.fateOf("W") != kept {
			t.Errorf("no leader:%s", w.statuses())
		}
	})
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
