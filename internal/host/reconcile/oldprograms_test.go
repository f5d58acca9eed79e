package reconcile

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestTheSupervisorIsToldOfItsCandidatesSuccess(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A; goal 2 stable=A candidate=B wave")
	for _, succeeded := range []bool{false, true} {
		if succeeded {
			w.play("goal 3 stable=B")
		}
		w.program("B").Candidate = true
		w.m.Supervisor(w.supervisor)
		actions, _ := w.m.Step(w.now)
		if told := slices.ContainsFunc(actions, func(a Action) bool { return a.Order.GetAccept() != 0 }); told != succeeded {
			t.Errorf("succeeded: %v; told: %v", succeeded, told)
		}
		w.program("B").Candidate = false
	}
}

func TestAFileThatStatesADrainEndsAWaitThatNoRolloutReaches(t *testing.T) {
	for _, c := range []struct {
		goal     string
		awaited  bool
		passedOn bool
	}{{"deleted", true, true}, {"stable=A@", true, true}, {"stable=A@", false, false}} {
		w := newWorld(t)
		w.play("holds A@; goal 1 stable=A@; drains slowly; goal 2 " + c.goal)
		w.program("A@").Release.Run.DrainMs = fleet.DefaultDrain.Milliseconds()
		if c.awaited {
			w.program("A@").DrainBeganNs = int64(w.now)
		}
		goal := parseGoal([]string{"3", c.goal})
		goal.StatedDrainMs = 2000
		w.m.Goal(new(api.Signed), goal)
		w.m.Supervisor(w.supervisor)
		actions, _ := w.m.Step(w.now)
		if slices.ContainsFunc(actions, func(a Action) bool { return a.Order.GetSetDrain().GetDrain().GetMs() == 2000 }) != c.passedOn {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestADrainThatWasNeverRolledOutDoesNotCountAtALaterDeletion(t *testing.T) {
	w := newWorld(t)
	w.play("holds A@; goal 1 stable=A@")
	for _, words := range [][]string{{"2", "stable=A@"}, {"3", "deleted"}} {
		goal := parseGoal(words)
		goal.StatedDrainMs = 1000
		w.m.Goal(new(api.Signed), goal)
		actions, _ := w.m.Step(w.now)
		if slices.ContainsFunc(actions, func(a Action) bool { return a.Order.GetSetDrain() != nil }) {
			t.Errorf("the goal %v changes the program's drain", words)
		}
	}
}

func TestACandidateWaitsForRoomWithoutFailing(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B C D E F; drains slowly; goal 1 stable=A; goal 2 stable=B; goal 3 stable=C; goal 4 stable=D; goal 5 stable=E")
	if done := w.play("goal 6 stable=E candidate=F wave"); strings.Contains(done, "start build F") {
		t.Errorf("with four programs draining:\n%s", done)
	}
	if done := w.play("exit A"); !strings.Contains(done, "switch to build F") {
		t.Errorf("with three:\n%s", done)
	}
}
