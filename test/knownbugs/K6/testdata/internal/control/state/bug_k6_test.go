package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBugK6AnOlderCopyUnderOneKeyTakesBackAChange(t *testing.T) {
	l := New(t, 3, nil)
	apply := func(pool string) error {
		spec := fleet.ShallowCopy(l.Svc().Spec)
		spec.Run = fleet.ShallowCopy(spec.Run)
		spec.Run.Env = map[string]string{"POOL": pool}
		return l.Do(&api.Command{By: "admin", KeepOthersChanges: true, Kind: &api.Command_ApplyService{ApplyService: spec}}).Err
	}
	if bob, ann := apply("small"), apply("large"); bob == nil && ann == nil && apply("small") == nil {
		t.Error("the older copy was taken")
	}
}
