package diagnosis

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestADeletedServiceIsNamedWhileItsProgramRuns(t *testing.T) {
	left := &api.ServiceHealth{OldPrograms: &api.OldPrograms{Awaited: &api.SomeHosts{Count: 1, Names: []string{"h1"}}}}
	problems := Diagnose(new(Survey), []*api.ServiceStatus{{Service: "ledger", Deleted: true, Health: left}})
	problems = slices.DeleteFunc(problems, func(p Problem) bool { return !strings.Contains(p.Title, "ledger") })
	if len(problems) != 1 || problems[0].Title != "A program of the deleted service ledger has yet to exit on h1" {
		t.Errorf("the problems are %+v", problems)
	}
}
