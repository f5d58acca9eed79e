package buildqueue

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestABuilderWithAWarmCheckoutGoesFirstUnlessItIsBusyOrGone(t *testing.T) {
	l := statetest.New(t, 3, nil)
	q := New(l.State, 0, func(string) bool { return false })
	claim := func(builder string) string {
		c := q.Claim(l.Stamp(), builder).GetCommit()
		return c.GetId()
	}
	finish := func(id string) {
		done := &api.FinishCommitRequest{Commit: id, Build: l.Publish(id)}
		l.Must(&api.Command{By: "warm", Kind: &api.Command_FinishCommit{FinishCommit: done}})
	}
	l.Merge("c1")
	finish("c1")

	claim("warm")
	l.Merge("c2", "c3")
	if cold, warm := claim("cold"), claim("warm"); cold != "" || warm != "c3" {
		t.Fatalf("with both idle, the cold builder got %q and the warm one %q", cold, warm)
	}
	if got := claim("cold"); got != "c2" {
		t.Fatalf("with the warm builder busy, the cold one got %q", got)
	}

	finish("c2")
	finish("c3")
	claim("warm")
	l.Merge("c4")
	if got := claim("cold"); got != "" {
		t.Fatalf("with the warm builder idle again, the cold one got %q", got)
	}
	l.Time += time.Second
	if got := claim("cold"); got != "c4" {
		t.Fatalf("with the warm builder silent, the cold one got %q", got)
	}
}

func TestTheBuilderWithTheMostRecentCheckoutGoesFirst(t *testing.T) {
	l := statetest.New(t, 3, nil)
	q := New(l.State, 0, func(string) bool { return false })
	for _, id := range []string{"older", "newer"} {
		l.Merge(id)
		done := &api.FinishCommitRequest{Commit: id, Build: l.Publish(id)}
		l.Must(&api.Command{By: id, Kind: &api.Command_FinishCommit{FinishCommit: done}})
		q.Claim(l.Stamp(), id)
	}
	l.Merge("next")
	first := q.Claim(l.Stamp(), "older").GetCommit()
	second := q.Claim(l.Stamp(), "newer").GetCommit()
	if first != nil || second.GetId() != "next" {
		t.Errorf("the builder of the older commit got %q, and that of the newer %q", first.GetId(), second.GetId())
	}
}

func TestAServiceWhoseBuildsHangMakesRoomForAnother(t *testing.T) {
	l := statetest.New(t, 3, nil)
	q := New(l.State, 0, func(string) bool { return false })
	for _, id := range []string{"c1", "c2", "c3"} {
		l.Time += time.Millisecond
		l.Merge(id)
		q.Claim(l.Stamp(), "builder of "+id)
	}
	other := proto.CloneOf(l.Svc().Spec)
	other.Name = "web"
	l.Apply(l.Index()+1, &api.Command{At: l.Stamp(), Service: "web", Kind: &api.Command_ApplyService{ApplyService: other}})
	seen := &api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: "w1"}}}
	l.Apply(l.Index()+1, &api.Command{At: l.Stamp(), Service: "web", Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	q.claims[claimKey{"web", "finished long ago"}] = &Claim{}
	l.Time += 2 * time.Second
	var goesOn []bool
	for _, id := range []string{"c1", "c3", "c2"} {
		goesOn = append(goesOn, q.ExtendClaim(l.Stamp(), "builder of "+id, statetest.ServiceName, id))
	}
	if next := q.Claim(l.Stamp(), "builder of c2").GetCommit(); !slices.Equal(goesOn, []bool{true, true, false}) || next.GetId() != "w1" {
		t.Errorf("of the oldest, the newest and the one between, these go on: %v; and the free builder gets %q", goesOn, next.GetId())
	}
}

// Every idle builder asks ten times a second, under the lock that all services share.
func TestAskingForWorkCostsNoMoreThanApplyingAnEntryHoweverManyCommitsWait(t *testing.T) {
	l := statetest.New(t, 3, nil)
	var ids []string
	for i := range 15_000 {
		ids = append(ids, fmt.Sprintf("%040x", i))
	}
	l.Merge(ids...)
	for _, c := range l.Svc().Commits { // This stands for a builder's report on each commit.
		c.Results = []*api.BuildResult{{Builder: "builder", Ended: l.Stamp(), Build: statetest.BuildID(c.Id)}}
	}
	// The least of several tries leaves out whatever else the machine was doing.
	least := func(do func()) time.Duration {
		took := time.Hour
		for range 5 {
			began := time.Now()
			do()
			took = min(took, time.Since(began))
		}
		return took
	}
	l.Publish(ids[len(ids)-1])
	entry := least(func() { l.Register(ids[len(ids)-1]) })
	q := New(l.State, 0, func(string) bool { return false })
	asking := least(func() {
		if c := q.Claim(l.Stamp(), "idle").GetCommit(); c != nil {
			t.Fatalf("commit %d needs no builder", c.Seq)
		}
	})
	if asking > 5*entry {
		t.Errorf("an entry takes %v, and asking for work takes %v", entry, asking)
	}
}

func TestABuilderThatKeepsLettingACommitGoIsShownAndLeavesItToOthers(t *testing.T) {
	l := statetest.New(t, 3, nil)
	q := New(l.State, 0, func(string) bool { return false })
	l.Merge("c1")
	report := func(count uint32) string {
		setback := &api.Setback{Commit: "c1", Reason: "the disk is full", Count: count, BackoffMs: 3000}
		q.NoteBranches(l.Stamp(), "b1", &api.ClaimCommitRequest{Setbacks: map[string]*api.Setback{l.Svc().Name(): setback}})
		if c := q.Claim(l.Stamp(), "b1").GetCommit(); c != nil {
			t.Errorf("a builder that backs off got %s", c.Id)
		}
		return q.SourceProblem(l.Time, l.Svc())
	}
	if once, twice := report(1), report(2); once != "" || twice != "b1 cannot build commit c1: the disk is full" {
		t.Errorf("the problem is %q, and then %q", once, twice)
	}
	if c := q.Claim(l.Stamp(), "b2").GetCommit(); c == nil {
		t.Error("the other builder got nothing")
	}
	l.Must(&api.Command{By: "b2", Kind: &api.Command_FinishCommit{FinishCommit: &api.FinishCommitRequest{Commit: "c1", Build: l.Publish("c1")}}})
	if got := report(2); got != "" {
		t.Errorf("once the commit is built, the problem is %q", got)
	}
}

func TestALostBuildThatCanNoLongerBeMadeIsTriedLessAndLessOften(t *testing.T) {
	l := statetest.New(t, 3, nil)
	l.Merge("old")
	l.Finish("builder", &api.FinishCommitRequest{Commit: "old", Build: l.Register("old")})
	q, tries := New(l.State, 0, func(string) bool { return true }), 0
	for range 600 {
		l.Time += time.Second
		if c := q.Claim(l.Stamp(), "builder").GetCommit(); c != nil {
			tries++
			l.FailedOn("builder", c.Id)
		}
	}
	if tries < 2 || tries > 10 {
		t.Errorf("it was tried %d times in ten minutes", tries)
	}
}
