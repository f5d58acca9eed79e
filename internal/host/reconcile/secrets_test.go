package reconcile

import (
	"errors"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHostThatLacksASecretKeepsServingAndBlamesNothing(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B!; goal 1 stable=A")
	missing := errors.New("this host lacks the password")
	w.m.MissingSecret = func([]*api.SecretRef) error { return missing }

	// The candidate is stop-first, so trying to start it would end the program that serves.
	goal := parseGoal(strings.Fields("2 stable=A candidate=B! wave"))
	goal.Assignments[0].Release.Run.Secrets = map[string]*api.SecretRef{"PASSWORD": {Id: "p1"}}
	w.m.Goal(&api.Signed{}, goal)
	transcript := w.play("wait 10m")
	if got := w.m.serving().GetRelease().GetId(); got != "A" || len(w.m.supervisor.Programs) != 1 || w.m.record(goal.Assignments[0].Release).GetFailures() > 0 {
		t.Fatalf("%q serves after:\n%s", got, transcript)
	}
	if trouble := w.m.Report().Trouble; !strings.Contains(trouble, missing.Error()) {
		t.Errorf("the host reports %q", trouble)
	}
	if needed := w.m.SecretWants().Needed; len(needed) != 1 {
		t.Errorf("the host asks for %v", needed)
	}

	missing = nil
	if transcript = w.play("wait 5s"); w.m.serving().GetRelease().GetId() != "B!" {
		t.Errorf("the candidate does not serve once the secret is there:\n%s", transcript)
	}
}
