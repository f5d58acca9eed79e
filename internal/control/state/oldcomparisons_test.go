package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestALooksBackKeepsTheMeaningOfTheVersionThatStoredIt(t *testing.T) {
	for version, waits := range map[uint32]time.Duration{3: 0, 4: time.Minute} {
		l := New(t, 1, nil)
		l.Svc().Spec.Policy.Comparisons = []*api.Comparison{{Name: "orders", Command: []string{"true"}, LooksBackMs: new(time.Minute.Milliseconds())}}
		l.Data().Version = version
		l.Must(&api.Command{Kind: &api.Command_RaiseVersion{RaiseVersion: state.SupportedVersion()}})
		if q := fleet.ReadQuery(l.Svc().Spec.Policy.Comparisons[0]); q.LooksBack != waits || q.LooksBack+q.Pause != time.Minute || q.Unreadable != "" {
			t.Errorf("from version %d it is read as %+v", version, q)
		}
	}
}
