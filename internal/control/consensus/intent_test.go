package consensus

import (
	"strings"
	"testing"
)

func (w *world) mustOpenIntent() *Term {
	w.t.Helper()
	term := w.mustTerm()
	if err := term.OpenIntent(w.within(ample)); err != nil {
		w.t.Fatal(err)
	}
	return term
}

// mustWaitForTheIntent requires that no leader is elected, and that a controller says why.
func (w *world) mustWaitForTheIntent(b *box) {
	w.t.Helper()
	if w.lead() != nil || !strings.Contains(b.node.Status().Waiting, "about to succeed") {
		w.t.Fatalf("the stores were not kept from vouching:%s", w.statuses())
	}
}

func TestAnEntryThatOnlyItsLeaderHasNeverReplacesOneCommittedUnderAnIntent(t *testing.T) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.mustOpenIntent()
		w.powerCut(w.stores...)
		w.split(a)
		<-a.order("success")
		w.powerCut(a)
		if _, _, err := w.mustTerm().Commit(w.within(ample), []byte("rollback")); err != nil {
			t.Fatal(err)
		}

		w.powerCut(b, c)
		w.heal()
		w.start(a, w.stores[0], w.stores[1])
		w.restartOn(c, image{})
		w.mustWaitForTheIntent(c)
		w.start(b)
		if w.fateOf("rollback") != kept || w.fateOf("success") != lost {
			t.Errorf("the log is %v", w.mustAgree())
		}
	})
}

func TestAnEntryCommittedUnderAnIntentIsKeptThoughItIsNotDurable(t *testing.T) {
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(c)
		term := w.mustOpenIntent()
		old := b.disk.read()
		w.powerCut(w.stores...)
		if _, _, err := term.Commit(w.within(ample), []byte("success")); err != nil {
			t.Fatal(err)
		}

		w.powerCut(a, b)
		w.start(c, w.stores[0], w.stores[1])
		w.restartOn(b, old)
		w.mustWaitForTheIntent(b)
		w.start(a)
		if f := w.fateOf("success"); f != kept {
			t.Errorf("the success was %s", f)
		}
	})
}

func TestTheStoresVouchAgainOnceAnIntentIsClosed(t *testing.T) {
	for name, closeIntent := range map[string]func(*world, *Term){
		"by its leader": func(w *world, term *Term) {
			if err := term.CloseIntent(w.within(ample)); err != nil {
				w.t.Fatal(err)
			}
		},
		"by the next": func(w *world, _ *Term) {
			first := w.mustLead()
			w.split(first)
			next := w.mustLead(first)
			w.heal()
			if !w.eventually(func() bool { return !next.node.disk.openIntent() }) {
				w.t.Fatal("the intent stays open")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
				closeIntent(w, w.mustOpenIntent())
				w.mustMakeDurable("W")
				a, b, c, _, _ := w.cast()
				w.powerCut(a, b, c)
				w.start(a, b)
				if f := w.fateOf("W"); f != kept {
					t.Errorf("the word was %s:%s", f, w.statuses())
				}
			})
		})
	}
}
