package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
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
			if w.start(w.stores[1]); w.fateOf("W") != stalled {
				t.Fatalf("with one store back:%s", w.statuses())
			}
			if old { // The holder's disk could be old too, so the stores are needed as well, and are not enough.
				if w.start(w.stores[0]); w.fateOf("W") != stalled {
					t.Fatalf("with only the stores back:%s", w.statuses())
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
			if w.start(w.stores[0]); w.fateOf("W") != stalled {
				t.Fatalf("old disks: %v, and with one store:%s", old, w.statuses())
			}
			if w.start(w.stores[1]); w.fateOf("W") != want {
				t.Errorf("old disks: %v, and with both stores:%s", old, w.statuses())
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
				if why := b.node.Status().Waiting; !strings.Contains(why, "start store s0 and s1") {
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

// A store that was off has an older mark, which says nothing of what came later.
func TestAMajorityThatHasRebootedWaitsForTheStoreThatHadTheLastDecision(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ voters, away int }{{3, 0}, {5, 0}, {5, 1}} {
		for old, want := range map[bool]fate{true: stalled, false: kept} {
			simulate(t, size.voters, 2, standard, func(t *testing.T, w *world) {
				w.powerCut(w.stores[0])
				before := w.disks()
				w.mustMakeDurable("W")
				time.Sleep(time.Second)
				w.powerCut(slices.Concat(w.controllers, w.stores)...)
				if !old {
					before = w.disks()
				}
				for _, b := range w.controllers[size.away:] {
					w.restartOn(b, before[b])
				}
				if w.start(w.stores[0]); w.fateOf("W") != stalled {
					t.Fatalf("%+v, old disks: %v, and with the store that was off:%s", size, old, w.statuses())
				}
				if w.start(w.stores[1]); w.fateOf("W") != want {
					t.Errorf("%+v, old disks: %v, and with both stores:%s", size, old, w.statuses())
				}
			})
		}
	}
}

func (w *world) disks() map[*box]image {
	disks := map[*box]image{}
	for _, b := range w.controllers {
		disks[b] = b.disk.read()
	}
	return disks
}

func TestAnAbsentLearnerDoesNotEndTheWaitForTheStores(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		w.enrol("c3", api.Role_ROLE_CONTROLLER)
		must(0, w.mustTerm().r.raft.AddNonvoter("c3", "c3", 0, 0).Error())
		time.Sleep(time.Second)
		before := w.disks()
		w.mustMakeDurable("W")
		w.powerCut(slices.Concat(w.controllers, w.stores)...)
		for _, b := range w.controllers {
			w.restartOn(b, before[b])
		}
		if f := w.fateOf("W"); f != stalled {
			t.Errorf("the word was %s:%s", f, w.statuses())
		}
	})
}

func TestAFollowerWhoseDiskHangsDoesNotEndTheWaitForTheStores(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		before := w.disks()
		c.hang(true)
		w.mustMakeDurable("V")
		time.Sleep(6 * time.Second)
		w.mustMakeDurable("W")
		w.powerCut(a, b, w.stores[0], w.stores[1])
		w.restartOn(a, before[a])
		w.restartOn(b, before[b])
		time.Sleep(8 * time.Second)
		if c.hang(false); w.fateOf("W") == lost {
			t.Errorf("the word was lost:%s", w.statuses())
		}
	})
}

// An absent controller may have entries of the forgotten term. If another leader had that term's number, Raft would take them for its own.
func TestControllersThatStartTwiceFromOneCopyUseOtherTerms(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 0, standard, func(t *testing.T, w *world) {
		w.powerCut(w.controllers...)
		copied := w.disks()
		var terms []uint64
		for range 8 {
			w.powerCut(w.controllers...)
			for _, b := range w.controllers {
				w.restartOn(b, copied[b])
			}
			terms = append(terms, w.mustTerm().Number)
		}
		if slices.Sort(terms); len(slices.Compact(slices.Clone(terms))) < 5 {
			t.Errorf("the terms were %v", terms)
		}
	})
}

// Only an operator's word lets them start without the store that has the decision.
func TestAnOverruleBesideAStaleStoreReportsTheLoss(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		time.Sleep(ample)
		w.powerCut(c, w.stores[0])
		before := w.disks()
		w.mustMakeDurable("W")
		w.powerCut(a, b, w.stores[1])
		w.restartOn(a, before[a])
		w.restartOn(b, before[b])
		if w.start(c, w.stores[0]); w.fateOf("W") != stalled {
			t.Fatalf("beside the store that has missed the decision:%s", w.statuses())
		}
		must(0, a.node.Overrule())
		if term := w.mustTerm(); !term.LostEntries || term.ByStores {
			t.Errorf("lost entries: %v, by the stores' word: %v", term.LostEntries, term.ByStores)
		}
		w.start(w.stores[1])
		w.mustAgree()
	})
}

func TestAStoreThatReturnsShowsThatMostDisksWereOld(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{true, false} {
		simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
			a, b, c, _, _ := w.cast()
			time.Sleep(ample)
			w.powerCut(c, w.stores[0])
			before, stale := w.disks(), w.stores[1].disk.read()
			w.mustMakeDurable("W")
			w.powerCut(a, b, w.stores[1])
			marked := w.stores[1].disk.read()
			if !old {
				before = w.disks()
			}
			w.restartOn(a, before[a])
			w.restartOn(b, before[b])
			w.restartOn(w.stores[1], stale) // So no store that answers has the decision.
			w.start(c, w.stores[0])
			w.mustMakeDurable("V")
			w.restartOn(w.stores[1], marked)
			w.kill(w.mustLead())
			time.Sleep(ample)
			if term := w.mustTerm(); term.LostEntries != old || term.ByStores {
				t.Errorf("old disks: %v, but lost entries: %v, by the stores' word: %v", old, term.LostEntries, term.ByStores)
			}
		})
	}
}
