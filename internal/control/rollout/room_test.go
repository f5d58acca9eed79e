package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// frozenWithBuilds returns a frozen service that runs v1, with a build for each of five waiting commits. An operator has uploaded one more.
func frozenWithBuilds(t *testing.T) *rig {
	r := newRig(t, 3, nil)
	r.ownBuilder = true
	r.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
	r.builtByBuilder("v1")
	r.runUntil("v1 is live", func() bool { return r.Svc().Stable() != nil })
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "an incident"}}})
	r.Publish("by hand")
	for i := range 5 {
		r.builtByBuilder(fmt.Sprint("c", i))
	}
	return r
}

func (r *rig) builtByBuilder(commit string) {
	r.Merge(commit)
	r.Must(&api.Command{By: "builder", Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: statetest.BuildID(commit), SizeBytes: 1}}})
	r.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: statetest.BuildID(commit), Stores: []string{"store-a", "store-b"}}}})
	r.Finish("builder", &api.FinishCommitRequest{Commit: commit, Build: statetest.BuildID(commit)})
}

func (r *rig) expectKept(when string, kept map[string]bool) {
	r.T.Helper()
	for word, want := range kept {
		if got := r.Svc().Build(statetest.BuildID(word)) != nil; got != want {
			r.T.Errorf("%s, it is %v that the build of %s is kept", when, got, word)
		}
	}
}

func TestStoresThatAreShortOfRoomGiveUpFirstWhatCanBeBuiltAgain(t *testing.T) {
	r := frozenWithBuilds(t)
	r.runFor(time.Second)
	r.expectKept("with room", map[string]bool{"v1": true, "by hand": true, "c0": true, "c4": true})

	r.leader.Inventory("store-a2", &api.Inventory{ShortOfRoom: true})
	r.runFor(3 * fleet.UnlistedGrace)
	r.expectKept("with little room", map[string]bool{"v1": true, "by hand": true, "c0": false, "c1": false, "c4": true})

	r.leader.Inventory("store-a2", &api.Inventory{ShortOfRoom: true, Failing: true})
	r.runFor(time.Second)
	r.expectKept("with no room", map[string]bool{"v1": true, "by hand": false, "c4": true})

	r.Must(&api.Command{By: "ann", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	r.runUntil("the newest commit is live", func() bool { return r.Svc().Stable().GetCommit() == "c4" })
}

func TestWhileRoomIsShortAFrozenServiceBuildsOnlyItsNewestCommitAndSeldom(t *testing.T) {
	r := frozenWithBuilds(t)
	r.leader.Inventory("store-a2", &api.Inventory{ShortOfRoom: true})
	r.runFor(fleet.UnlistedGrace)
	claim := func() string { return r.leader.Claim(r.Stamp(), "builder").GetCommit().GetId() }
	r.Merge("d1", "d2")
	if first, second := claim(), claim(); first != "d2" || second != "" {
		t.Fatalf("the builder is given %q and %q", first, second)
	}
	r.Merge("fix")
	if got := claim(); got != "" {
		t.Errorf("the builder is given %q at once", got)
	}
	if r.runFor(fleet.UnlistedGrace); claim() != "fix" {
		t.Error("the fix is never built")
	}
}
