package controller

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestTheHistoryDeniesAServiceOnlyOnceItsDeletionIsDurable(t *testing.T) {
	l := statetest.New(t, 1, nil)
	l.Must(&api.Command{Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{Reason: "unused"}}})
	_, index, err := readRollouts(t.Context(), &api.ListRolloutsRequest{Service: statetest.ServiceName})(&term{state: l.State})
	if err == nil || index != l.Index() {
		t.Errorf("the answer is %v, and rests on entry %d of %d", err, index, l.Index())
	}
}
