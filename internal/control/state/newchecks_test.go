package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAWaitingCommitIsBuiltAgainUnderNewCommands(t *testing.T) {
	for key, change := range map[string]func(*api.Source){
		"verify": func(src *api.Source) { src.VerifyCommand = "./check" },
		"build":  func(src *api.Source) { src.BuildCommand += " && ./check" },
		"poll":   func(src *api.Source) { src.PollMs += 1000 },
	} {
		l := New(t, 3, nil)
		l.Merge("waits")
		l.Built("waits")
		if editSource(l, change); mayShip(l, "waits") != (key == "poll") {
			t.Errorf("after a change of %s, it may ship: %v", key, mayShip(l, "waits"))
		}
	}
}
