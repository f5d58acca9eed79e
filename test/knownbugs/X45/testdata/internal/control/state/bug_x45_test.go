package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// The command of version 0.1.0 turns `pause SERVICE` into an order about the newest rollout, and does not say that it did.
func TestBugX45AnOldCommandsRepeatIsTakenForAnotherOrder(t *testing.T) {
	l := New(t, 3, nil)
	pauseNewest := func(word string) error {
		rollout := l.Must(&api.Command{Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Build: l.Publish(word)}}}).Rollout
		pause := &api.SteerRequest{Rollout: rollout, Action: api.SteerRequest_ACTION_PAUSE}
		return l.Do(&api.Command{By: "ann", Key: "once", Kind: &api.Command_Steer{Steer: pause}}).Err
	}
	if first, again := pauseNewest("v1"), pauseNewest("v2"); first == nil && again != nil {
		t.Errorf("the repeat did not get the first answer: %v", again)
	}
}
