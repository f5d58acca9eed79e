package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// Controllers of version 0.1.0 asked for no proof, so the thief's registration is not marked as unproven.
func TestBugS2ARegistrationOfTheFirstVersionGetsAnotherServicesUpload(t *testing.T) {
	l, id := reverting(t, 10), BuildID("private")
	for _, l.OtherService = range []string{"thief", "owner"} {
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: &api.Service{Name: l.OtherService, Run: &api.Run{Command: []string{"./run"}}}}})
		l.Must(&api.Command{By: l.OtherService, Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: id}}})
	}
	for _, entry := range l.Catalogue().Builds {
		if entry.Service == "thief" && entry.Stage.Build == id {
			t.Error("the stores are told to hand the build to the thief, although nothing says that the thief has its bytes")
		}
	}
}
