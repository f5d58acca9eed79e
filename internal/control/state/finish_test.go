package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAFinishedUpgradeStaysFinishedThroughARestore(t *testing.T) {
	l, restored := New(t, 1, nil), New(t, 1, nil)
	for _, series := range []string{"0.10", "0.5"} {
		l.Must(&api.Command{By: "ann", Kind: &api.Command_FinishUpgrade{FinishUpgrade: series}})
	}
	kept := proto.CloneOf(l.MemberList())
	if kept.LeastSeries != "0.10" {
		t.Fatalf("the least series is %q", kept.LeastSeries)
	}
	if restored.UpgradeIsFinished("0.5") || !restored.Lacks(kept) {
		t.Fatal("a state from before the finish does not miss it")
	}
	restored.Must(&api.Command{Kind: &api.Command_MergeMemberList{MergeMemberList: kept}})
	if !restored.UpgradeIsFinished("0.10") {
		t.Error("the member list has not brought it back")
	}
}
