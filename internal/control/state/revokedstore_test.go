package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAStoreCanBeRetiredJustAfterItWasRevoked(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(change("store-a", api.ChangeNodeRequest_ACTION_REVOKE))
	l.Register("v1", "store-a") // Its last inventory is still on its way to the log.
	l.Must(change("store-a", api.ChangeNodeRequest_ACTION_RETIRE))
}
