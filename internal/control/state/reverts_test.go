package state_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// reverting returns a log whose service reverts at most that many culprits an hour, and has built the commit "sound".
func reverting(t *testing.T, perHour uint32) *Log {
	l := New(t, 3, nil)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.OnCulprit, spec.Source.MaxRevertsPerHour = api.Source_ON_CULPRIT_REVERT, perHour
	spec.Notify = []string{"http://chat.example.com"}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Merge("sound")
	l.Built("sound")
	return l
}

func observe(l *Log, c *api.Commit) {
	seen := &api.ObserveCommitsRequest{After: l.Svc().Head, Commits: []*api.Commit{c}}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
}

func pending(l *Log, id string) bool { return l.Svc().RevertPending(l.Svc().CommitByID(id)) }

func refusal(l *Log, id string) string { return l.Svc().CommitByID(id).GetRevert().GetRefusal() }

func notices(l *Log, event string) (n int) {
	for _, notice := range l.Svc().Outbox {
		if notice.Type == event {
			n++
		}
	}
	return n
}

// rebuilt reports a successful build of a commit's present attempt.
func rebuilt(l *Log, id, word string) {
	done := &api.FinishCommitRequest{Commit: id, Build: l.Publish(word), Attempt: l.Svc().CommitByID(id).Rebuilds + 1}
	l.Must(&api.Command{Kind: &api.Command_FinishCommit{FinishCommit: done}})
}

func TestARevertExposesASecondCulpritByBuildsThatNeverShip(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("first", "conflicts", "between", "second")
	l.Broke("first", "conflicts", "second")
	if !pending(l, "first") || !slices.Equal(l.Culprits(), []string{"first"}) {
		t.Fatalf("the commits are %v", l.Svc().Commits)
	}
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"first", "conflicts"}})
	between := l.Svc().CommitByID("between")
	if pending(l, "first") || notices(l, "commit.reverted") != 1 || len(l.Svc().RevertedWith("first")) != 2 ||
		!slices.Equal(between.Without, []string{"first", "conflicts"}) {
		t.Fatalf("the commits are %v", l.Svc().Commits)
	}

	late := &api.FinishCommitRequest{Commit: "between", Build: l.Publish("with the culprit"), Attempt: 1}
	l.Must(&api.Command{Kind: &api.Command_FinishCommit{FinishCommit: late}})
	if between.Build != "" {
		t.Error("a build that began before the revert was taken for one without the culprit")
	}
	rebuilt(l, "between", "trial")
	byCommit := &api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "between"}}}
	if l.Svc().Shippable(between) || l.Do(byCommit).Err == nil || l.Do(Start("trial")).Err == nil {
		t.Error("a build that is not on the branch may ship")
	}
	l.Broke("second")
	if !pending(l, "second") {
		t.Errorf("the second culprit is %v", l.Svc().CommitByID("second"))
	}
}

func TestACulpritWhoseFixHasBeenBuiltIsNotReverted(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "fix")
	l.Broke("bad")
	if !pending(l, "bad") {
		t.Fatal("no revert is pending while the fix is untried")
	}
	l.Built("fix")
	if pending(l, "bad") || !l.Svc().Shippable(l.Svc().CommitByID("fix")) {
		t.Errorf("the commits are %v", l.Svc().Commits)
	}
}

func TestACulpritWhoseFixHasPassedTheCanariesIsNotReverted(t *testing.T) {
	l := reverting(t, 10)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Policy.Canary = &api.Canaries{
		Hosts: &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1", "h2"}}}}, GroupSize: 2,
	}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Must(&api.Command{Kind: &api.Command_GroupCanaries{GroupCanaries: &api.GroupCanaries{Groups: [][]byte{hostsUpTo(2)}}}})
	try := func(id string, result api.CanaryRun_Result) {
		l.Must(&api.Command{Kind: &api.Command_StartCanaryRun{StartCanaryRun: &api.StartCanaryRun{Group: 1, Commit: id, Build: BuildID(id)}}})
		end := &api.EndCanaryRun{Run: l.Svc().CanaryGroups[0].Run.Id, Result: result, HealthyHosts: hostsUpTo(2)}
		if result == api.CanaryRun_RESULT_FAILED {
			end.FailedHosts = hostsUpTo(2)
		}
		l.Must(&api.Command{Kind: &api.Command_EndCanaryRun{EndCanaryRun: end}})
	}
	l.Merge("bad", "fix")
	l.Built("bad", "fix")
	fix := l.Svc().CommitByID("fix")
	try("sound", api.CanaryRun_RESULT_PASSED)
	try("bad", api.CanaryRun_RESULT_FAILED)
	if !pending(l, "bad") || l.Svc().Shippable(fix) {
		t.Fatalf("while the fix is untried, the commits are %v", l.Svc().Commits)
	}
	try("fix", api.CanaryRun_RESULT_PASSED)
	if pending(l, "bad") || !l.Svc().Shippable(fix) {
		t.Errorf("once the fix has passed, the commits are %v", l.Svc().Commits)
	}
}

func TestAFailureThatTwoNodesHaveNotProvedIsNotReverted(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad")
	l.FailedOn("builder-a", "bad")
	l.FailedOn("builder-a", "bad")
	if pending(l, "bad") || !strings.Contains(refusal(l, "bad"), "only one builder") {
		t.Errorf("after failures on one builder: %v", l.Svc().CommitByID("bad"))
	}

	// A stolen relay can bring about a verdict, but has no host's key.
	l = New(t, 3, nil)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.OnCulprit = api.Source_ON_CULPRIT_REVERT
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Merge("sound", "framed")
	l.Built("sound", "framed")
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 1}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	id = l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 2}}}).Rollout
	l.Must(open(id, 0))
	l.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: id, Cause: api.Cause_CAUSE_VERDICT, Reason: "crashed"}}})
	if pending(l, "framed") || !strings.Contains(refusal(l, "framed"), "two hosts") {
		t.Errorf("after a verdict without proofs: %v", l.Svc().CommitByID("framed"))
	}
}

func TestRevertsStopAtTheHourlyLimit(t *testing.T) {
	l := reverting(t, 1)
	breakAndRevert := func(id string) (wasPending bool) {
		l.Merge(id)
		l.Broke(id)
		wasPending = pending(l, id)
		if !wasPending && (!strings.Contains(refusal(l, id), "max_reverts_per_hour") || notices(l, "commit.revert_refused") != 1) {
			t.Errorf("%v", l.Svc().CommitByID(id))
		}
		observe(l, &api.Commit{Id: "revert-" + id, Reverts: []string{id}})
		l.Built("revert-" + id)
		return wasPending
	}
	first := breakAndRevert("first")
	l.Time += 59 * time.Minute
	second := breakAndRevert("second") // A person reverts this one, which uses up none of the limit.
	l.Time += 2 * time.Minute
	if third := breakAndRevert("third"); !first || second || !third {
		t.Errorf("reverted: %v, %v, %v", first, second, third)
	}
}

func TestARefusedRevertIsAnnouncedOnceAndTriedAgainWhenTheSourceChanges(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad")
	l.Broke("bad")
	for _, builder := range []string{"builder-a", "builder-a", "builder-b"} {
		refused := &api.FinishRevertRequest{Culprit: "bad", Refusal: "main is protected"}
		l.Must(&api.Command{By: builder, Kind: &api.Command_FinishRevert{FinishRevert: refused}})
	}
	if pending(l, "bad") || notices(l, "commit.revert_refused") != 1 || !strings.Contains(refusal(l, "bad"), "protected") {
		t.Fatalf("%v", l.Svc().CommitByID("bad"))
	}
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.PushCredential = "/etc/token"
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Broke("bad")
	if !pending(l, "bad") {
		t.Errorf("%v", l.Svc().CommitByID("bad"))
	}
}

func TestARevertThatAForcePushRemovesIsNotRepeated(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "later")
	l.Broke("bad")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad"}})
	seen := &api.ObserveCommitsRequest{After: "revert", Rewritten: true, Fork: "later", Commits: []*api.Commit{{Id: "other"}}}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	if bad := l.Svc().CommitByID("bad"); bad.RevertedBy != "" || l.Svc().RevertWanted(bad) || l.Svc().CommitByID("later").Without != nil {
		t.Errorf("the commits are %v", l.Svc().Commits)
	}
}

func TestIgnoredCommitsAreNotBuiltAndHideNoCulprit(t *testing.T) {
	l := reverting(t, 10)
	observe(l, &api.Commit{Id: "elsewhere", Ignored: true})
	l.Merge("bad")
	l.Broke("bad")
	bad := l.Svc().CommitByID("bad")
	if l.Svc().MayBuild(l.Svc().CommitByID("elsewhere")) || !pending(l, "bad") || l.Svc().Change(bad).Before != "elsewhere" {
		t.Errorf("the commits are %v", l.Svc().Commits)
	}
}
