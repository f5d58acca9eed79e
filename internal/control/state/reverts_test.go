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
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// reverting returns a log whose service reverts at most that many culprits an hour, and has built the commit "sound".
func reverting(t *testing.T, perHour uint32) *Log {
	l := New(t, 3, nil)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.OnCulprit, spec.Source.MaxRevertsPerHour = api.Source_ON_CULPRIT_REVERT, perHour
	spec.Source.RevertAfterMs, spec.Notify = new(int64(0)), []string{"http://chat.example.com"}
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

	l.BuiltAs("fix", "fix without it")
	l.BuiltAs("reverted", "fix with it")
	l.BuiltAs("reverted", "fix with it")
	l.BuiltAs("fix", "fix with it")
	id = l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID("fix").Seq}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	if c := l.Svc().CommitByID("reverted"); c.ShippedIn != id {
		t.Errorf("a build that contains the commit has shipped, but the commit is %v", c)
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
	passes  = &api.EndCanaryRound_Side{Result: api.CanaryRun_RESULT_PASSED, HealthyHosts: hostsUpTo(2)}
	fails   = &api.EndCanaryRound_Side{Result: api.CanaryRun_RESULT_FAILED, FailedHosts: hostsUpTo(2)}
	unknown = &api.EndCanaryRound_Side{Result: api.CanaryRun_RESULT_CANCELLED}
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

// round plays a suspect's next round, with the endings of its two sides.
func round(l *Log, id string, suspect, control *api.EndCanaryRound_Side) {
	l.T.Helper()
	l.Must(&api.Command{Kind: &api.Command_BeginRound{BeginRound: &api.BeginRound{Commit: id}}})
	l.Reproduce()
	open := l.Entry(id).Trial.Open
	first := open.Number % 2
	l.Must(&api.Command{Kind: &api.Command_StartCanaryRound{StartCanaryRound: &api.StartCanaryRound{Trial: id, Sides: []*api.StartCanaryRound_Side{
		{Commit: id, Build: open.Suspect.Build, Hosts: fleet.EncodeHosts(roaring.BitmapOf(1 + first))},
		{Commit: "sound", Build: open.Control.Build, Hosts: fleet.EncodeHosts(roaring.BitmapOf(2 - first)), Control: true},
	}}}})
	l.Must(&api.Command{Kind: &api.Command_OpenCanaryRound{OpenCanaryRound: l.Svc().CanaryRounds[0].Sides[0].Run.Id}})
	endRound(l, suspect, control)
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
	if !pending(l, "bad") || !slices.Equal(l.Culprits(), []string{"bad"}) || !slices.Equal(l.Entry("other").Lacks, []string{"bad"}) {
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

func TestARevertWaitsForWhatWasMergedWhileTheServiceWasFrozen(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad")
	l.Broke("bad")
	l.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "we are on it"}}})
	l.Time += time.Minute
	l.Merge("a", "b", "c", "d", "fix")
	l.Must(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	if l.Built("d"); l.Entry("bad").Next.Round.Reach == l.Entry("fix").Seq || !l.Svc().MayBeFixed(l.Svc().CommitByID("bad")) {
		t.Error("the culprit is reverted at the thaw, with its fix untried")
	}
	if l.FailedOn("builder-a", "bad"); !l.Svc().MayBeFixed(l.Svc().CommitByID("bad")) {
		t.Error("the culprit is reverted after a round that lacked its fix")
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
	ship("later-2099")
	if outliveReleases(l, ship); l.Svc().CommitByID("next") != nil || l.Svc().Goal.Fallback == nil {
		t.Fatal("no commit has been forgotten, or there is no fallback")
	}
	observe(l, &api.Commit{Id: "late-revert", Reverts: []string{"next"}})
	if ship("late-revert"); l.Svc().Goal.Fallback != nil {
		t.Errorf("after the revert of a forgotten commit, the fallback is %v", l.Svc().Goal.Fallback)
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

func TestWhatRoundsOnHostsAmountTo(t *testing.T) {
	type endings = []*api.EndCanaryRound_Side
	for name, c := range map[string]struct {
		endings                   endings
		held, convicted, incident bool
	}{
		"one loss":                       {endings: endings{fails, passes}, held: true},
		"two losses":                     {endings: endings{fails, passes, fails, passes}, held: true, convicted: true},
		"a pass":                         {endings: endings{passes, passes}},
		"a loss and a pass":              {endings: endings{fails, passes, passes, passes}, held: true},
		"a loss and two passes":          {endings: endings{fails, passes, passes, passes, passes, passes}},
		"a pass between two losses":      {endings: endings{fails, passes, passes, passes, fails, passes}, held: true},
		"the control fails too":          {endings: endings{fails, fails}, incident: true},
		"it fails in the second round":   {endings: endings{fails, passes, fails, fails}, held: true, incident: true},
		"the control has shown nothing":  {endings: endings{fails, unknown}},
		"it is silent in the second one": {endings: endings{fails, passes, fails, unknown}, held: true},
	} {
		l := suspected(t)
		if l.Culprits() != nil || l.Do(Start("suspect")).Err == nil {
			t.Fatal("a failure on the canaries must keep a build from other hosts, and do no more")
		}
		for sides := range slices.Chunk(c.endings, 2) {
			round(l, "suspect", sides[0], sides[1])
		}
		held, incident := l.Entry("suspect").HoldReason() == api.Hold_REASON_LOST, l.Svc().Incident(api.Incident_KIND_PROGRAMS) != nil
		if held != c.held || pending(l, "suspect") != c.convicted || (l.Culprits() != nil) != c.convicted || incident != c.incident || l.Svc().Bars != nil {
			t.Errorf("%s: the incidents are %v, and the commit is %v", name, l.Svc().Incidents, l.Entry("suspect").Commit)
		}
	}
}

func TestTheAuthorHearsAtTheFirstLostRound(t *testing.T) {
	l := suspected(t)
	if round(l, "suspect", fails, passes); notices(l, "commit.held") != 1 || notices(l, "commit.blamed") != 0 {
		t.Fatalf("after one loss, the notices are %v", l.Svc().Outbox)
	}
	round(l, "suspect", passes, passes)
	if round(l, "suspect", passes, passes); notices(l, "commit.held") != 1 || notices(l, "commit.freed") != 1 {
		t.Errorf("after two passes, the notices are %v", l.Svc().Outbox)
	}
}

func TestATreeShipsOnlyOnceWhatItLacksIsHeldAndItsSourceIsPushed(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "later")
	l.FailedOn("builder-a", "bad")
	l.RefusesRefs = true
	l.BuiltAs("later", "without bad")
	later := l.Svc().CommitByID("later")
	byCommit := &api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "later"}}}
	if l.FailedOn("builder-b", "bad"); l.Svc().Shippable(later) || l.Do(byCommit).Err == nil || !l.Svc().MayBuild(later) {
		t.Fatal("a tree that is not in the repository may ship, or is not built again")
	}
	l.RefusesRefs = false
	l.BuiltAs("later", "without bad")
	takeThroughRollout(l, "later")
	if stable := l.Svc().Stable(); stable.BuiltFrom != "ref-later" || l.Svc().CommitByID("bad").Shipped != nil {
		t.Fatalf("the stable release is %v, and the commits are %v", stable, l.Svc().Commits)
	}

	l.Merge("suspect", "last")
	l.FailedOn("builder-a", "suspect")
	if l.BuiltAs("last", "without either"); l.Svc().Shippable(l.Svc().CommitByID("last")) {
		t.Error("a tree may ship without a commit that has failed only once")
	}
}

func TestTheControlIsTheBranchAsItWasJustBefore(t *testing.T) {
	l := reverting(t, 10)
	observe(l, &api.Commit{Id: "elsewhere", Ignored: true})
	l.Merge("bad")
	l.FailedOn("builder-a", "bad")
	if next := l.Entry("bad").Next.Round; next.Control.Tree.Commit != "elsewhere" || next.Suspect.Tree.Commit != "bad" {
		t.Errorf("the round is %v", next)
	}
}

func TestAHeldCommitIsNeverForgotten(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad")
	l.Broke("bad")
	var later []string
	for i := range 2100 {
		later = append(later, fmt.Sprint("later-", i))
	}
	l.Merge(later...)
	l.BuiltAs("later-2099", "without bad")
	takeThroughRollout(l, "later-2099")
	if l.Merge("next"); !slices.Equal(l.Entry("next").Lacks, []string{"bad"}) || l.Svc().Change(l.Svc().CommitByID("bad")).Before != "sound" {
		t.Errorf("the next tree lacks %v", l.Entry("next").Lacks)
	}
}

func TestAConvictionOfTheLastReleaseBecomesAHold(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("bad", "later")
	l.Broke("bad")
	bad := l.Svc().CommitByID("bad")
	decided := bad.Revert.Decided
	bad.Trial, bad.Hold = nil, nil
	l.RestartAsReleased()
	l.Merge("next")
	if bad = l.Svc().CommitByID("bad"); bad.Hold.GetReason() != api.Hold_REASON_LOST || !pending(l, "bad") || !proto.Equal(bad.Revert.Decided, decided) {
		t.Errorf("after the migration, the culprit is %v", bad)
	}
}

// Services on one repository have the same culprits, and a receiver drops a webhook whose id it has seen.
func TestTheIDOfARevertsWebhookNamesItsService(t *testing.T) {
	l, _ := proposing(t)
	observe(l, &api.Commit{Id: "merge", Subject: "Revert bad: Oops (#1)"})
	i := slices.IndexFunc(l.Svc().Outbox, func(n *api.Notice) bool { return n.Type == "commit.reverted" })
	if id := l.Svc().Outbox[i].Id; !strings.HasPrefix(id, ServiceName+"-") {
		t.Errorf("the id is %s", id)
	}
}

func TestTheRevertOfAHeldCommitIsAnnouncedWhoeverMadeIt(t *testing.T) {
	l := reverting(t, 10)
	l.Merge("risky")
	l.Must(holdOrder("risky"))
	if observe(l, &api.Commit{Id: "theirs", Reverts: []string{"risky"}}); notices(l, "commit.reverted") != 1 {
		t.Errorf("the webhooks are %v", l.Svc().Outbox)
	}
}
