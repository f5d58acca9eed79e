package diagnosis

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAServiceThatLacksReplaceIsAProblemThatExplainsItsWait(t *testing.T) {
	problems := serviceProblems(&api.ServiceStatus{Service: "db", LacksReplace: true})
	if len(problems) != 1 || !problems[0].Grave || !slices.Contains(problems[0].HoldsUp, "db") || !strings.Contains(problems[0].Next, "stop-first") {
		t.Errorf("got %+v", problems)
	}
}

func TestAProgramThatFailedAsItStoppedIsAProblem(t *testing.T) {
	old := &api.OldPrograms{FailedToStop: &api.SomeHosts{Count: 1, Names: []string{"h1"}}}
	problems := dataProblems(&api.ServiceStatus{Service: "db", Health: &api.ServiceHealth{OldPrograms: old}})
	if len(problems) != 1 || !strings.Contains(problems[0].Title, "failed as it stopped on h1") {
		t.Errorf("got %+v", problems)
	}
}
