package explore

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// slowServerFaults are those of the feature SlowServers. The world has no Raft, so a leader that makes way simply ends its term.
var slowServerFaults = []fault{slowLeader, orderHandOver, slowStore}

// slowLeader makes each of the leader's entries take seconds, until it makes way with some of them still unwritten.
func slowLeader(w *run) (string, func()) {
	t := w.Log.Leader()
	if t == nil {
		return "", nil
	}
	lag := w.between(300*ms, 4*time.Second)
	w.diskLag = map[*world.Process]time.Duration{t.Process: lag}
	t.After(w.between(2*time.Second, 6*time.Second), t.End)
	return fmt.Sprintf("make a write take %v on %s", lag, t.Name), func() { delete(w.diskLag, t.Process) }
}

// orderHandOver ends the term as soon as the order's record is durable, whatever else the leader has proposed by then.
func orderHandOver(w *run) (string, func()) {
	t := w.Log.Leader()
	if t == nil {
		return "", nil
	}
	t.Order(&api.Command{By: "admin", Kind: &api.Command_Note{Note: "told the leader to hand over"}}, func(leaderdriver.Outcome) {
		t.After(0, t.End)
	})
	return "tell " + t.Name + " to hand over", func() {}
}

// slowStore leaves a store connected, and lets it copy no build.
func slowStore(w *run) (string, func()) {
	s := pick(w, w.stores)
	s.slowdowns++
	return "slow " + s.Name + " down", func() { s.slowdowns-- }
}
