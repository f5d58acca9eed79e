package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestTheLastHolderOfABuildIsRetiredOnlyOnceThatIsGivenUp(t *testing.T) {
	l := New(t, 1, nil)
	l.Publish("v1")
	l.Must(change("store-b", api.ChangeNodeRequest_ACTION_RETIRE))
	rejected(l, change("store-a", api.ChangeNodeRequest_ACTION_RETIRE), "only copy")
	l.Must(change("store-a", api.ChangeNodeRequest_ACTION_REVOKE))
	l.Must(change("store-a", api.ChangeNodeRequest_ACTION_RETIRE))
}
