package consensus

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/guardcall"
)

func TestAControllerThatMissedAReplacementVotesForTheNewMember(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		_, away, old, _, _ := w.cast()
		w.powerCut(away)
		joiner := w.enrol("n1", api.Role_ROLE_CONTROLLER)
		w.start(joiner)
		w.controllers = append(w.controllers, joiner)
		// With a peer absent, the new controller fences the others, which ends the first term.
		if !w.eventually(func() bool { return w.mustTerm().AddVoter(w.within(ample), joiner.name) == nil }) {
			t.Fatalf("it got no vote:%s", w.statuses())
		}
		w.remove(old)
		w.mustMakeDurable("W")
		time.Sleep(ample)
		w.powerCut(old, w.except(away, joiner)[0])
		w.start(away)
		if f := w.fateOf("W"); f != kept {
			t.Errorf("the word was %s:%s", f, w.statuses())
		}
	})
}

func TestALeaderThatDiesInARemovalIsReplaced(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		w.add("n1")
		a, old, c, d, _ := w.cast()
		w.mustAgree()
		w.withhold(a, c, d)
		go w.mustTerm().r.raft.RemoveServer(raft.ServerID(old.name), 0, 0)
		time.Sleep(3 * roundTrip)
		w.split(a)
		w.powerCut(a)
		w.mustMakeDurable("W")
	})
}

func TestARebootedControllerThatCannotBeCalledForcesOneElectionOnly(t *testing.T) {
	t.Parallel()
	simulate(t, 5, 1, standard, func(t *testing.T, w *world) {
		a, b, c, dead, closed := w.cast()
		w.powerCut(dead, closed)
		w.mustMakeDurable("W")
		l := closed.boot()
		l.serve = func(c guardcall.Conn, _ string) { c.Close() }
		w.mu.Lock()
		closed.life = l
		w.mu.Unlock()
		time.Sleep(ample)
		term := w.mustTerm()
		if time.Sleep(ample); w.mustTerm() != term {
			t.Errorf("%s, %s and %s keep holding elections:%s", a.name, b.name, c.name, w.statuses())
		}
	})
}

func TestARestartedLeaderCatchesUpAControllerThatIsNoFounder(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		a, _, c, _, _ := w.cast()
		first := w.add("n1")
		w.remove(c)
		second := w.add("n2")
		w.remove(first)
		w.mustMakeDurable("W")
		time.Sleep(ample)
		w.powerCut(w.controllers...)
		w.start(a)
		if w.restartOn(second, image{}); w.fateOf("W") != kept {
			t.Errorf("the two do not serve:%s", w.statuses())
		}
	})
}
