package state_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func failedAttempt(commit string, attempt uint32) *api.Command {
	failed := &api.FinishCommitRequest{Commit: commit, Failure: "exit status 1", Attempt: attempt}
	return &api.Command{By: "builder-a", Kind: &api.Command_FinishCommit{FinishCommit: failed}}
}

func TestAFailureThatIsReportedTwiceCountsOnce(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("c1")
	l.Must(failedAttempt("c1", 1))
	l.Must(failedAttempt("c1", 1))
	if c := l.Svc().CommitByID("c1"); !l.Svc().MayBuild(c) || l.Culprits() != nil {
		t.Fatalf("after one failure the commit is %v", c)
	}
	l.Must(failedAttempt("c1", 2))
	if named := l.Culprits(); !slices.Equal(named, []string{"c1"}) {
		t.Fatalf("after two failures, %v are named", named)
	}
}

func TestAChangeOfSourceForgetsWhatTheOldOneMayHaveCaused(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("crashes", "broken", "building", "sound")
	l.Built("crashes", "sound")
	l.Broke("broken")
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 1}}}).Rollout
	l.Must(open(id, 0))
	l.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: id, Cause: api.Cause_CAUSE_VERDICT, Reason: "crashed"}}})

	spec := proto.CloneOf(l.Svc().Spec)
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	if named := l.Culprits(); !slices.Equal(named, []string{"crashes", "broken"}) {
		t.Fatalf("after the same file was applied, %v are named", named)
	}

	spec.Source.BuildCommand += " --corrected"
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Must(failedAttempt("building", 1))
	for _, c := range l.Svc().Commits {
		if (c.Built != nil) != (c.Id == "sound") || c.CulpritBecause != "" || c.FailedOn != nil {
			t.Errorf("commit %v", c)
		}
	}

	l.Built("crashes")
	if named := l.Culprits(); !slices.Equal(named, []string{"crashes"}) {
		t.Errorf("the same rejected bytes came out, and %v are named", named)
	}
}
