package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func observed(l *Log, commits ...*api.Commit) {
	l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{After: l.Svc().Head, Commits: commits}}})
}

// runsOnlyIfAsked takes a commit to the question, answers with --retry, and has it run.
func runsOnlyIfAsked(l *Log, id string, doubt api.RunDoubt) {
	l.T.Helper()
	l.Built(id)
	rollout := l.Must(departure(l, id)).Rollout
	l.Must(open(rollout, 0))
	rejected(l, permitOf(rollout), "has had its one permit")
	l.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: rollout, Cause: api.Cause_CAUSE_RUN_UNKNOWN}}})
	if run := l.Svc().SingleRun; !l.Svc().AwaitsResolve() || run.Doubt != doubt {
		l.T.Fatalf("the run is %v", run)
	}
	l.Must(resolveOf(rollout, api.SingleRun_RESULT_TO_RETRY, ""))
	l.Must(succeed(permitted(l, id), 1))
}

func runsUnasked(l *Log, id string) {
	l.T.Helper()
	l.Built(id)
	l.Must(succeed(permitted(l, id), 1))
}

func TestNewPathsQueueOneCommitWhichWaitsForAPerson(t *testing.T) {
	l := newMigrations(t)
	observed(l, &api.Commit{Id: "page1", Ignored: true}, &api.Commit{Id: "page2", Ignored: true})
	file := applyOnce(true)
	file.GetApplyService().Source.Paths = []string{"migrations", "lib"}
	l.Must(file)
	runsOnlyIfAsked(l, "page2", api.RunDoubt_RUN_DOUBT_NEW_PATHS)
	l.Merge("b")
	runsUnasked(l, "b")
}

func TestLaterServicesWaitForTheCommitsThatNewPathsMayCover(t *testing.T) {
	for _, amended := range []bool{false, true} {
		l := newMigrations(t)
		about(l, "web").Must(applyAfter("web", "", migrations))
		for _, id := range []string{"a", "code", "page"} {
			l.Merge(id)
			l.Built(id)
		}
		observed(about(l, migrations), &api.Commit{Id: "code", Ignored: true}, &api.Commit{Id: "page", Ignored: true})
		file := applyOnce(true)
		file.GetApplyService().Source.Paths = []string{"migrations", "lib"}
		l.Must(file)
		asked := "page"
		if amended {
			forcePush(l, "code", &api.Commit{Id: "reworded", Ignored: true})
			asked = "code"
		}
		if mayShip(about(l, "web"), "code") {
			t.Fatalf("the code may ship before the run (amended: %t)", amended)
		}
		runsOnlyIfAsked(about(l, migrations), asked, api.RunDoubt_RUN_DOUBT_NEW_PATHS)
		if !mayShip(about(l, "web"), "code") {
			t.Errorf("the code still waits after the run (amended: %t)", amended)
		}
	}
}

func TestARewrittenMigrationWaitsForAPerson(t *testing.T) {
	l := newMigrations(t)
	observed(l, titled("b", "Double all prices"))
	runsUnasked(l, "b")
	forcePush(l, "a", titled("reworded", "Double the prices"))
	runsOnlyIfAsked(l, "reworded", api.RunDoubt_RUN_DOUBT_REWRITTEN)
	observed(l, titled("c", "Add an index"), titled("picked", "Double all prices"))
	runsUnasked(l, "c")
	runsOnlyIfAsked(l, "picked", api.RunDoubt_RUN_DOUBT_REWRITTEN)
}

func TestAMigrationThatIsRewrittenBeforeItsTurnRuns(t *testing.T) {
	l := newMigrations(t)
	observed(l, titled("b", "Add an index"))
	forcePush(l, "a", titled("amended", "Add an index"))
	runsUnasked(l, "amended")
}

func TestTheFirstCommitOfAServiceThatWasDeletedWaitsForAPerson(t *testing.T) {
	l := newMigrations(t)
	l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
	l.Must(applyOnce(true))
	l.Merge("page")
	runsOnlyIfAsked(l, "page", api.RunDoubt_RUN_DOUBT_FIRST_COMMIT)
}
