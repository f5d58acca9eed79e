package leaderdriver

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

type atTheStart struct{ Environment }

func (atTheStart) Now() *api.Stamp { return &api.Stamp{} }

func TestStoresHearOfADeletionOnlyOnceItIsDurable(t *testing.T) {
	l := statetest.New(t, 1, nil)
	term := &Term{env: atTheStart{}, state: l.State}
	listed := func() int {
		term.updateBroadcast(nil)
		return len(term.broadcast.catalogue.value.Builds)
	}
	l.Publish("v1")
	before := listed()
	l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
	committed := listed()
	term.durable = l.Index()
	if durable := listed(); before != 1 || committed != 1 || durable != 0 {
		t.Errorf("the catalogue has %d builds before, %d once it is committed, and %d once it is durable", before, committed, durable)
	}
}
