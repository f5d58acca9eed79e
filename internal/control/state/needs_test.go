package state_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func changeSource(l *Log, change func(*api.Service)) {
	spec := proto.CloneOf(l.Svc().Spec)
	change(spec)
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestTheDependantOfARevertedCommitWaitsToBeFreed(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("schema")
	l.Must(holdOrder("schema"))
	observe(l, &api.Commit{Id: "user", DependsOn: []string{"schema"}})
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"schema"}})
	l.Built("revert")
	shipByTrain(l, "revert")
	if l.Merge("later"); !slices.Equal(l.Entry("later").Lacks, []string{"user"}) {
		t.Fatalf("a later commit is built without %v", l.Entry("later").Lacks)
	}
	if l.Must(freeOrder("user")); len(l.Entry("later").Lacks) > 0 {
		t.Errorf("after the free it is built without %v", l.Entry("later").Lacks)
	}
}

func TestNoNeedIsLostAmongManyOrBehindAnIgnoredCommit(t *testing.T) {
	for _, others := range []int{0, 60, 600} {
		l := reverting(t, 10)
		l.Merge("schema")
		l.Must(holdOrder("schema"))
		observe(l, &api.Commit{Id: "ignored", Ignored: true, DependsOn: []string{"schema"}})
		user := &api.Commit{Id: "user", DependsOn: []string{"ignored"}}
		if others > 0 {
			user.DependsOn = []string{"schema"}
		}
		for i := range others {
			user.DependsOn = slices.Insert(user.DependsOn, 0, fmt.Sprint("other", i))
		}
		if observe(l, user); l.Entry("user").HoldReason() != api.Hold_REASON_NEEDS {
			t.Errorf("with %d other needs it does not wait", others)
		}
	}
}

func TestARevertTakesDependantsWhereNoCommitIsLeftOut(t *testing.T) {
	l := reverting(t, 10)
	observe(l, &api.Commit{Id: "bad", InOrder: true})
	observe(l, &api.Commit{Id: "user", DependsOn: []string{"bad"}})
	l.Broke("bad")
	if got := l.Svc().RevertJob(l.Svc().CommitByID("bad")).Dependants; !slices.Equal(got, []string{"user"}) {
		t.Errorf("the dependants are %v", got)
	}
}

func TestNothingShipsFromABranchThatTheServiceHasLeft(t *testing.T) {
	for name, change := range map[string]func(*api.Service){
		"branch":     func(s *api.Service) { s.Source.Branch = "release" },
		"repository": func(s *api.Service) { s.Source.Repository = "fork" },
		"source":     func(s *api.Service) { s.Source = nil },
		"spelling":   func(s *api.Service) { s.Source.Repository += "/" },
	} {
		l := reverting(t, 10)
		if changeSource(l, change); mayShip(l, "sound") != (name == "spelling") {
			t.Errorf("after a change of %s, the commit may ship: %v", name, mayShip(l, "sound"))
		}
	}
}

func TestWhatMayBeTheFixIsHeldOnlyUnderAFreeze(t *testing.T) {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	l.Merge("fault")
	l.Built("fault")
	shipByTrain(l, "fault")
	l.Must(rollback())
	l.Merge("other", "fix")
	l.Must(keyedOrder(t, `thaw {}`))
	rejected(l, holdOrder("fix"), "fleetwave freeze")
	l.Must(holdOrder("fault"))
	l.Must(holdOrder("fix"))
}

func TestARevertedCommitGetsNoSpareRun(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "between")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad"}})
	l.Built("revert")
	shipByTrain(l, "revert")
	for _, job := range l.Svc().Agenda() {
		if job.Id == "bad" || job.Id == "between" {
			t.Errorf("%s is on the agenda", job.ID())
		}
	}
}

func TestTheTrainDoesNotGoBehindABuildThatWasShippedByItsID(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("fix")
	l.Built("fix")
	if shipped(l, "fix"); mayShip(l, "sound") || l.Svc().CommitByID("fix").ShippedIn == "" {
		t.Errorf("the commits are %v", l.Svc().Commits)
	}
}

func TestNoFallbackHasARevertedCommitOfAMerge(t *testing.T) {
	l := reverting(t, 10)
	for _, c := range []*api.Commit{{Id: "merge", Merged: []string{"bad"}}, {Id: "revert", Reverts: []string{"bad"}}} {
		observe(l, c)
		l.Built(c.Id)
		shipByTrain(l, c.Id)
	}
	if fallback := l.Svc().Goal.Fallback; fallback != nil {
		t.Errorf("hosts may fall back to commit %s", fallback.Commit)
	}
}

func TestNoFallbackHasADroppedCommit(t *testing.T) {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	forcePush(l, "", titled("instead", "Instead"))
	l.Built("instead")
	if shipByTrain(l, "instead"); l.Svc().Goal.Fallback != nil {
		t.Error("hosts may fall back to the dropped commit")
	}
}

// Builders never believe a tip that a force push has removed. The new branch of a service may well move on to a commit of the old one.
func TestAChangeOfSourceIsNoForcePush(t *testing.T) {
	for name, change := range map[string]func(*api.Service){
		"branch":     func(s *api.Service) { s.Source.Branch = "release" },
		"repository": func(s *api.Service) { s.Source.Repository = "fork" },
		"nothing":    func(*api.Service) {},
	} {
		l := reverting(t, 10)
		changeSource(l, change)
		rewrite := &api.ObserveCommitsRequest{After: l.Svc().Head, Rewritten: true, Commits: []*api.Commit{{Id: "new"}}}
		l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: rewrite}})
		if c := l.Svc().CommitByID("sound"); !c.Dropped || l.Svc().RemovedByForcePush(c) != (name == "nothing") {
			t.Errorf("after a change of %s, the commit is %v", name, c)
		}
	}
}

func TestNoCommitIsHeldWhileItMayHaveShipped(t *testing.T) {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	l.Merge("risky")
	l.Built("risky")
	last := restoredAfter(l, func() {
		shipByTrain(l, "risky")
		shipped(l, "sound")
	})
	rejected(l, holdOrder("risky"), "fleetwave keep")
	l.Must(keepOf(last, &api.KeepRequest{}))
	if l.Must(holdOrder("risky")); !l.Entry("risky").Out {
		t.Errorf("the commit is %v", l.Svc().CommitByID("risky"))
	}
}
