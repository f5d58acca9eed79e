package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// afterALongOutage runs a fleet in which controller c and the second store have been down for a long time.
func afterALongOutage(t *testing.T, tune tuning, run func(w *world, a, b, c, marked, excused *box)) {
	t.Parallel()
	tune.excuseAfter = 10 * time.Second
	simulate(t, 3, 2, tune, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(c, w.stores[1])
		time.Sleep(2 * tune.excuseAfter)
		run(w, a, b, c, w.stores[0], w.stores[1])
	})
}

func (w *world) mustHave(word string, want fate) {
	w.t.Helper()
	if f := w.fateOf(word); f != want {
		w.t.Fatalf("%s was %s, and not %s:%s", word, f, want, w.statuses())
	}
}

func TestAStoreThatHasLongBeenSilentDoesNotKeepTheOthersFromVouching(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		_, b, c, _, _ := w.cast()
		w.powerCut(c, w.stores[1])
		time.Sleep(10 * time.Minute)
		for _, word := range []string{"V", "W"} { // The second leader need not wait as long again.
			w.mustMakeDurable(word)
			time.Sleep(5 * time.Second)
			w.powerCut(b)
			w.start(b)
			w.mustHave(word, kept)
		}
	})
}

func TestAnExcusedStoreMakesNothingDurableWhileTheOthersMayVouchWithoutIt(t *testing.T) {
	tune := standard
	tune.trailingLogs = 0
	afterALongOutage(t, tune, func(w *world, a, b, c, marked, excused *box) {
		for _, controller := range []*box{a, b} { // A later leader must know it from its snapshot.
			must(0, controller.node.replica.Load().raft.Snapshot().Error())
		}
		w.powerCut(marked)
		w.start(excused)
		if <-a.order("V") {
			w.t.Fatal("the leader has relied on the excused store")
		}
		if why := a.node.Status().NotDurable; !strings.Contains(why, "s1 had long been silent") {
			w.t.Errorf("a store is up, and the leader says: %s", why)
		}
		w.powerCut(a, b)
		w.start(a, b, c)
		w.withhold(a, c)
		w.withhold(b, c)
		if <-w.mustLead().order("W") {
			w.t.Fatal("the next leader has relied on the excused store")
		}
		w.start(marked)
		w.mustMakeDurable("X")
	})
}

func TestAStoreThatIsBackIsMarkedAndAskedAgainWhateverAnOldMarkSays(t *testing.T) {
	afterALongOutage(t, standard, func(w *world, _, _, c, marked, excused *box) {
		w.powerCut(marked) // It keeps the mark that excuses the other.
		w.start(c, excused)
		time.Sleep(9 * time.Second)
		a, b, c, _, _ := w.cast()
		old := b.disk.read()
		w.powerCut(c)
		w.mustMakeDurable("W")
		w.powerCut(a, b, excused)
		w.start(c, marked)
		w.restartOn(b, old)
		w.mustHave("W", stalled)
		if why := b.node.Status().Waiting; !strings.Contains(why, "store s1 gave no answer") {
			w.t.Errorf("it waits because %q", why)
		}
	})
}

func TestAnExcusedStoreGetsNoMarkUntilASpareControllerKnowsThatItIsBack(t *testing.T) {
	afterALongOutage(t, standard, func(w *world, a, b, _, marked, excused *box) {
		w.start(excused)
		w.kill(a, b)
		w.start(a, b)
		w.mustMakeDurable("V")
		time.Sleep(ample)
		w.powerCut(marked)
		if <-w.mustLead().order("W") {
			w.t.Error("the leader has relied on the excused store")
		}
	})
}

func TestAnOperatorCanGoOnWithOnlyAnExcusedStore(t *testing.T) {
	afterALongOutage(t, standard, func(w *world, a, b, _, marked, excused *box) {
		backup := must(w.mustTerm().Backup(w.within(ample)))
		w.powerCut(a, b, marked)
		w.start(excused)
		w.restartOn(a, image{})
		time.Sleep(5 * time.Second)
		must(a.node.Restore(backup, 0))
		w.mustMakeDurable("W")
	})
}

// The stores that are silent know nothing of an overrule, and their marks still excuse the one that is up.
func TestAnOverruleDoesNotMakeAnExcusedStoreAWitness(t *testing.T) {
	t.Parallel()
	for name, overrule := range map[string]func(w *world, a, b *box){
		"of a wait": func(w *world, a, b *box) {
			w.powerCut(b)
			w.start(b)
			time.Sleep(ample)
			must(0, b.node.Overrule())
		},
		"of an earlier leader": func(w *world, a, b *box) {
			<-a.order("V")
			must(0, a.node.Overrule())
			time.Sleep(ample)
			term := w.mustTerm()
			must(0, term.r.raiseTerm(w.within(ample), term.Number+1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			afterALongOutage(t, standard, func(w *world, a, b, c, marked, excused *box) {
				w.powerCut(marked)
				w.start(excused)
				old := b.disk.read()
				overrule(w, a, b)
				time.Sleep(ample)
				shown := <-w.mustLead().order("W")
				why := w.mustLead().node.Status().NotDurable
				w.powerCut(a, b, excused)
				w.start(c, marked)
				w.restartOn(b, old)
				if w.mustHave("W", lost); shown {
					w.t.Error("W was shown, and is lost")
				} else if !strings.Contains(why, "s1 had long been silent") {
					w.t.Errorf("a store was up, and the leader said: %s", why)
				}
			})
		})
	}
}

func TestAnOverruledLeaderMarksAnExcusedStoreAllTheSame(t *testing.T) {
	afterALongOutage(t, standard, func(w *world, a, b, c, marked, excused *box) {
		w.powerCut(marked)
		w.start(excused)
		old := b.disk.read()
		<-a.order("V")
		must(0, a.node.Overrule())
		time.Sleep(ample)
		w.powerCut(a, b)
		w.start(c, marked)
		w.restartOn(b, old)
		w.mustHave("V", stalled)
	})
}

func TestAnOperatorCanReplaceTheLastStoreThatIsNotExcused(t *testing.T) {
	afterALongOutage(t, standard, func(w *world, a, b, _, marked, excused *box) {
		w.powerCut(marked)
		w.start(excused)
		<-a.order("V")
		must(0, a.node.Overrule())
		w.retire(marked)
		w.start(w.enrol("s2", api.Role_ROLE_STORE))
		time.Sleep(ample)
		w.powerCut(a, b)
		w.start(a, b)
		w.mustMakeDurable("W")
		w.mustHave("V", kept)
	})
}

// The absent one must go first. While it is a member, the newcomer's start forces an election, which ends the overruled term.
func TestAnOperatorCanReplaceTheAbsentControllerWhileOnlyAnExcusedStoreIsUp(t *testing.T) {
	afterALongOutage(t, standard, func(w *world, a, _, c, marked, excused *box) {
		w.powerCut(marked)
		w.start(excused)
		<-a.order("V")
		must(0, a.node.Overrule())
		must(0, w.mustTerm().RemoveVoter(w.within(ample), c.name))
		w.retire(c)
		time.Sleep(ample)
		d := w.enrol("c3", api.Role_ROLE_CONTROLLER)
		w.controllers = append(w.controllers, d)
		w.start(d)
		must(0, w.mustTerm().AddVoter(w.within(ample), d.name))
		w.powerCut(a)
		w.start(a)
		w.mustMakeDurable("W")
		w.mustHave("V", kept)
	})
}

// It takes the stores back without a spare, since it never has one.
func TestASingleControllerBelievesNoExcuse(t *testing.T) {
	afterALongOutage(t, standard, func(w *world, a, b, c, marked, excused *box) {
		for _, other := range []*box{c, b} {
			must(0, w.mustTerm().RemoveVoter(w.within(ample), other.name))
		}
		w.mustMakeDurable("V")
		old := a.disk.read()
		w.powerCut(a, b, marked)
		w.start(a, excused)
		time.Sleep(ample)
		must(0, a.node.Overrule())
		w.mustMakeDurable("W")
		w.powerCut(a, excused)
		w.start(marked)
		w.restartOn(a, old)
		w.mustHave("W", stalled)
	})
}

// CONSENSUS_SEEDS=1000 runs more.
func TestRandomFaultsLoseNothingWhileStoresAreExcused(t *testing.T) {
	t.Parallel()
	hasty := standard
	hasty.excuseAfter = heardWithin
	for seed := range fromEnv("CONSENSUS_SEEDS", 4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			if r := explore(t, seed, hasty, true); len(r.wrongs) > 0 {
				t.Error(r.wrongs[0])
			}
		})
	}
}
