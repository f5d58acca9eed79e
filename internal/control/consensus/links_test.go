package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func TestAStoreThatCannotBeCalledDoesNotCountAsReached(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 2, standard, func(t *testing.T, w *world) {
		leader, sound, deaf := w.mustLead(), w.stores[0], w.stores[1]
		greeted := &Node{resources: leader.node.resources, connected: func() []string { return []string{"relay", sound.name, deaf.name} }}
		w.cutOneWay(leader, deaf, wire.Guard)
		time.Sleep(ample)
		if links := greeted.Links(); !slices.Equal(links, []string{"relay", sound.name}) {
			t.Errorf("it reaches %v", links)
		}
	})
}
