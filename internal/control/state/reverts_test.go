package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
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

func TestARevertExposesASecondCulprit(t *testing.T) {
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
	l.Finish("", &api.FinishCommitRequest{Commit: "between", Build: l.Publish("not pushed")})
	byCommit := &api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "between"}}}
	if l.Svc().Shippable(between) || l.Do(byCommit).Err == nil || l.Do(Start("not pushed")).Err == nil {
		t.Error("a build of a commit that is not in the repository may ship")
	}
	l.Broke("second")
	if !pending(l, "second") {
		t.Errorf("the second culprit is %v", l.Svc().CommitByID("second"))
	}
}

func TestACommitIsBuiltAheadWithoutASuspectAndShipsOnceThatIsReverted(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "later")
	l.FailedOn("builder-a", "bad")
	l.FailedOn("builder-a", "later")
	later := l.Svc().CommitByID("later")
	if !slices.Equal(later.Without, []string{"bad"}) {
		t.Fatalf("during the trial, the later commit is %v", later)
	}
	l.BuiltAs("later", "ahead")
	l.FailedOn("builder-b", "bad")
	l.FailedOn("builder-a", "bad")
	byCommit := &api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "later"}}}
	if !pending(l, "bad") || l.Svc().Shippable(later) || l.Do(Start("ahead")).Err == nil || l.Do(byCommit).Err == nil {
		t.Fatalf("before the revert, the commits are %v", l.Svc().Commits)
	}

	observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad"}})
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: later.Seq}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	if stable := l.Svc().Stable(); stable.Build != BuildID("ahead") || stable.BuiltFrom != "ref-later" || l.Svc().CommitByID("bad").Shipped != nil {
		t.Errorf("the stable release is %v, and the commits are %v", stable, l.Svc().Commits)
	}
}

// A build without a suspect may have the bytes of a commit that shipped long ago. A dry run that did not know of that commit would
// refuse to ship it, and so wait for no permits, although the log accepts the order.
func TestAShipOfABuildThatEqualsOneBuiltAheadWaitsForPermits(t *testing.T) {
	l := reverting(t, 10)
	for i := range 100 {
		l.Merge(fmt.Sprint("c", i))
	}
	l.Built("c99")
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID("c99").Seq}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	l.Merge("bad", "later")
	l.FailedOn("builder-a", "bad")
	l.FailedOn("builder-a", "later")
	l.BuiltAs("later", "sound")

	opened(l, "overtaken")
	ship := Start("sound")
	ship.Service, ship.At = ServiceName, l.Stamp()
	if l.Revokes(ship) == nil {
		t.Error("the order waits for no permits")
	}
	l.Must(ship)
}

func TestACommitWhoseRevertIsDroppedDuringARolloutWithoutItStillShips(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("reverted", "later")
	l.Broke("reverted")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"reverted"}})
	l.BuiltAs("later", "ahead")
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID("later").Seq}}}).Rollout
	l.Must(open(id, 0))
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{
		After: "revert", Rewritten: true, Fork: "later", Commits: []*api.Commit{{Id: "fix"}},
	}}})
	l.Must(succeed(id, 3))

	l.Built("fix")
	id = l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID("fix").Seq}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	if c := l.Svc().CommitByID("reverted"); c.ShippedIn != id {
		t.Errorf("a build that contains the commit has shipped, but the commit is %v", c)
	}
}

func TestOnceAFaultHasRecurredOnlyTheNewestAndTheLateAreBuiltWithIt(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("parent", "bad", "next", "skipped", "newest")
	wantAhead := func(when string, want ...string) {
		t.Helper()
		var got []string
		for _, c := range l.Svc().Commits {
			if len(c.Without) > 0 {
				got = append(got, c.Id)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s, %v are built ahead, and %v should be", when, got, want)
		}
	}
	l.Time += 10 * time.Second
	l.FailedOn("builder-a", "bad")
	wantAhead("after a single failure")
	l.FailedOn("builder-a", "next")
	wantAhead("after a second, with the parent still being built", "next", "skipped")

	l.Built("parent")
	l.Time += 30 * time.Second
	l.Merge("late", "latest")
	wantAhead("when the trial is overdue", "next", "skipped", "newest")
	l.Built("late")
	if !l.Svc().Shippable(l.Svc().CommitByID("late")) {
		t.Error("the fix cannot ship")
	}
}

func TestARevertWaitsForTheNewestCommitOnlyIfNoOtherWasSkipped(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "next")
	l.Time += time.Second
	l.Broke("bad", "next")
	l.Merge("a")
	bad := l.Svc().CommitByID("bad")
	if !l.Svc().MayBeFixed(l.Time, bad, nil) {
		t.Error("on a quiet branch, the revert does not wait for what may be the fix")
	}
	if l.Merge("b"); l.Svc().MayBeFixed(l.Time, bad, nil) || len(l.Svc().CommitByID("a").Without) == 0 {
		t.Error("on a busy branch, the revert waits for one newest commit after another")
	}
}

func TestACommitThatConflictsWithASuspectIsLeftOutWithIt(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "conflicts", "later")
	l.FailedOn("builder-a", "bad")
	l.FailedOn("builder-a", "conflicts")
	l.FailedOn("builder-a", "later")
	l.Finish("builder-a", &api.FinishCommitRequest{Commit: "conflicts", Conflicts: true})
	l.BuiltAs("later", "ahead")
	l.FailedOn("builder-b", "bad")
	l.FailedOn("builder-a", "bad")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad", "conflicts"}})
	if later := l.Svc().CommitByID("later"); !l.Svc().Shippable(later) || later.Build != BuildID("ahead") {
		t.Errorf("after the revert, the later commit is %v", later)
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

// withCanaries makes h1 and h2 a group of canaries, on which the commit "sound" has passed.
func withCanaries(l *Log) {
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Policy.Canary = &api.Canaries{
		Hosts: &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1", "h2"}}}}, GroupSize: 2,
	}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Must(&api.Command{Kind: &api.Command_GroupCanaries{GroupCanaries: &api.GroupCanaries{Groups: [][]byte{hostsUpTo(2)}}}})
	try(l, "sound", passes)
}

// These are the ways in which a run can end, on whichever hosts it has.
var (
	passes   = &api.EndCanaryRound_Side{Result: api.CanaryRun_RESULT_PASSED, HealthyHosts: hostsUpTo(2)}
	fails    = &api.EndCanaryRound_Side{Result: api.CanaryRun_RESULT_FAILED, FailedHosts: hostsUpTo(2)}
	outlasts = &api.EndCanaryRound_Side{Result: api.CanaryRun_RESULT_CANCELLED, HealthyHosts: hostsUpTo(2)}
	unknown  = &api.EndCanaryRound_Side{Result: api.CanaryRun_RESULT_CANCELLED}
)

func startRound(l *Log, sides ...*api.StartCanaryRound_Side) {
	l.Must(&api.Command{Kind: &api.Command_StartCanaryRound{StartCanaryRound: &api.StartCanaryRound{Sides: sides}}})
}

func endRound(l *Log, sides ...*api.EndCanaryRound_Side) {
	l.Time += time.Second
	end := &api.EndCanaryRound{Run: l.Svc().CanaryRounds[0].Sides[0].Run.Id, Sides: sides}
	l.Must(&api.Command{Kind: &api.Command_EndCanaryRound{EndCanaryRound: end}})
}

func try(l *Log, id string, ending *api.EndCanaryRound_Side) {
	startRound(l, &api.StartCanaryRound_Side{Commit: id, Build: BuildID(id), Hosts: hostsUpTo(2)})
	endRound(l, ending)
}

// trial plays a suspect's trial beside "sound". It takes the endings of the suspect and of its parent, round by round.
func trial(l *Log, id string, endings ...*api.EndCanaryRound_Side) {
	l.Reproduce()
	trialBeside(l, id, "sound", endings...)
}

// trialBeside is like trial, but nothing is built first, and the parent has the build that a word stands for.
func trialBeside(l *Log, id, control string, endings ...*api.EndCanaryRound_Side) {
	startRound(l, &api.StartCanaryRound_Side{Commit: id, Build: BuildID(id), Hosts: fleet.EncodeHosts(roaring.BitmapOf(1))},
		&api.StartCanaryRound_Side{Commit: "sound", Build: BuildID(control), Hosts: fleet.EncodeHosts(roaring.BitmapOf(2))})
	l.Must(&api.Command{Kind: &api.Command_OpenCanaryRound{OpenCanaryRound: l.Svc().CanaryRounds[0].Sides[0].Run.Id}})
	for round := range slices.Chunk(endings, 2) {
		endRound(l, round...)
	}
}

// suspected returns a log in which the commit "suspect" has failed on both canaries.
func suspected(t *testing.T) *Log {
	l := reverting(t, 10)
	withCanaries(l)
	l.Merge("suspect")
	l.Built("suspect")
	try(l, "suspect", fails)
	return l
}

func TestABuildThatFailedWithoutACulpritIsKeptForItsOwnTrial(t *testing.T) {
	l := suspected(t)
	l.Merge("second", "head")
	for _, id := range []string{"second", "head"} {
		l.Built(id)
		try(l, id, fails)
		l.BuiltAs(id, id+" ahead")
		startRound(l, &api.StartCanaryRound_Side{Commit: id, Build: BuildID(id + " ahead"), Hosts: hostsUpTo(2)})
		endRound(l, fails)
	}
	for i := range 20 {
		l.Publish(fmt.Sprint("newer", i))
	}
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"suspect"}})
	if e := l.Svc().Line().Entry(l.Svc().CommitByID("second")); !e.Suspect || l.Svc().Build(e.Build) == nil {
		t.Errorf("the second culprit is no suspect, or its build is gone: %v", e.Commit)
	}
}

// If a builder or a mirror spoils every new build, each commit in turn would lose a trial to the same old build.
func TestASecondCulpritInARowIsRevertedOnlyOnceItHasLostToANewBuild(t *testing.T) {
	l := suspected(t)
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	l.Merge("second")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"suspect"}})
	l.Built("second", "revert")
	try(l, "second", fails)
	try(l, "revert", fails)
	trialBeside(l, "second", "sound", fails, outlasts, fails, outlasts)
	if second := l.Svc().CommitByID("second"); second.Revert != nil || second.CulpritBecause != "" || l.Svc().Barred(second.Build) != nil {
		t.Fatalf("after it has lost to an old build, the second commit is %v", second)
	}
	l.Paired("second", "second", "sound again")
	l.Built("second")
	if trialBeside(l, "second", "sound again", fails, outlasts, fails, outlasts); !pending(l, "second") {
		t.Errorf("after it has lost to a new build, the second commit is %v", l.Svc().CommitByID("second"))
	}
}

func TestTheControlOfATrialOnHostsIsTheBranchAsItWasJustBefore(t *testing.T) {
	l := suspected(t)
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	observe(l, &api.Commit{Id: "elsewhere", Ignored: true})
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"suspect"}})
	l.Built("revert")
	try(l, "revert", fails)
	job := l.Svc().BuildJob(l.Svc().CommitByID("revert"))
	if !job.PublishControl || job.Control != "elsewhere" || len(job.ControlLeaveOut) != 1 || job.ControlLeaveOut[0].Commit != "suspect" || job.LeaveOut != nil {
		t.Errorf("the job is %v", job)
	}
}

func TestASuspectWhoseParentCannotBeBuiltAgainIsOnlyNamed(t *testing.T) {
	l := suspected(t)
	l.Finish("builder-a", &api.FinishCommitRequest{Commit: "suspect", Build: BuildID("suspect"), ControlFailure: "no such package"})
	trialBeside(l, "suspect", "sound", fails, outlasts, fails, outlasts)
	if c := l.Svc().CommitByID("suspect"); pending(l, "suspect") || !strings.Contains(c.CulpritBecause, "likely") || !l.Svc().MayBuild(c) {
		t.Errorf("the commit is %v", c)
	}
}

func TestOnlyTwoFailuresThatTheParentOutlastsConvict(t *testing.T) {
	type endings = []*api.EndCanaryRound_Side
	for name, c := range map[string]struct {
		endings  endings
		want     state.Status
		incident bool
	}{
		"both rounds failed":              {endings{fails, outlasts, fails, outlasts}, state.Barred, false},
		"both rounds passed":              {endings{passes, passes, passes, passes}, state.Passed, false},
		"the first round only":            {endings{fails, outlasts, passes, passes}, state.Failed, false},
		"the second round only":           {endings{passes, passes, fails, outlasts}, state.Failed, false},
		"the parent fails too":            {endings{fails, fails}, state.Failed, true},
		"the parent fails in round two":   {endings{fails, outlasts, fails, fails}, state.Failed, true},
		"the parent has shown nothing":    {endings{fails, unknown}, state.Failed, false},
		"the parent is silent in the end": {endings{fails, outlasts, fails, unknown}, state.Failed, false},
	} {
		l := suspected(t)
		if l.Culprits() != nil || l.Svc().Barred(BuildID("suspect")) != nil || l.Do(Start("suspect")).Err == nil {
			t.Fatal("a failure on the canaries must hold a build back, and do no more")
		}
		trial(l, "suspect", c.endings...)
		convicted, incident := c.want == state.Barred, l.Svc().Incident(api.Incident_KIND_PROGRAMS) != nil
		if got := l.Svc().Line().Head().Status; got != c.want || pending(l, "suspect") != convicted || (l.Culprits() != nil) != convicted ||
			incident != c.incident || len(l.Svc().CanaryRounds) > 0 {
			t.Errorf("%s: the status is %v, the incidents are %v, and the commit is %v", name, got, l.Svc().Incidents, l.Svc().Line().Head().Commit)
		}
	}
}

func TestARevertGoesWithItsEvidence(t *testing.T) {
	verdict := func(l *Log) {
		l.Must(&api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "sound"}}})
		l.Must(open(l.Svc().Running().Id, 0))
		l.Must(succeed(l.Svc().Running().Id, 3))
		l.Must(&api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "suspect"}}})
		l.Must(open(l.Svc().Running().Id, 0))
		l.Must(fail(l.Svc().Running().Id, api.Cause_CAUSE_VERDICT))
	}
	l := suspected(t)
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	l.Must(liftBar("suspect"))
	if c := l.Svc().CommitByID("suspect"); c.Revert != nil || l.Culprits() != nil {
		t.Fatalf("after the bar was lifted, the commit is %v", c)
	}
	verdict(l)
	if l.Svc().RevertWanted(l.Svc().CommitByID("suspect")) || !strings.Contains(refusal(l, "suspect"), "trial") {
		t.Fatalf("after a verdict that no host has proved, the commit is %v", l.Svc().CommitByID("suspect"))
	}

	l.Must(liftBar("suspect"))
	try(l, "suspect", fails)
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	if !pending(l, "suspect") {
		t.Errorf("after a trial, the commit is %v", l.Svc().CommitByID("suspect"))
	}
}

func TestACulpritWhoseFixHasPassedTheCanariesIsNotReverted(t *testing.T) {
	l := suspected(t)
	l.Merge("fix")
	l.Built("fix")
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	fix := l.Svc().CommitByID("fix")
	if !pending(l, "suspect") || l.Svc().Shippable(fix) || !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("suspect"), nil) {
		t.Fatalf("while the fix is untried, the commits are %v", l.Svc().Commits)
	}
	try(l, "fix", passes)
	if pending(l, "suspect") || !l.Svc().Shippable(fix) {
		t.Errorf("once the fix has passed, the commits are %v", l.Svc().Commits)
	}
}

func TestARevertWaitsForAConflictingCommitButNotForABusyBranch(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad")
	l.Broke("bad")
	l.Time += time.Second
	l.Merge("conflicts", "other", "another")
	waits := func(conflicting ...string) bool {
		return l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), conflicting)
	}
	if waits() || !waits("conflicts") || !waits("not yet seen") {
		t.Errorf("it waits: %v, %v, %v", waits(), waits("conflicts"), waits("not yet seen"))
	}
	if l.FailedOn("builder-a", "conflicts"); waits("conflicts") {
		t.Error("it waits for a commit that has failed too")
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

func TestACulpritThatAForcePushBringsBackIsRevertedAgain(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "later")
	l.Broke("bad")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad"}})
	l.Built("revert")
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 4}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))

	seen := &api.ObserveCommitsRequest{After: "revert", Rewritten: true, Fork: "later", Commits: []*api.Commit{{Id: "other"}}}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	l.Broke("other")
	if !pending(l, "bad") || !slices.Equal(l.Culprits(), []string{"bad"}) || l.Svc().CommitByID("later").Without != nil {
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

func TestACommitThatLeavesTheLineAsItsRunEndsShowsThatEnding(t *testing.T) {
	l := reverting(t, 10)
	withCanaries(l)
	l.Merge("bad")
	l.Built("bad")
	startRound(l, &api.StartCanaryRound_Side{Commit: "bad", Build: BuildID("bad"), Hosts: hostsUpTo(2)})
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad"}})
	endRound(l, fails)
	if run := l.Svc().CommitByID("bad").Canary; run.GetResult() != api.CanaryRun_RESULT_FAILED {
		t.Errorf("it shows the run {%v}", run)
	}
}

func TestWhatARevertedRevertHadTakenOutStaysOutUntilItIsBack(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("first", "before")
	l.Broke("first")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"first"}})
	l.Merge("between")
	l.Built("before")
	l.Broke("revert")
	observe(l, &api.Commit{Id: "back", Reverts: []string{"revert"}})
	between, back := l.Svc().CommitByID("between"), l.Svc().CommitByID("back")
	if !slices.Equal(between.Without, []string{"first", "revert"}) || back.Without != nil {
		t.Errorf("one commit is built without %v, and the next without %v", between.Without, back.Without)
	}
}

func TestNothingIsBuiltAheadOfAFaultThatHasBeenFixed(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("parent", "bad", "next", "fix", "newest")
	l.Built("parent")
	l.Time += 10 * time.Second
	l.FailedOn("builder-a", "bad")
	l.FailedOn("builder-a", "next")
	l.Time += 30 * time.Second
	l.Merge("late")
	l.Built("late")
	for _, e := range l.Svc().Line() {
		if e.Ahead {
			t.Errorf("%s is built without %v", e.Id, e.Without)
		}
	}
}

func TestACulpritStaysOutUntilItsRevertWhenAForcePushIsUndone(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "next")
	l.Broke("bad")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad"}})
	rewrite := &api.ObserveCommitsRequest{After: "revert", Rewritten: true, Fork: "bad", Commits: []*api.Commit{{Id: "next"}}}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: rewrite}})
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"bad"}})
	if next := l.Svc().CommitByID("next"); !slices.Equal(next.Without, []string{"bad"}) {
		t.Errorf("the commit between the culprit and its revert is built without %v", next.Without)
	}
}

// On a busy branch a commit is built both as it is and without a suspect. Once that is reverted, the search needs the second build.
func TestABuildWithoutASuspectIsKeptForTheSearchAfterItsRevert(t *testing.T) {
	l := suspected(t)
	l.Merge("second", "third", "head")
	l.Built("second")
	l.Must(&api.Command{By: "builder", Kind: &api.Command_FinishCommit{FinishCommit: &api.FinishCommitRequest{
		Commit: "second", Without: []string{"suspect"}, Build: l.Publish("second without"), BuiltFrom: "ref",
	}}})
	for i := range 10 {
		l.Publish(fmt.Sprint("another-", i))
	}
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"suspect"}})
	if second := l.Svc().CommitByID("second"); l.Svc().Build(second.Build) == nil {
		t.Errorf("the build is gone: %v", second)
	}
}

func TestARevertWaitsUntilTheBranchAsItWasAtTheConvictionHasFailed(t *testing.T) {
	for _, fixed := range []bool{false, true} {
		l := reverting(t, 10)
		l.Merge("bad", "next", "fix", "newest")
		observe(l, &api.Commit{Id: "elsewhere", Ignored: true})
		l.Time += time.Second
		l.FailedOn("builder-a", "next")
		l.Broke("bad")
		l.Time += time.Millisecond
		l.Merge("after", "the", "conviction")

		newest := l.Svc().Line().Entry(l.Svc().CommitByID("newest"))
		if !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil) || newest.Ahead || newest.Urgency != state.Blocking {
			t.Fatalf("the revert does not wait, or the commit that would show the fix is not built first and as it is: %v", newest.Commit)
		}
		if fixed {
			l.Built("newest")
		} else {
			l.FailedOn("builder-a", "newest")
			if l.FailedOn("builder-a", "fix"); !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil) {
				t.Error("the revert does not wait, although a second bad commit may have made the newest fail")
			}
			l.BuiltAs("fix", "fix without the culprit")
		}
		if reverted := pending(l, "bad") && !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil); reverted == fixed {
			t.Errorf("fixed is %v, and reverted is %v", fixed, reverted)
		}
	}
}

func TestARevertWaitsForWhatWasMergedWhileTheServiceWasFrozen(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad")
	l.Broke("bad")
	l.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "we are on it"}}})
	l.Time += time.Minute
	l.Merge("fix", "other")
	l.Must(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	if !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), nil) {
		t.Error("the culprit is reverted at the thaw, with its fix untried")
	}
	if l.Svc().MayBeFixed(l.Time+24*time.Hour, l.Svc().CommitByID("bad"), nil) {
		t.Error("the revert waits for ever for commits that nothing tries")
	}
}

func TestAReleaseWithARevertedCommitIsNoFallback(t *testing.T) {
	l := reverting(t, 10)
	ship := func(commit string) {
		l.Built(commit)
		id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(commit).Seq}}}).Rollout
		l.Must(open(id, 0))
		l.Must(succeed(id, 3))
	}
	l.Merge("harmful")
	ship("harmful")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"harmful"}})
	if ship("revert"); l.Svc().Goal.Fallback != nil {
		t.Errorf("after the revert, the fallback is %v", l.Svc().Goal.Fallback)
	}
	l.Merge("next")
	if ship("next"); l.Svc().Goal.Fallback.GetCommit() != "revert" {
		t.Errorf("after the next commit, the fallback is %v", l.Svc().Goal.Fallback)
	}
	if reverted := l.Svc().Good()[2]; slices.Contains(l.Svc().Goal.OlderGood, reverted.Id) {
		t.Errorf("the goal names %v as an older good release", reverted)
	}

	for i := range 2100 {
		l.Merge(fmt.Sprint("later-", i))
	}
	if ship("later-2099"); l.Svc().CommitByID("next") != nil {
		t.Fatal("no commit has been forgotten")
	}
	observe(l, &api.Commit{Id: "late-revert", Reverts: []string{"next"}})
	if ship("late-revert"); l.Svc().Goal.Fallback != nil {
		t.Errorf("after the revert of a forgotten commit, the fallback is %v", l.Svc().Goal.Fallback)
	}
}

// aheadOfItsRevert returns a log in which the commit "second" has been convicted without "first", which is a suspect.
func aheadOfItsRevert(t *testing.T) *Log {
	l := reverting(t, 10)
	l.Merge("first", "between", "second")
	for _, id := range []string{"first", "between", "second"} {
		l.FailedOn("builder-a", id)
	}
	l.FailedOn("builder-a", "second")
	if e := l.Svc().Line().Entry(l.Svc().CommitByID("between")); !e.Ahead || e.Urgency != state.Blocking {
		t.Fatalf("the search for a second culprit has not begun: %v", e.Commit)
	}
	l.BuiltAs("between", "between ahead")
	if e := l.Svc().Line().Head(); !e.Ahead || !e.Suspect || e.Urgency != state.Blocking {
		t.Fatalf("the second culprit is not on trial: %v", e.Commit)
	}
	l.FailedOn("builder-b", "second")
	l.FailedOn("builder-a", "second")
	if l.Culprits() != nil || pending(l, "second") {
		t.Fatalf("it has failed only without a commit that is still on the branch, and is blamed: %v", l.Svc().CommitByID("second"))
	}
	return l
}

func TestASecondCulpritHasItsTrialBeforeTheFirstIsReverted(t *testing.T) {
	l := aheadOfItsRevert(t)
	if l.Broke("first"); !slices.Equal(l.Culprits(), []string{"first"}) {
		t.Fatalf("before the revert, the culprits are %v", l.Culprits())
	}
	if observe(l, &api.Commit{Id: "revert", Reverts: []string{"first"}}); !pending(l, "second") {
		t.Errorf("after the revert, the second culprit is %v", l.Svc().CommitByID("second"))
	}
}

func TestATrialIsHeldAgainAsSoonAsThereIsAPair(t *testing.T) {
	l := suspected(t)
	if trialBeside(l, "suspect", "sound", fails, outlasts, fails, outlasts); !l.Svc().Line().Head().AwaitsPair() {
		t.Fatal("the trial would be repeated beside the same old build")
	}
	if l.Paired("suspect", "suspect", "sound"); l.Svc().Line().Head().AwaitsPair() || l.Svc().Line().Head().Convicted {
		t.Errorf("the trial still waits for the builders, or is over: %v", l.Svc().Line().Head().Commit)
	}
}

// The commit that does not build may have a second fault, which shows only once it does.
func TestACommitThatMendsABuildIsNotComparedWithTheOneBeforeThat(t *testing.T) {
	l := suspected(t)
	l.Merge("does-not-build", "mends-it")
	l.Broke("does-not-build")
	l.Built("mends-it")
	try(l, "mends-it", fails)
	l.BuiltAs("mends-it", "ahead")
	startRound(l, &api.StartCanaryRound_Side{Commit: "mends-it", Build: BuildID("ahead"), Hosts: hostsUpTo(2)})
	endRound(l, fails)
	if e := l.Svc().Line().Head(); !e.Ahead || e.Suspect {
		t.Errorf("it is not built ahead, or is to have a trial: %v", e.Commit)
	}
}

func TestACommitThatOnlyNeedsASuspectIsNotBlamedIfThatIsCleared(t *testing.T) {
	l := aheadOfItsRevert(t)
	l.Built("first")
	if l.Built("between", "second"); l.Culprits() != nil || !l.Svc().Shippable(l.Svc().CommitByID("second")) {
		t.Errorf("the commits are %v", l.Svc().Commits)
	}
}

func TestARunWithoutAResultDoesNotShowThatTheNewestCommitIsNoFix(t *testing.T) {
	l := suspected(t)
	l.Merge("fix")
	l.Built("fix")
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	if try(l, "fix", unknown); !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("suspect"), nil) {
		t.Error("the revert does not wait")
	}
}

func TestAnotherBadCommitDoesNotHideTheFixBeforeIt(t *testing.T) {
	for name, between := range map[string][]string{"one of the newest": nil, "one that conflicts": {"a", "b", "c", "d", "e", "f"}} {
		l := reverting(t, 10)
		l.Merge(slices.Concat([]string{"bad", "next", "fix"}, between, []string{"also-bad"})...)
		l.Time += time.Second
		l.FailedOn("builder-a", "next")
		l.Broke("bad")
		var conflicting []string
		if between != nil {
			conflicting = []string{"fix"}
			l.Finish("builder-a", &api.FinishCommitRequest{Commit: "fix", Conflicts: true})
		}
		for _, id := range append(between, "also-bad") {
			l.FailedOn("builder-a", id)
		}
		fix := l.Svc().Line().Entry(l.Svc().CommitByID("fix"))
		if !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("bad"), conflicting) || fix.Ahead || fix.Urgency != state.Blocking {
			t.Errorf("%s: the revert does not wait, or the fix is not built first and as it is: %v", name, fix.Commit)
		} else if l.Built("fix"); pending(l, "bad") {
			t.Errorf("%s: the culprit is reverted although its fix has been built", name)
		}
	}
}

func TestWhatMayBeTheFixAfterARollbackIsNotReverted(t *testing.T) {
	l := reverting(t, 10)
	takeThroughRollout(l, "sound")
	l.Merge("bad")
	l.Built("bad")
	takeThroughRollout(l, "bad")
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	l.Merge("unrelated", "fix")
	l.Built("unrelated")
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	l.Time += time.Minute
	l.Broke("fix")
	if pending(l, "fix") || !strings.Contains(refusal(l, "fix"), "may be the fix") {
		t.Errorf("the fix is %v", l.Svc().CommitByID("fix"))
	}
}

func takeThroughRollout(l *Log, id string) {
	rollout := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(id).Seq}}}).Rollout
	l.Must(open(rollout, 0))
	l.Must(succeed(rollout, 3))
}

func TestACulpritOverTheLimitOfRevertsGoesOnWaitingForAPerson(t *testing.T) {
	l := reverting(t, 1)
	l.Merge("first")
	l.Broke("first")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"first"}})
	l.Built("revert")
	l.Merge("second")
	l.Broke("second")
	l.Time += 2 * time.Hour
	l.Merge("later")
	if pending(l, "second") || !strings.Contains(refusal(l, "second"), "max_reverts_per_hour") {
		t.Errorf("the second culprit is %v", l.Svc().CommitByID("second"))
	}
}

func TestAConvictionWithoutASuspectThatWasClearedDoesNotComeBackWhenThatIsReverted(t *testing.T) {
	l := suspected(t)
	l.Merge("needs-it")
	l.BuiltAs("needs-it", "as it is")
	startRound(l, &api.StartCanaryRound_Side{Commit: "needs-it", Build: BuildID("as it is"), Hosts: hostsUpTo(2)})
	endRound(l, fails)
	l.Built("needs-it")
	try(l, "needs-it", fails)
	if trial(l, "needs-it", fails, outlasts, fails, outlasts); !l.Svc().Line().Head().Convicted || !l.Svc().Line().Head().Ahead {
		t.Fatalf("it has not been convicted ahead: %v", l.Svc().Line().Head().Commit)
	}
	trial(l, "suspect", passes, passes, passes, passes)
	if observe(l, &api.Commit{Id: "revert", Reverts: []string{"suspect"}}); l.Culprits() != nil || pending(l, "needs-it") {
		t.Errorf("the culprits are %v", l.Culprits())
	}
}

func TestAForcePushThatDropsTheFirstRevertTakesBackTheSecondConviction(t *testing.T) {
	l := aheadOfItsRevert(t)
	l.Broke("first")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"first"}})
	pushed := &api.ObserveCommitsRequest{After: "revert", Rewritten: true, Fork: "second", Commits: []*api.Commit{{Id: "fix"}}}
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: pushed}})
	if !slices.Equal(l.Culprits(), []string{"first"}) || pending(l, "second") {
		t.Errorf("the culprits are %v", l.Culprits())
	}
}

func TestTheRevertOfASecondCulpritWaitsForWhatWasMergedBeforeItWasNamed(t *testing.T) {
	l := aheadOfItsRevert(t)
	l.Broke("first")
	l.Time += time.Second
	l.Merge("fix")
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"first"}})
	if !l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("second"), nil) {
		t.Error("the revert does not wait")
	}
	l.FailedOn("builder-a", "fix")
	l.FailedOn("builder-a", "revert")
	if l.BuiltAs("fix", "fix without the culprits"); l.Svc().MayBeFixed(l.Time, l.Svc().CommitByID("second"), nil) {
		t.Error("the revert still waits when the whole branch has failed")
	}
}

func TestARevertWaitsLongEnoughForOneGroupOfCanariesToTryEveryChance(t *testing.T) {
	l := suspected(t)
	l.Svc().Spec.Policy.BakeMs = time.Hour.Milliseconds()
	l.Merge("a", "b", "c", "fix")
	l.Built("a", "b", "c", "fix")
	trial(l, "suspect", fails, outlasts, fails, outlasts)
	bake, timeout := fleet.Millis(l.Svc().Spec.Policy.BakeMs), fleet.Millis(l.Svc().Spec.Source.GetBuildTimeoutMs())
	for bakes, want := range map[time.Duration]bool{3: true, 5: false} {
		if waits := l.Svc().MayBeFixed(l.Time+timeout+bakes*bake, l.Svc().CommitByID("suspect"), nil); waits != want {
			t.Errorf("after %d bakes of %v, waiting is %v", bakes, bake, waits)
		}
	}
}
