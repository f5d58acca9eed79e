package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAHostKeepsItsTurnOfARollbackThroughKeep(t *testing.T) {
	l := New(t, 3, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})
	shipped(l, "v1")
	shipped(l, "bad")
	kept(l, restoredAfter(l, func() {
		undoStable(l)
		l.Must(&api.Command{Kind: &api.Command_LetSwitch{LetSwitch: hostsUpTo(1)}})
	}))
	if !state.Hosts(l.Svc().Turns.GetAdmitted()).Contains(l.Node("h1").Number) {
		t.Error("h1 does not count against the bound")
	}
}
