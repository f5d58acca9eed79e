package state_test

import (
	"slices"
	"testing"
	"time"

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
	l.Merge("parent", "c1")
	l.Built("parent")
	l.Must(failedAttempt("c1", 1))
	l.Must(failedAttempt("c1", 1))
	l.Must(&api.Command{Kind: &api.Command_BeginRound{BeginRound: &api.BeginRound{Commit: "c1"}}})
	job := l.Entry("c1").RoundJobs()[0]
	round := failedAttempt("c1", 2)
	round.GetFinishCommit().Job = job.ID()
	l.Must(round)
	l.Must(&api.Command{Kind: &api.Command_BeginRound{BeginRound: &api.BeginRound{Commit: "c1"}}})
	l.Must(round)
	if c := l.Svc().CommitByID("c1"); len(c.FailedOn) != 2 || c.Trial.Losses != 1 || l.Culprits() != nil {
		t.Fatalf("after one round of its trial the commit is %v", c)
	}
	l.FailedOn("builder-b", "c1")
	if named := l.Culprits(); !slices.Equal(named, []string{"c1"}) {
		t.Fatalf("after two rounds, %v are named", named)
	}
}

func TestABuildThatFailsBesideItsParentIsAnIncident(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("c1", "c2")
	l.FailedOn("builder-a", "c1")
	l.FailedOn("builder-a", "c2")
	for range 5 {
		l.Time += time.Second
		l.Finish("builder-b", &api.FinishCommitRequest{Commit: "c1", Failure: "no mirror", ControlFailure: "no mirror"})
	}
	if l.Svc().Incident(api.Incident_KIND_BUILDS) == nil || l.Culprits() != nil || notices(l, "incident.began") != 1 {
		t.Fatalf("the incidents are %v, and the culprits %v", l.Svc().Incidents, l.Culprits())
	}

	l.Time += time.Second
	l.Built("c1")
	if l.Svc().Incident(api.Incident_KIND_BUILDS) != nil || notices(l, "incident.ended") != 1 {
		t.Fatalf("the incidents are %v", l.Svc().Incidents)
	}
	for _, c := range l.Svc().Commits[1:] {
		if c.FailedOn != nil || c.Without != nil || c.Hold != nil {
			t.Errorf("after the incident, the commit is %v", c)
		}
	}
}

func TestOtherPathsBringBackTheCommitsThatWereIgnored(t *testing.T) {
	l := reverting(t, 10)
	observe(l, &api.Commit{Id: "ignored", Ignored: true})
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.Paths = []string{"app"}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	if c := l.Svc().CommitByID("ignored"); !l.Svc().MayBuild(c) {
		t.Errorf("the commit is %v", c)
	}
}

func TestAChangeOfSourceForgetsWhatTheOldOneMayHaveCaused(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("first", "crashes", "broken", "building", "sound")
	l.Built("first", "crashes", "sound")
	l.Broke("broken")
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 1}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	id = l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 2}}}).Rollout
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
	for _, c := range l.Svc().Queue() {
		if c.Built != nil || c.CulpritBecause != "" || c.FailedOn != nil {
			t.Errorf("commit %v", c)
		}
	}

	l.Built("crashes")
	if named := l.Culprits(); !slices.Equal(named, []string{"crashes"}) {
		t.Errorf("the same rejected bytes came out, and %v are named", named)
	}
}

func TestCommitsFromBeforeTheCureBeginNoNewIncident(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("before", "cure")
	failBesideParent := func() {
		l.Finish("builder-b", &api.FinishCommitRequest{Commit: "before", Failure: "no mirror", ControlFailure: "no mirror"})
	}
	l.FailedOn("builder-a", "before")
	failBesideParent()
	l.Time += time.Second
	l.Built("cure")
	l.Time += time.Second
	l.Built("cure") // The incident has excused the suspect, so this is the tree with it.
	l.FailedOn("builder-a", "before")
	failBesideParent()
	if len(l.Svc().Incidents) != 1 || l.Svc().Incident(api.Incident_KIND_BUILDS) != nil || l.Entry("before").Next != nil || !l.Svc().Shippable(l.Svc().CommitByID("cure")) {
		t.Errorf("the incidents are %v, and the commit is %v", l.Svc().Incidents, l.Svc().CommitByID("before"))
	}
}

func TestAFaultInAnIgnoredCommitRevertsNobody(t *testing.T) {
	l := reverting(t, 10)
	observe(l, &api.Commit{Id: "breaks", Ignored: true})
	l.Merge("innocent")
	for range 3 {
		done := &api.FinishCommitRequest{Commit: "innocent", Failure: "exit status 1"}
		if next := l.Entry("innocent").Next; next != nil && next.Round.Control.Tree.Commit == "breaks" {
			done.ControlFailure = "exit status 1"
		}
		l.Finish("builder-a", done)
	}
	if pending(l, "innocent") {
		t.Errorf("it is to be reverted: %s", l.Svc().CommitByID("innocent").CulpritBecause)
	}
}

func TestAnIncidentOfBuildsEndsWhenCITakesOver(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("c1")
	l.FailedOn("builder-a", "c1")
	l.Finish("builder-a", &api.FinishCommitRequest{Commit: "c1", Failure: "no mirror", ControlFailure: "no mirror"})
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.BuildCommand, spec.Source.Output = "", ""
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Time += time.Second
	l.Must(&api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: "c1", Build: l.Publish("c1")}}})
	if incident := l.Svc().Incident(api.Incident_KIND_BUILDS); incident != nil {
		t.Errorf("nothing can end the incident any more: %v", incident)
	}
}

func TestACommitThatHasShippedIsNotNamedWhenALaterOneWithItsBytesFails(t *testing.T) {
	l := New(t, 3, nil)
	depart := func(id, word string) string {
		l.Time += time.Minute
		l.Merge(id)
		l.BuiltAs(id, word)
		rollout := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(id).Seq}}}).Rollout
		l.Must(open(rollout, 0))
		return rollout
	}
	for _, id := range []string{"first", "second", "third"} {
		l.Must(succeed(depart(id, id), 3))
	}
	l.Must(fail(depart("undo-third", "second"), api.Cause_CAUSE_VERDICT))
	if got := l.Culprits(); !slices.Equal(got, []string{"undo-third"}) {
		t.Errorf("the culprits are %v", got)
	}
}

func TestACommitThatAForcePushBringsBackKeepsWhatCIPublished(t *testing.T) {
	l := New(t, 3, nil)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.BuildCommand, spec.Source.Output = "", ""
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	publish := func(id, word string) *api.Command {
		return &api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: id, Build: l.Publish(word)}}}
	}
	l.Merge("c0", "c1", "c2")
	l.Must(publish("c1", "c1"))
	back := &api.ObserveCommitsRequest{After: "c2", Rewritten: true, Fork: "c0", Commits: []*api.Commit{{Id: "c1"}}}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: back}})
	if c := l.Svc().CommitByID("c1"); !l.Svc().Shippable(c) || l.Do(publish("c1", "other bytes")).Err == nil {
		t.Errorf("the commit is %v", c)
	}
}
