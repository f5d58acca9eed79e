package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func stateStartFirst(l *Log, stated, hold bool, env map[string]string) {
	spec := proto.CloneOf(l.Svc().Spec)
	spec.StartFirstStated, spec.Run.Env = stated, env
	l.Must(&api.Command{RollOut: !hold, Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestAStartFirstThatIsHeldOrWithdrawnIsNotInForce(t *testing.T) {
	for _, env := range []map[string]string{nil, {"MODE": "new"}} {
		l := New(t, 3, nil)
		expect := func(when string, forbidden bool) {
			t.Helper()
			if l.Svc().Goal.ForbidsSharing != forbidden {
				t.Errorf("%s, with %v: that sharing is forbidden is not %v", when, env, forbidden)
			}
		}
		shipped(l, "v1")
		stateStartFirst(l, true, true, env)
		expect("while it is held", true)
		opened(l, "v2")
		expect("in its rollout", false)
		stateStartFirst(l, true, true, env)
		expect("after the same file", false)
		l.Must(rollback())
		expect("after the rollback", true)
		stateStartFirst(l, true, false, nil)
		expect("once it is stated for what runs", false)
	}
}

func TestKeepDropsAStartFirstThatALostFileHasDropped(t *testing.T) {
	for _, statedAgain := range []bool{false, true} {
		l := New(t, 3, nil)
		stateStartFirst(l, true, false, nil)
		shipped(l, "v1")
		last := restoredAfter(l, func() {
			stateStartFirst(l, false, false, nil)
			shipped(l, "v2")
		})
		if statedAgain {
			stateStartFirst(l, true, false, nil)
		}
		if l.Must(keepOf(last, &api.KeepRequest{})); l.Svc().Goal.ForbidsSharing == statedAgain {
			t.Errorf("that sharing is forbidden is %v", statedAgain)
		}
	}
}
