package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// shortHistory sets every limit on history to three. The test must not be a parallel one.
func shortHistory(t *testing.T) {
	t.Cleanup(branch.SetHistory(branch.History{Commits: 3, InLine: 3, QueuedBuilds: 3, PublishedBuilds: 3}))
}

func numbered(prefix string, n int) (ids []string) {
	for i := range n {
		ids = append(ids, fmt.Sprintf("%s-%04d", prefix, i))
	}
	return ids
}

func mergeIgnored(l *Log, ids ...string) {
	for batch := range slices.Chunk(ids, 100) {
		seen := &api.ObserveCommitsRequest{After: l.Svc().Head}
		for _, id := range batch {
			seen.Commits = append(seen.Commits, &api.Commit{Id: id, Ignored: true})
		}
		l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	}
}

// outliveReleases ships for so long that a rollback can reach none of the releases so far.
func outliveReleases(l *Log, ship func(id string)) {
	for _, id := range numbered("day", 7) {
		l.Time += 24 * time.Hour
		l.Merge(id)
		ship(id)
	}
}

func TestIgnoredCommitsNeitherHideTheLiveOneNorPileUp(t *testing.T) {
	l := shippedAround(t)
	mergeIgnored(l, numbered("billing", 5000)...)
	l.Must(freeOrder("risky"))
	if e := l.Entry("other"); e == nil || !e.Waits || len(e.Lacks) > 0 || l.Entry("risky").MayShip() {
		t.Fatalf("the freed commit is to ship in its own old tree, and not with the live one: %v", e)
	}
	l.Built("other")
	shipByTrain(l, "other")

	l.Merge("bad")
	mergeIgnored(l, numbered("mail", 2100)...)
	if l.FailedOn("builder-a", "bad"); !l.Entry("bad").Suspect() || l.Svc().Change(l.Svc().CommitByID("bad")).Before != "billing-4999" {
		t.Errorf("the next commit has failed, and is %v", l.Entry("bad"))
	}
	if n := len(l.Svc().Shipped()); n > 2010 {
		t.Errorf("%d commits are remembered", n)
	}
}

func TestTheCommitsOfAFirstReleaseAreSeenToBeLive(t *testing.T) {
	shortHistory(t)
	l, ids := New(t, 3, nil), numbered("change", 10)
	l.Merge(ids...)
	l.Built(ids[9])
	if shipByTrain(l, ids[9]); l.Svc().CommitByID(ids[0]).GetShippedIn() == "" {
		t.Error("the oldest was forgotten as it shipped")
	}
}

func TestACommitIsRememberedWhileATreeThatMayBeBuiltLacksIt(t *testing.T) {
	t.Cleanup(branch.SetHistory(branch.History{Commits: 10, InLine: 10, QueuedBuilds: 3}))
	l := shippedAround(t)
	ship := func(id string) { l.Built(id); shipByTrain(l, id) }
	l.Merge(numbered("later", 20)...)
	ship("later-0019")
	outliveReleases(l, ship)
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"risky"}})
	ship("revert")
	if job := l.Svc().BuildJob(l.Entry("day-0006").Job()); len(job.LeaveOut) != 1 || job.LeaveOut[0].Before != "sound" {
		t.Errorf("a builder is to leave out %v", job.LeaveOut)
	}
}

func backTo(commit string) *api.Command {
	cmd := rollback()
	cmd.GetRollback().To = commit
	return cmd
}

func TestALaterServiceFollowsARollbackHoweverManyCommitsHaveComeSince(t *testing.T) {
	shortHistory(t)
	for _, own := range []map[string]bool{{}, {ServiceName: true}, {"ui": true}} {
		for _, ignoresIt := range []bool{false, true} {
			l := New(t, 3, nil)
			about(l, "ui").Must(applyAfter("ui", "", ServiceName))
			land := func(isOwn map[string]bool, ids ...string) {
				for _, service := range []string{ServiceName, "ui"} {
					if about(l, service); !isOwn[service] {
						mergeIgnored(l, ids...)
						continue
					}
					l.Merge(ids...)
					l.Built(ids[len(ids)-1])
					takeThroughRollout(l, ids[len(ids)-1])
				}
			}
			land(map[string]bool{ServiceName: true, "ui": true}, "first")
			land(map[string]bool{ServiceName: true, "ui": !ignoresIt}, "call")
			land(nil, numbered("billing", 10)...)
			land(map[string]bool{"ui": true}, "use")
			land(own, numbered("night", 20)...)
			land(nil, numbered("mail", 10)...)

			about(l, ServiceName).Must(backTo("first"))
			about(l, "ui").Must(followRollbackOf())
			if stable := l.Svc().Stable().Commit; stable != "first" {
				t.Errorf("with later commits of %v, and ignoresIt=%t, ui runs %s", own, ignoresIt, stable)
			}
			if c := about(l, ServiceName).Svc().CommitByID("call"); c == nil || c.ShippedIn != "" || !l.Entry("call").Waits {
				t.Errorf("the commit that was rolled back is %v", c)
			}
		}
	}
}

func TestALaterServiceDoesNotWaitForACommitThatTheEarlierHasIgnoredAndForgotten(t *testing.T) {
	shortHistory(t)
	l := newChain(t)
	shipInAll(l, "first")
	mergeIgnored(about(l, ServiceName), append([]string{"page"}, numbered("billing", 20)...)...)
	l.Must(freezeOf("a sale"))
	about(l, "ui").Merge("page")
	mergeIgnored(l, numbered("billing", 20)...)
	if l.Built("page"); about(l, ServiceName).Svc().CommitByID("page") != nil || !mayShip(about(l, "ui"), "page") {
		t.Errorf("the commit is %v", l.Svc().CommitByID("page"))
	}
}

func TestARollbackBeyondTheHorizonIsRefusedIfLaterServicesWouldHaveToFollow(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "first", "second", "third")
	svc := about(l, ServiceName).Svc()
	svc.Commits = svc.Commits[2:] // As version 0.5.0 may have left it.
	l.RestartAsReleased()
	rejected(l, backTo("first"), "cannot tell how far ui must go back")
	alone := backTo("first")
	alone.GetRollback().Alone = true
	l.Must(alone)
}

func publishOf(l *Log, id, word string) *api.Command {
	return &api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: id, Build: l.Publish(word)}}}
}

// laterServiceWithCI returns a log about a service that comes after another, and whose builds are published.
func laterServiceWithCI(t *testing.T) *Log {
	l, file := New(t, 3, nil), applyAfter("ui", "", ServiceName)
	file.GetApplyService().Source = &api.Source{Repository: "repo"}
	about(l, "ui").Must(file)
	return l
}

func mergeAndPublish(l *Log, ids ...string) {
	for _, id := range ids {
		l.Time += time.Minute
		l.Merge(id)
		l.Must(publishOf(l, id, id))
	}
}

func TestAPublishedBuildIsKeptWhileAnEarlierServiceMayStopAtItsCommit(t *testing.T) {
	l, ids := laterServiceWithCI(t), numbered("change", 230)
	about(l, ServiceName).Merge(ids...)
	mergeAndPublish(about(l, "ui"), ids...)
	about(l, ServiceName).Built(ids[5])
	if takeThroughRollout(l, ids[5]); !mayShip(about(l, "ui"), ids[5]) {
		t.Error("the build of the commit that the earlier service has shipped is gone")
	}
}

func TestUnderRunOnceNoPublishedBuildIsGivenUp(t *testing.T) {
	l := New(t, 3, nil)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Name, spec.Source, spec.Run, spec.Policy = "schema", &api.Source{Repository: "repo"}, &api.Run{Command: []string{"./migrate"}, Once: true}, nil
	about(l, "schema").Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	ids := numbered("step", 230)
	mergeAndPublish(l, ids...)
	l.Must(&api.Command{Kind: &api.Command_GiveUpBuilds{GiveUpBuilds: &api.GiveUpBuilds{LastResort: true}}})
	if i := slices.IndexFunc(ids, func(id string) bool { return l.Svc().Build(BuildID(id)) == nil }); i >= 0 {
		t.Errorf("the build of %s is gone", ids[i])
	}
}

func TestPastTheRoomForWaitingBuildsOnlyAnOlderCommitsIsTaken(t *testing.T) {
	shortHistory(t)
	l := laterServiceWithCI(t)
	l.Merge("late")
	mergeAndPublish(l, "one", "two", "three")
	l.Merge("four")
	rejected(l, publishOf(l, "four", "four"), "no more can be kept")
	l.Must(publishOf(l, "late", "late"))
}

func TestACommitWhosePublishedBuildIsNoLongerKeptWaitsForAnother(t *testing.T) {
	shortHistory(t)
	l, ids := New(t, 3, nil), numbered("change", 20)
	editSource(l, func(src *api.Source) { src.BuildCommand, src.Output = "", "" })
	if mergeAndPublish(l, ids...); l.Svc().Build(BuildID(ids[0])) != nil || l.Entry(ids[0]).Status != judge.Unbuilt {
		t.Fatalf("the oldest commit is %v", l.Entry(ids[0]))
	}
	l.Must(publishOf(l, ids[0], "made again"))
}

func TestANewInOrderCoversACommitThatHasBeenOvertaken(t *testing.T) {
	l := shippedAround(t)
	editSource(l, func(src *api.Source) { src.InOrder = []string{"schema"} })
	if l.Merge("next"); !l.Entry("next").Stopped || l.Entry("risky").Hold.Guard != api.Hold_GUARD_IN_ORDER {
		t.Fatalf("a later commit may overtake it: its hold is %v", l.Entry("risky").Hold)
	}
	if l.Must(freeOrder("risky")); l.Entry("next").Stopped || len(l.Entry("next").Lacks) > 0 {
		t.Errorf("once it is free, the next tree lacks %v", l.Entry("next").Lacks)
	}
}
