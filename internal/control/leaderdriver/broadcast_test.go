package leaderdriver

import (
	"math/rand/v2"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

type atTheStart struct{ Environment }

func (atTheStart) Now() *api.Stamp { return &api.Stamp{} }

func (atTheStart) MemberList() *api.Signed { return nil }

func termOf(l *statetest.Log) *Term {
	cfg := leader.Config{Begin: &api.BeginTerm{}, Entropy: rand.NewChaCha8([32]byte{})}
	return &Term{env: atTheStart{}, state: l.State, Leader: leader.New(l.State, &api.Stamp{}, cfg)}
}

// toStore returns the first message that a store gets.
func toStore(term *Term) *api.FromLeader {
	term.updateBroadcast(nil)
	return (&Link{term: term, peer: &api.Node{Role: api.Role_ROLE_STORE}}).Next()
}

func TestEveryStoreIsToHaveTheBuildsOfAForgottenService(t *testing.T) {
	term := termOf(statetest.New(t, 1, nil))
	toStore(term)
	term.Leader.Inventory("store-a", &api.Inventory{Forgotten: []*api.Build{{Id: "a", Service: "newer"}, {Id: "b", Service: statetest.ServiceName}}})
	if forgotten := toStore(term).Catalogue.Forgotten; len(forgotten) != 1 || forgotten[0].Stage.Build != "a" || !forgotten[0].Held {
		t.Errorf("the catalogue lists %v", forgotten)
	}
}

func TestStoresGetTheBarsThatAGoalHasNoRoomFor(t *testing.T) {
	l := statetest.New(t, 1, nil)
	l.Svc().OldBars = make([]byte, 200*fleet.BarDigestBytes)
	if bars := toStore(termOf(l)).Bars; len(bars) != 1 || len(bars[0].Digests) != len(l.Svc().OldBars) {
		t.Errorf("they get %v", bars)
	}
	l.Svc().Loss = &api.Loss{}
	if bars := toStore(termOf(l)).Bars; len(bars) > 0 {
		t.Error("the bars of a restored record replace the stores' own")
	}
}

func TestStoresHearOfADeletionOnlyOnceItIsDurable(t *testing.T) {
	l := statetest.New(t, 1, nil)
	term := termOf(l)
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
