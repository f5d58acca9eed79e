package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/witness"
)

func TestALeadersOverruleEndsWithItsOutage(t *testing.T) {
	t.Parallel()
	for _, storeReturns := range []bool{false, true} {
		simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
			a, _, returning, _, _ := w.cast()
			w.kill(returning, w.stores[0])
			if storeReturns {
				returning = w.stores[0]
			}
			shown := a.order("first outage")
			time.Sleep(2 * notDurableAfter)
			if must(0, a.node.Overrule()); !<-shown || !<-a.order("the same outage") {
				t.Fatal("the overrule does not last through its outage")
			}
			w.start(returning)
			time.Sleep(ample)
			w.kill(returning)
			if <-a.order("second outage") {
				t.Error("an entry counts as durable in an outage that nobody has overruled")
			}
		})
	}
}

func TestStoresThatMissedTheWholeLifeOfAnotherDoNotVouch(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(c, w.stores[0], w.stores[1])
		brief := w.enrol("brief", api.Role_ROLE_STORE)
		w.start(brief)
		w.mustMakeDurable("W")
		w.retire(brief)
		time.Sleep(time.Second)
		w.powerCut(a, b, brief)
		w.restartOn(b, image{})
		w.start(c, w.stores[0], w.stores[1])
		if f := w.fateOf("W"); f != stalled {
			t.Fatalf("the word was %s:%s", f, w.statuses())
		}
		if w.start(a); w.fateOf("W") != kept {
			t.Errorf("with its holder back:%s", w.statuses())
		}
	})
}

func TestEmptyAndAbsentControllersThatAreAMajorityAreWaitedFor(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 2, standard, func(t *testing.T, w *world) {
		a, b, c, d, e := w.cast()
		w.powerCut(d, e)
		w.mustMakeDurable("W")
		w.powerCut(slices.Concat([]*box{a, b, c}, w.stores)...)
		w.restartOn(b, image{})
		w.restartOn(c, image{})
		for _, returning := range [][]*box{{d, e}, {w.stores[0]}, {w.stores[1]}} {
			w.start(returning...)
			if f := w.fateOf("W"); f != stalled {
				t.Fatalf("the word was %s:%s", f, w.statuses())
			}
		}
		if w.start(a); w.fateOf("W") != kept {
			t.Errorf("with its holder back:%s", w.statuses())
		}
	})
}

func TestARebootJustAfterARestoreDoesNotHideIt(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(a, b)
		time.Sleep(ample)
		must(c.node.Restore(nil, 0))
		w.mustLead()
		time.Sleep(ample)
		for range 2 {
			w.restartOn(c, c.disk.read())
			if term := w.mustTerm(); !term.LostEntries || term.ByStores {
				t.Fatalf("entries were lost: %v; only the stores have vouched: %v", term.LostEntries, term.ByStores)
			}
		}
		w.mustMakeDurable("the loss is on record")
		if w.restartOn(c, c.disk.read()); !w.mustTerm().ByStores {
			t.Error("a later reboot counts as a restore")
		}
	})
}

func TestARevokedStoreIsNoWitness(t *testing.T) {
	sound, stolen := serverNamed("sound", api.Role_ROLE_STORE), serverNamed("stolen", api.Role_ROLE_STORE)
	stolen.PublicKey = []byte("stolen")
	v := decideBoot(evidence{
		self:        "c",
		memberList:  &api.MemberList{Version: 1, Servers: []*api.Node{sound, stolen}, RevokedKeys: [][]byte{stolen.PublicKey}},
		controllers: map[string]*api.Standing{"c": {Term: 2, LastTerm: 2, LastIndex: 9, Voters: []string{"c"}}},
		stores:      map[string]witness.Testimony{"sound": {Mark: &api.Mark{Term: 2, Index: 9, Witnesses: []string{"sound"}}}},
	})
	if v.by != byWitnesses || v.whyWait != "" {
		t.Errorf("it waits because %s", v.whyWait)
	}
}
