package state_test

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestKeepLetsTheTurnsOfARollbackGoOn(t *testing.T) {
	l := New(t, 3, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})
	letSwitch := func(hosts []byte) { l.Must(&api.Command{Kind: &api.Command_LetSwitch{LetSwitch: hosts}}) }
	expectWaiting := func(want ...string) {
		t.Helper()
		waiting := slices.DeleteFunc([]string{"h1", "h2", "h3"}, func(name string) bool { return fleet.Assign(l.Svc().Goal, l.Node(name)).GetLeaving() == nil })
		if !slices.Equal(waiting, want) {
			t.Fatalf("%q may wait, want %q", waiting, want)
		}
	}
	shipped(l, "v1")
	shipped(l, "bad")
	kept(l, restoredAfter(l, func() { undoStable(l); letSwitch(hostsUpTo(1)) }))
	expectWaiting("h2", "h3")
	if admitted := state.Hosts(l.Svc().Turns.Admitted); !admitted.IsEmpty() {
		t.Errorf("hosts %v would hold up the rollback if they were dead", admitted)
	}
	letSwitch(hostsUpTo(2))
	expectWaiting("h3")
}

func TestARolloutThatKeepTakesOverNamesTheExcludedHosts(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	l.Must(change("h3", api.ChangeNodeRequest_ACTION_EXCLUDE))
	var rollout string
	kept(l, restoredAfter(l, func() { rollout = opened(l, "v2") }))
	l.Must(succeed(rollout, 2))
	if excluded := l.Svc().Rollout(rollout).Ending.Excluded; !slices.Equal(excluded, []string{"h3"}) {
		t.Errorf("its ending names %q", excluded)
	}
}
