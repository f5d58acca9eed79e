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

func addCheck(src *api.Source) { src.VerifyCommand = "./check" }

func TestACommitThatWasRollingOutUnderOldCommandsIsBuiltAgainIfThatEnds(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("out")
	l.Built("out")
	running := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 1}}}).Rollout
	editSource(l, addCheck)
	if l.Must(abortOrder(running)); l.Svc().CommitByID("out").Build != "" {
		t.Error("it keeps its build")
	}
	if l.Built("out"); l.Svc().CommitByID("out").Build == "" {
		t.Error("its new build does not count")
	}
}

func TestAHoldCoversABuildFromBeforeNewCommands(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("held")
	l.Built("held")
	l.Must(holdOrder("held"))
	editSource(l, addCheck)
	rejected(l, Start("held"), "hold")
}
