package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestNoWallClockProvesThatASingleControllerHasShownNoRollback(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: &api.Node{Name: "c", Role: api.Role_ROLE_CONTROLLER, PublicKey: Hash("c")}}})
	opened(l, "v1")
	if l.Must(termBegins(&api.BeginTerm{LostEntries: true, ByStores: true, BehindMs: new(int64(5000))})); l.Svc().Running() == nil {
		t.Fatal("it has ended, although the stores have kept the time")
	}
	l.Must(termBegins(&api.BeginTerm{LostEntries: true, ByStores: true}))
	if ending := l.Svc().Latest().Ending; ending.GetCause() != api.Cause_CAUSE_UNCONFIRMED {
		t.Errorf("on a clock that may have stood still, the ending is %v", ending)
	}
}
