package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// This is the log of a restored fleet. The backup has the thief's registration, and lacks the owner's, whose upload the stores still have.
func TestBugS2ARestoreForgetsThatAnIdWasDisputed(t *testing.T) {
	l, id := reverting(t, 10), BuildID("private")
	l.Must(&api.Command{By: "thief", Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: id, Unproven: true}}})
	l.Do(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: id, Stores: []string{"store-a", "store-b"}}}})
	if l.Svc().Owns(id) {
		t.Error("the build counts as the thief's, although nothing says that the thief has uploaded it")
	}
}
