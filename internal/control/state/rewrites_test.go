package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func holdOrder(id string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: id, Reason: "not " + id}}}
}

func freeOrder(id string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_FreeCommit{FreeCommit: &api.CommitOrder{Commit: id}}}
}

func titled(id, subject string) *api.Commit {
	return &api.Commit{Id: id, Subject: subject, Author: "Bob"}
}

func forcePush(l *Log, fork string, commits ...*api.Commit) {
	seen := &api.ObserveCommitsRequest{After: l.Svc().Head, Rewritten: true, Fork: fork, Commits: commits}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
}

func shipByTrain(l *Log, commit string) {
	l.T.Helper()
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(commit).Seq}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
}

func mayShip(l *Log, id string) bool { return l.Svc().Shippable(l.Svc().CommitByID(id)) }

func TestAHoldFollowsItsChangeThroughForcePushes(t *testing.T) {
	for name, back := range map[string]*api.Commit{
		"the same commit":      {Id: "risky"},
		"a merge":              {Id: "merge", Merged: []string{"risky"}},
		"a rebase":             titled("rebased", "Risky"),
		"a merge of a rebase":  {Id: "merge", Merged: []string{"rebased"}, MergedCommits: []*api.Commit{titled("rebased", "Risky")}},
		"a squash or a reword": {Id: "squashed", Restores: []string{"risky"}},
	} {
		t.Run(name, func(t *testing.T) {
			l := reverting(t, 10)
			observe(l, titled("risky", "Risky"))
			l.Must(holdOrder("risky"))
			forcePush(l, "sound", titled("other", "Other"))
			observe(l, back)
			if l.Entry(back.Id).HoldReason() != api.Hold_REASON_ORDER || l.Entry("other").Hold != nil {
				t.Fatalf("the commits are %v", l.Svc().Commits)
			}
			l.Must(freeOrder(back.Id))
			if forcePush(l, "sound", back); l.Entry(back.Id).Hold != nil {
				t.Error("it is held again after it was freed")
			}
		})
	}
}

func TestADroppedCommitCanBeFreed(t *testing.T) {
	l := reverting(t, 10)
	observe(l, titled("risky", "Risky"))
	l.Must(holdOrder("risky"))
	forcePush(l, "sound", titled("rebased", "Risky"))
	rejected(l, freeOrder("risky"), "fleetwave free rebased")
	forcePush(l, "sound", titled("other", "Other"))
	l.Must(freeOrder("risky"))
	if observe(l, titled("again", "Risky")); l.Entry("again").Hold != nil {
		t.Error("it is still held")
	}
}

func TestARebasedRevertEndsTheHoldOfARebasedCommit(t *testing.T) {
	l := reverting(t, 10)
	observe(l, titled("risky", "Risky"))
	l.Must(holdOrder("risky"))
	forcePush(l, "sound", titled("rebased", "Risky"), &api.Commit{Id: "revert", Reverts: []string{"risky"}}, titled("mended", "Risky"))
	if e := l.Entry("mended"); e.Hold != nil || len(e.Lacks) > 0 {
		t.Errorf("it has the hold %v, and lacks %v", e.Hold, e.Lacks)
	}
}

func TestEqualBytesEndNoHold(t *testing.T) {
	for name, ship := range map[string]func(*Log){
		"by the train": func(l *Log) { shipByTrain(l, "sound") },
		"by its build": func(l *Log) { shipped(l, "sound") },
	} {
		l := reverting(t, 10)
		l.Merge("risky")
		l.BuiltAs("risky", "sound")
		l.Must(holdOrder("risky"))
		ship(l)
		if l.Merge("later"); len(l.Entry("later").Lacks) != 1 {
			t.Errorf("once its parent has shipped %s, a later commit is built with it", name)
		}
	}
}

func TestNoOrderShipsAHeldCommit(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("risky", "fix")
	l.Built("risky", "fix")
	l.Must(holdOrder("risky"))
	rejected(l, Start("risky"), "free risky")
	rejected(l, Start("fix"), "free risky")
	forcePush(l, "sound", titled("other", "Other"))
	rejected(l, Start("fix"), "free risky")
	l.Must(freeOrder("risky"))
	l.Must(Start("fix"))
}

func TestACommitWhoseBuildIsRollingOutCannotBeHeld(t *testing.T) {
	l := reverting(t, 10)
	l.Must(Start("sound"))
	rejected(l, holdOrder("sound"), "is shipping")
}

func TestADependantThatIsRevertedAndLandedAgainKeepsItsChange(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("schema")
	l.Must(holdOrder("schema"))
	observe(l, &api.Commit{Id: "fix", DependsOn: []string{"schema"}})
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"fix"}})
	if l.Merge("again"); len(l.Entry("again").Lacks) != 1 {
		t.Errorf("it is built without %v", l.Entry("again").Lacks)
	}
}

func TestFreeingAnOrderOverrulesNoNeed(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("schema")
	observe(l, &api.Commit{Id: "user", DependsOn: []string{"schema"}})
	l.Must(holdOrder("schema"))
	l.Must(holdOrder("user"))
	if l.Must(freeOrder("user")); l.Entry("user").HoldReason() != api.Hold_REASON_NEEDS {
		t.Fatalf("its hold is %v", l.Entry("user").Hold)
	}
	if l.Must(freeOrder("user")); l.Entry("user").Hold != nil {
		t.Errorf("after a second free its hold is %v", l.Entry("user").Hold)
	}
}

func TestACommitWhoseRevertHasBeenSeenDoesNotSetOut(t *testing.T) {
	for _, bad := range []*api.Commit{{Id: "bad"}, {Id: "merge", Merged: []string{"good", "bad"}}} {
		l := New(t, 3, nil)
		observe(l, bad)
		l.Merge("between")
		l.Built(bad.Id, "between")
		observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad"}})
		if l.Built("revert"); mayShip(l, bad.Id) || mayShip(l, "between") || !mayShip(l, "revert") {
			t.Errorf("after %s, the revert is not the only commit that may ship", bad.Id)
		}
	}
}

func TestARewriteShipsNothingThatLacksALiveChange(t *testing.T) {
	for subject, first := range map[string]string{"Feature": "fix2", "Reworded": "new"} {
		l := reverting(t, 10)
		observe(l, titled("feature", "Feature"))
		observe(l, titled("fix", "Fix"))
		l.Built("fix")
		shipByTrain(l, "fix")
		forcePush(l, "sound", titled("feature2", subject), titled("fix2", "Fix"), titled("new", "New"))
		if l.Built("feature2", "fix2", "new"); mayShip(l, "feature2") || !mayShip(l, first) {
			t.Errorf("%s: the floor is %d", subject, l.Svc().Floor())
		}
		forcePush(l, "sound", titled("feature3", "Again"), titled("fix3", "Fix"))
		if l.Built("feature3", "fix3"); mayShip(l, "feature3") || !mayShip(l, "fix3") {
			t.Errorf("%s: after a second rewrite the floor is %d", subject, l.Svc().Floor())
		}
	}
}

func TestTheFloorOfALongRewriteIsAtItsTip(t *testing.T) {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	l.Time += time.Second
	seen := &api.ObserveCommitsRequest{After: "sound", Rewritten: true, Partial: true, Commits: []*api.Commit{{Id: "early"}}}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	l.Merge("tip")
	if l.Built("early", "tip"); mayShip(l, "early") || !mayShip(l, "tip") {
		t.Errorf("the floor is %d", l.Svc().Floor())
	}
}

func TestAReleaseThatLeavesOutARevertHasTheCommit(t *testing.T) {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"sound"}})
	l.Must(holdOrder("revert"))
	l.Merge("later")
	l.Built("later")
	if shipByTrain(l, "later"); !l.Svc().ContentsOf(l.Svc().Stable()).Has(l.Svc().CommitByID("sound")) {
		t.Error("it is said to lack the commit")
	}
}

func TestARollbackForgetsNoNeed(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("schema")
	l.Must(holdOrder("schema"))
	observe(l, &api.Commit{Id: "user", DependsOn: []string{"schema"}})
	for _, id := range []string{"around", "with-both"} {
		l.Merge(id)
		l.Built(id)
		shipByTrain(l, id)
		if id == "around" {
			l.Must(freeOrder("schema"))
		}
	}
	l.Must(rollback())
	if l.Must(holdOrder("schema")); l.Entry("user").HoldReason() != api.Hold_REASON_NEEDS {
		t.Errorf("its hold is %v", l.Entry("user").Hold)
	}
}

func TestNothingOvertakesASquashOfALiveCommit(t *testing.T) {
	for _, held := range []bool{true, false} {
		l := reverting(t, 10)
		l.Merge("fix", "risky")
		l.Built("fix")
		shipByTrain(l, "fix")
		if held {
			l.Must(holdOrder("risky"))
		}
		if forcePush(l, "sound", &api.Commit{Id: "squash", Restores: []string{"risky"}}); !held {
			l.Broke("squash")
		}
		if l.Merge("later"); len(l.Entry("later").Lacks) > 0 && !l.Entry("later").Stopped {
			t.Errorf("it is overtaken, with the hold %v", l.Entry("squash").Hold)
		}
	}
}

func TestANeedFollowsARebase(t *testing.T) {
	l := reverting(t, 10)
	observe(l, titled("schema", "Schema"))
	forcePush(l, "sound", titled("rebased", "Schema"), &api.Commit{Id: "user", DependsOn: []string{"schema"}})
	if l.Must(holdOrder("rebased")); l.Entry("user").HoldReason() != api.Hold_REASON_NEEDS {
		t.Error("the dependant does not wait")
	}
}

func TestARevertFollowsARebase(t *testing.T) {
	l := reverting(t, 10)
	observe(l, titled("bad", "Bad"))
	forcePush(l, "sound", titled("rebased", "Bad"), &api.Commit{Id: "revert", Reverts: []string{"bad"}})
	if l.Entry("rebased") != nil {
		t.Error("the reverted commit is in the line")
	}
}

func TestNothingOvertakesAHoldInUnknownHistory(t *testing.T) {
	l := reverting(t, 10)
	l.Must(holdOrder("sound"))
	forcePush(l, "", &api.Commit{Id: "tip", Restores: []string{"sound"}})
	if l.Merge("later"); !l.Entry("later").Stopped {
		t.Error("a later commit may ship")
	}
}

func TestTheRevertOfAnotherCommitEndsNoInheritedHold(t *testing.T) {
	l := reverting(t, 10)
	observe(l, titled("first", "First"))
	l.Merge("risky")
	l.Must(holdOrder("risky"))
	both := titled("both", "First")
	both.Restores = []string{"risky"}
	if forcePush(l, "sound", both, &api.Commit{Id: "revert", Reverts: []string{"first"}}); l.Entry("both").HoldReason() != api.Hold_REASON_ORDER {
		t.Error("the hold has ended")
	}
}
