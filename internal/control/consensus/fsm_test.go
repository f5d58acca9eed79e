package consensus

import (
	"slices"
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
		replayed, started := first.fsm.replays()
		if !slices.Contains(replayed, "first") || slices.Contains(replayed, "later") {
			t.Errorf("it replayed %v", replayed)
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
		if replayed, _ := a.alive().fsm.replays(); !slices.Contains(replayed, "first") || slices.Contains(replayed, "instead") {
			t.Errorf("it replayed %v", replayed)
		}
	})
}
