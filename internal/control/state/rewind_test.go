package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestABranchIsNotWoundBackOnALookAtAnEarlierGoal(t *testing.T) {
	l := statetest.New(t, 3, nil)
	l.Merge("c1", "c2")
	for _, step := range []struct {
		epoch uint64
		head  string
	}{{l.Svc().Goal.Epoch + 1, "c2"}, {l.Svc().Goal.Epoch, "c1"}} {
		seen := &api.ObserveCommitsRequest{After: "c2", Rewritten: true, Commits: []*api.Commit{{Id: "c1"}}, IfEpoch: step.epoch}
		l.Apply(l.Index()+1, &api.Command{At: l.Stamp(), Service: statetest.ServiceName, Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
		if l.Svc().Head != step.head {
			t.Errorf("after a report at epoch %d the head is %s", step.epoch, l.Svc().Head)
		}
	}
}

func TestNamingAnotherBranchIsAnOrderUntilItsFirstCommitIsSeen(t *testing.T) {
	l := statetest.New(t, 3, nil)
	l.Merge("c1")
	spec := proto.CloneOf(l.Svc().Spec)
	isOrder := func() bool {
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		return l.Svc().HeadOfOtherBranch
	}
	if spec.Source.Repository = "a copy"; isOrder() {
		t.Error("another repository may drop live commits")
	}
	if spec.Source.Branch = "release"; !isOrder() {
		t.Error("another branch may not drop live commits")
	}
	if l.Merge("c2"); isOrder() {
		t.Error("it still may after that branch has been read")
	}
}
