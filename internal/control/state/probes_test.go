package state_test

import (
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAProbeIsUploadedAgainstTheBaseThatIsNearestToItsTree(t *testing.T) {
	l := reverting(t, 10)
	var held []string
	for _, id := range []string{"gone", "previous", "stable"} {
		l.Merge(id)
		l.Built(id)
		l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Entry(id).Seq}}})
		l.Must(open(l.Svc().Running().Id, 0))
		l.Must(succeed(l.Svc().Running().Id, 3))
		held = append(held, BuildID(id))
	}
	for near, want := range map[string]string{"": "stable", "stable": "stable", "previous": "previous", "gone": "previous"} {
		build := BuildID("near " + near)
		l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: build, Bases: held, Near: near}}})
		if got := l.Svc().StoreBase(build); got != BuildID(want) {
			t.Errorf("near %q the base is %.8s, and should be %s", near, got, want)
		}
	}
}

func TestOneSideOfARoundIsKeptWhileTheOtherIsUploaded(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("a", "bad")
	l.Built("a")
	l.FailedOn("builder", "bad")
	l.Must(&api.Command{Kind: &api.Command_BeginRound{BeginRound: &api.BeginRound{Commit: "bad"}}})
	control := BuildID("control")
	l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: control, Commit: "bad", Attempt: 1}}})
	l.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: control, Stores: []string{"store-a", "store-b"}}}})
	for i := range 20 {
		l.Publish(fmt.Sprint("other", i))
	}
	if l.Svc().Build(control) == nil {
		t.Error("the control's build has been forgotten")
	}
}
