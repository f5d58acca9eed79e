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
