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
