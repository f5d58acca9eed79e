package consensus

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/guardcall"
)

func TestARestoreIsRefusedWhileTheOthersMayBeRunningTheFleet(t *testing.T) {
	for name, c := range map[string]struct {
		cut func(w *world, a, b, alone *box)
		why string
	}{
		"a store is with them":     {func(w *world, a, b, alone *box) { w.split(a, b); w.cut(alone, w.stores[0]); w.cut(a, w.stores[1]) }, "--stores-down"},
		"the stores hear them too": {func(w *world, a, b, alone *box) { w.cut(a, alone); w.cut(b, alone) }, "still hears from a leader"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
				a, b, alone, _, _ := w.cast()
				c.cut(w, a, b, alone)
				time.Sleep(ample)
				if _, err := alone.node.Restore(nil, 0); err == nil || !strings.Contains(err.Error(), c.why) {
					t.Fatalf("the restore gave %v", err)
				}
				w.powerCut(a, b, w.stores[0])
				must(alone.node.Restore(nil, 0, w.stores[0].name))
				w.mustMakeDurable("W")
			})
		})
	}
}

func TestEmptyControllersFollowARestoreWhileAStoreIsAway(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		w.mustMakeDurable("W")
		backup := must(w.mustTerm().Backup(w.within(ample)))
		w.powerCut(w.controllers...)
		w.powerCut(w.stores[0])
		for _, c := range w.controllers {
			w.restartOn(c, image{})
		}
		time.Sleep(ample)
		must(w.controllers[0].node.Restore(backup, 0))
		if f := w.fateOf("W"); f != kept {
			t.Errorf("the word was %s:%s", f, w.statuses())
		}
	})
}

// timeless answers as a store of version 0.3.0 does.
type timeless struct{ guardcall.Conn }

func (c timeless) Send(m proto.Message) error {
	if said := m.(*api.GuardReply).Testimony; said != nil {
		said.Now, said.MarksReceived = nil, 0
	}
	return c.Conn.Send(m)
}

func TestAStoreThatCountsNoMarksStopsARestore(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		a, b, alone, _, _ := w.cast()
		store := w.stores[0]
		w.kill(store)
		old := store.boot()
		serve := old.serve
		old.serve = func(c guardcall.Conn, protocol string) { serve(timeless{c}, protocol) }
		w.mu.Lock()
		store.life = old
		w.mu.Unlock()
		w.split(alone)
		time.Sleep(ample)
		if _, err := alone.node.Restore(nil, 0); err == nil || !strings.Contains(err.Error(), "too old") {
			t.Fatalf("the restore gave %v", err)
		}
		w.powerCut(a, b)
		must(alone.node.Restore(nil, 0, store.name))
	})
}

// restoreApart restores a controller that is cut off from all others, and makes a word durable there. Only it reaches the store.
func (w *world) restoreApart(alone *box, word string) {
	w.split(alone)
	for _, other := range w.except(alone) {
		w.cut(other, w.stores[0])
	}
	time.Sleep(ample)
	must(alone.node.Restore(nil, 0))
	term, _ := w.mustMakeDurable(word, w.except(alone)...).leading()
	w.memberList.Version, w.memberList.RestoredTerm = w.memberList.Version+1, term.Number // as the term's first command does
	must(0, alone.id.AdoptMemberList(w.authority.Sign(w.memberList)))
	time.Sleep(time.Second)
}

func TestControllersThatAreCutOffFromARestoreConfirmNothing(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 1, standard, func(t *testing.T, w *world) {
		a, _, _, _, alone := w.cast()
		if w.restoreApart(alone, "V"); <-a.order("W") {
			t.Error("both sides confirm decisions")
		}
	})
}

func TestControllersThatWereCutOffFromARestoreDoNotUndoIt(t *testing.T) {
	t.Parallel()
	for _, controllers := range []int{3, 5} {
		for _, storeFirst := range []bool{false, true} {
			simulate(t, controllers, 1, standard, func(t *testing.T, w *world) {
				alone := w.except(w.mustLead())[0]
				if w.restoreApart(alone, "V"); storeFirst {
					w.split(alone)
					time.Sleep(ample)
				}
				w.heal()
				time.Sleep(3 * ample)
				if w.mustLead() != alone || w.fateOf("V") != kept || !<-alone.order("W") {
					t.Errorf("%d controllers, and the store first: %v:%s", controllers, storeFirst, w.statuses())
				}
				for _, other := range w.except(alone) {
					if why := other.node.Status().Waiting; !strings.Contains(why, "controllers promote") {
						t.Errorf("%s waits because %q", other.name, why)
					}
				}
			})
		}
	}
}
