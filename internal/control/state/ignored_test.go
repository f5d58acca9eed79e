package state_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func editSource(l *Log, change func(*api.Source)) {
	spec := proto.CloneOf(l.Svc().Spec)
	change(spec.Source)
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestThePublishedBuildOfAnIgnoredTipCarriesTheCommitsBeforeIt(t *testing.T) {
	l := New(t, 3, nil)
	editSource(l, func(src *api.Source) { src.BuildCommand, src.Output = "", "" })
	l.Merge("fix")
	for _, id := range []string{"news", "notes"} {
		observe(l, &api.Commit{Id: id, Ignored: true})
		l.Must(&api.Command{Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: id, Build: l.Publish(id)}}})
	}
	if !mayShip(l, "news") || mayShip(l, "notes") {
		t.Errorf("only the first has something to carry, and the commits are %v", l.Svc().Commits)
	}
}

func TestWiderPathsReachACommitBeforeAHeldOne(t *testing.T) {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	observe(l, &api.Commit{Id: "fix", Ignored: true})
	l.Merge("risky")
	l.Must(holdOrder("risky"))
	editSource(l, func(src *api.Source) { src.Paths = []string{"app"} })
	if e := l.Entry("fix"); e == nil || !e.Waits || l.Entry("sound").Waits {
		t.Errorf("the commits are %v", l.Svc().Commits)
	}
}

func TestANeedInsideALargeMergeHolds(t *testing.T) {
	for _, size := range []int{600, 6000} {
		l, merge := reverting(t, 10), &api.Commit{Id: "merge"}
		for i := range size {
			merge.Merged = append(merge.Merged, fmt.Sprintf("part%04d", i))
		}
		observe(l, merge)
		l.Must(holdOrder("merge"))
		if observe(l, &api.Commit{Id: "code", DependsOn: merge.Merged[size-1:]}); l.Entry("code").HoldReason() != api.Hold_REASON_NEEDS {
			t.Errorf("it does not wait for the oldest of %d", size)
		}
	}
}

// shippedAround returns a service in which "other" has shipped without the held "risky".
func shippedAround(t *testing.T) *Log {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	l.Merge("risky")
	l.Must(holdOrder("risky"))
	l.Merge("other")
	l.Built("other")
	shipByTrain(l, "other")
	return l
}

func TestOnceHoldingIsOffLaterCommitsAreSaidToWait(t *testing.T) {
	l := shippedAround(t)
	editSource(l, func(src *api.Source) { src.OnCulprit, src.RevertAfterMs, src.MaxRevertsPerHour = 0, nil, 0 })
	if l.Merge("fix"); !l.Entry("fix").Stopped || l.Entry("risky").Hold.Guard != api.Hold_GUARD_POLICY {
		t.Errorf("the hold is %v", l.Entry("risky").Hold)
	}
}

func TestACommitThatShippedAroundAHeldOneCanShipAgain(t *testing.T) {
	l := shippedAround(t)
	shipped(l, "sound")
	again := Start("")
	again.GetStartRollout().Build, again.GetStartRollout().Commit = "", "other"
	if release := l.Svc().Rollout(l.Must(again).Rollout).Release; len(release.Without) != 1 {
		t.Errorf("the release is %v", release)
	}
}

func TestACommitThatHostsHaveGoneBackFromCanBeHeld(t *testing.T) {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	l.Merge("bad")
	l.Built("bad")
	shipByTrain(l, "bad")
	rejected(l, holdOrder("bad"), "has shipped")
	shipped(l, "sound")
	l.Must(holdOrder("bad"))
	if l.Merge("later"); len(l.Entry("later").Lacks) != 1 {
		t.Error("a later commit brings it back")
	}
}

func TestADroppedRevertInventsNoNeed(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("risky", "unrelated", "other")
	l.Must(holdOrder("risky"))
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"risky", "unrelated"}})
	l.Built("other")
	shipByTrain(l, "other")
	if forcePush(l, "other", titled("later", "Later")); len(l.Entry("later").Lacks) != 1 {
		t.Errorf("the next commit lacks %v", l.Entry("later").Lacks)
	}
}

func TestADependantWaitsIfItsNeedIsRevertedInsideAMerge(t *testing.T) {
	l := reverting(t, 10)
	observe(l, &api.Commit{Id: "merge", Merged: []string{"schema", "other"}})
	observe(l, &api.Commit{Id: "code", DependsOn: []string{"schema"}})
	observe(l, &api.Commit{Id: "more", DependsOn: []string{"other"}})
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"schema"}})
	if l.Entry("code").HoldReason() != api.Hold_REASON_NEEDS || l.Entry("more").Hold != nil {
		t.Fatalf("the commits are %v", l.Svc().Commits)
	}
	if l.Must(freeOrder("code")); len(l.Entry("revert").Lacks) > 0 {
		t.Error("it is still left out once it is freed")
	}
}

func TestInOrderCoversTheCommitsThatAreWaiting(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("migration")
	editSource(l, func(src *api.Source) { src.InOrder = []string{"schema"} })
	l.Must(holdOrder("migration"))
	if l.Merge("code"); !l.Entry("code").Stopped {
		t.Error("a later commit may overtake it")
	}
}

func TestAnIgnoredTipCarriesNoCommitThatCIHasFailed(t *testing.T) {
	l := New(t, 3, nil)
	editSource(l, func(src *api.Source) { src.BuildCommand, src.Output = "", "" })
	l.Merge("bad")
	l.Must(&api.Command{Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: "bad", Failure: "its tests fail"}}})
	observe(l, &api.Commit{Id: "news", Ignored: true})
	if l.Must(&api.Command{Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: "news", Build: l.Publish("news")}}}); mayShip(l, "news") {
		t.Error("it may ship")
	}
}

func TestAFailureThatMayBeAnEarlierCommitsIsNeitherDroppedNorGuessedAt(t *testing.T) {
	l := New(t, 3, nil)
	editSource(l, func(src *api.Source) { src.BuildCommand, src.Output = "", "" })
	l.Merge("bad")
	observe(l, &api.Commit{Id: "news", Ignored: true})
	err := l.Do(&api.Command{Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: "news", Failure: "the tests fail"}}}).Err
	if err == nil || len(l.Svc().CommitByID("bad").Results) > 0 {
		t.Errorf("it gave %v, and the commits are %v", err, l.Svc().Commits)
	}
}
