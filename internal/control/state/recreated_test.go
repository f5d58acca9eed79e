package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestOnlyADeletionGivesAServiceAnotherTimeOfCreation(t *testing.T) {
	l := New(t, 1, nil)
	first, apply := l.Svc().CreatedUnixMs, &api.Command_ApplyService{ApplyService: l.Svc().Spec}
	l.Time += time.Minute
	if l.Must(&api.Command{Kind: apply}); first == 0 || l.Svc().CreatedUnixMs != first {
		t.Errorf("it was created at %d, and after an apply at %d", first, l.Svc().CreatedUnixMs)
	}
	l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
	if l.Must(&api.Command{Kind: apply}); l.Svc().CreatedUnixMs == first {
		t.Error("the new service passes for the deleted one")
	}
}
