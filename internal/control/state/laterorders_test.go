package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// begun returns the order that a ship which begins now will give after its upload.
func begun(l *Log, build string) *api.Command {
	l.Time += time.Second
	order := Start(build)
	order.GetStartRollout().BegunFleetMs = l.Stamp().FleetMs
	l.Time += time.Second
	l.Publish(build)
	return order
}

func TestOfTwoShipsTheOneThatWasBegunLastWins(t *testing.T) {
	l := New(t, 3, nil)
	older, newer := begun(l, "v1"), begun(l, "v2")
	l.Must(older)
	l.Must(newer)
	older, newer = begun(l, "v3"), begun(l, "v4")
	l.Must(newer)
	rejected(l, older, "during the upload ann shipped")
}

func TestAShipUndoesNoOrderThatCameAfterItWasBegun(t *testing.T) {
	for name, order := range map[string]func(*Log, string){
		"ship":       func(l *Log, _ string) { l.Must(Start("v1")) },
		"rollback":   func(l *Log, _ string) { l.Must(rollback()) },
		"abort":      func(l *Log, running string) { l.Must(abortOrder(running)) },
		"withdrawal": func(l *Log, running string) { l.Must(succeed(running, 3)); l.Must(rollback()) },
		"verdict":    func(l *Log, running string) { l.Must(fail(running, api.Cause_CAUSE_VERDICT)) },
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			shipped(l, "v1")
			running := opened(l, "v2")
			slow := begun(l, "v3")
			if order(l, running); name == "verdict" {
				l.Must(slow)
			} else {
				rejected(l, slow, "during the upload")
			}
			l.Must(begun(l, "v3"))
		})
	}
}

func TestAShipPassesNoFreezeOrPauseThatCameAfterItWasBegun(t *testing.T) {
	l := New(t, 3, nil)
	freeze := func() {
		l.Must(&api.Command{By: "bob", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "an incident"}}})
	}
	steer := func(action api.SteerRequest_Action) {
		l.Must(&api.Command{By: "bob", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: l.Svc().Running().Id, Action: action}}})
	}
	shipped(l, "v1")
	freeze()
	slow := begun(l, "v2")
	freeze()
	rejected(l, slow, "during the upload an operator froze")
	l.Must(begun(l, "v2"))

	slow = begun(l, "v3")
	steer(api.SteerRequest_ACTION_PAUSE)
	rejected(l, slow, "during the upload an operator paused")
	l.Must(begun(l, "v3"))

	slow = begun(l, "v4")
	steer(api.SteerRequest_ACTION_PAUSE)
	steer(api.SteerRequest_ACTION_RESUME)
	l.Must(slow)
}
