package consensus

import (
	"testing"
	"time"
)

func TestAfterARestartOfAllTheLogIsReplayedAsOfTheStartOfRaft(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		const alone = time.Minute
		w.powerCut(w.controllers...)
		w.start(w.controllers[0])
		time.Sleep(alone)
		w.start(w.controllers...)
		w.mustMakeDurable("later")
		w.mustAgree()
		first := w.controllers[0].alive()
		started := first.fsm.arrivalOf("first")
		if later := first.fsm.arrivalOf("later"); later <= started {
			t.Errorf("Raft started at %v, and an entry after the election counts from %v", started, later)
		}
		// The time without a majority does not count, and that of the election does.
		if now := first.node.boot(); started < alone || started > now-heartbeatTimeout {
			t.Errorf("at %v, it says that Raft started at %v", now, started)
		}
	})
}

// Such an entry may be newer than the start of Raft, and would then put the fleet's clock ahead.
func TestAnEntryThatReplacesOneFromBeforeARestartIsNotReplayed(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a := w.mustLead()
		w.split(a)
		for range 50 {
			a.order("stranded")
		}
		time.Sleep(ample)
		w.powerCut(a)
		w.mustMakeDurable("instead")
		w.heal()
		w.start(a)
		w.mustAgree()
		if started, instead := a.alive().fsm.arrivalOf("first"), a.alive().fsm.arrivalOf("instead"); instead <= started {
			t.Errorf("Raft started at %v, and the entry that came afterwards counts from %v", started, instead)
		}
	})
}

func TestAFollowerThatIsSlowToApplyCountsFromEachEntrysArrival(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		_, b, _, _, _ := w.cast()
		w.mustAgree()
		follower := b.alive()
		resume := follower.fsm.stall()
		w.mustMakeDurable("stalls")
		ordered := follower.node.boot()
		w.mustMakeDurable("waits")
		time.Sleep(2 * time.Minute)
		resume()
		w.mustAgree()
		if got := follower.fsm.arrivalOf("waits") - ordered; got < 0 || got > time.Minute {
			t.Errorf("the entry counts from %v after it was ordered", got)
		}
	})
}
