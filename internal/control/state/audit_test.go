package state_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestEveryOrderThatIsCarriedOutIsInTheAuditRecord(t *testing.T) {
	kinds := new(api.Command).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		l, cmd := New(t, 3, nil), &api.Command{By: "ann"}
		cmd.ProtoReflect().Set(kinds.Get(i), cmd.ProtoReflect().NewField(kinds.Get(i)))
		before := len(l.Audit())
		if l.Do(cmd).Err == nil && len(l.Audit()) == before {
			t.Errorf("%s is not recorded", kinds.Get(i).Name())
		}
	}
}

func TestRoutineOrdersDoNotPushOthersOutOfTheAuditRecord(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Note{Note: "something rare"}})
	for range 10_001 {
		l.Must(&api.Command{By: "ci", Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID("v1"), SizeBytes: 1}}})
	}
	if !slices.ContainsFunc(l.Audit(), func(r *api.AuditRecord) bool { return strings.Contains(r.What, "something rare") }) {
		t.Error("it has gone")
	}
}
