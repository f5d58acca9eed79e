package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func newMigration(t *testing.T) *Log {
	l := New(t, 3, nil)
	applyOnce(l)
	return l
}

func applyOnce(l *Log) {
	l.T.Helper()
	if err := applyChanged(l, func(s *api.Service) {
		s.Run = &api.Run{Command: []string{"./migrate"}, Once: true, Env: map[string]string{"DB": "x"}}
	}); err != nil {
		l.T.Fatal(err)
	}
}

func newMigrationWithoutSource(t *testing.T) *Log {
	l := newMigration(t)
	if err := applyChanged(l, func(s *api.Service) { s.Source = nil }); err != nil {
		t.Fatal(err)
	}
	return l
}

func permitRunOf(rollout, ticket string) *api.Command {
	return &api.Command{Kind: &api.Command_PermitRun{PermitRun: &api.SingleRun{Rollout: rollout, HostNumber: 1, Ticket: ticket}}}
}

func resolveAs(rollout string, result api.SingleRun_Result) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Resolve{Resolve: &api.ResolveRequest{Rollout: rollout, Result: result, Reason: "checked"}}}
}

func TestAFileWithRunOnceHasNoKeyThatWouldBeIgnored(t *testing.T) {
	l := newMigration(t)
	for want, change := range map[string]func(*api.Service){
		"run.listen has no use":    func(s *api.Service) { s.Run.Listen = ":80" },
		"rollout.waves has no use": func(s *api.Service) { s.Policy.WavesPercent = []float64{10, 100} },
		"rollout.bake has no use":  func(s *api.Service) { s.Policy.BakeMs = 5000 },
		"has no use with run.once": func(s *api.Service) { s.Stages = []*api.RolloutStage{{Name: "all"}} },
		"run.once cannot change":   func(s *api.Service) { opened(l, "a"); s.Run.Once = false },
	} {
		if err := applyChanged(l, change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestABuildGetsASecondPermitOnlyFromAPerson(t *testing.T) {
	l := newMigration(t)
	id := opened(l, "a")
	l.Must(permitRunOf(id, "first"))
	rejected(l, permitRunOf(id, "second"), "has had its one permit")
	l.Time += time.Hour
	l.Must(fail(id, api.Cause_CAUSE_DEADLINE))
	if ending := l.Svc().Rollout(id).Ending; ending.Outcome != api.Outcome_OUTCOME_ROLLED_BACK || !strings.Contains(ending.Reason, "is unknown") {
		t.Errorf("it ended as %v", ending)
	}
	rejected(l, Start("a"), "fleetwave resolve")
	rejected(l, resolveAs("another", api.SingleRun_RESULT_TO_RETRY), "the run that waits is that of")
	l.Must(resolveAs(id, api.SingleRun_RESULT_TO_RETRY))
	l.Must(permitRunOf(opened(l, "a"), "second"))
}

func TestACommitThatHasRunIsNotRunAgainAsAnotherBuild(t *testing.T) {
	l := newMigration(t)
	l.Merge("a", "b")
	l.Built("a")
	id := l.Must(startCommit("a")).Rollout
	l.Must(open(id, 0))
	l.Must(permitRunOf(id, "first"))
	l.Must(succeed(id, 1))
	for commit, want := range map[string]bool{"a": true, "b": false, "": false} {
		if got := l.Svc().HasRun(&api.Release{Build: BuildID("other bytes"), Commit: commit}); got != want {
			t.Errorf("a new build of commit %q counts as run: %t", commit, got)
		}
	}
}

func TestARunThatABackupLacksIsNotRepeated(t *testing.T) {
	l := newMigrationWithoutSource(t)
	l.Publish("a")
	last := restoredAfter(l, func() {
		id := opened(l, "a")
		l.Must(permitRunOf(id, "first"))
		l.Must(succeed(id, 1))
	})
	l.Must(keepOf(last, &api.KeepRequest{}))
	rejected(l, Start("a"), "whose record the controllers have lost")
	l.Must(resolveAs("", api.SingleRun_RESULT_DONE))
	rejected(l, permitRunOf(opened(l, "a"), "second"), "has had its one permit")
}

func runCommit(l *Log, commit string) {
	id := l.Must(startCommit(commit)).Rollout
	l.Must(open(id, 0))
	l.Must(permitRunOf(id, commit))
	l.Must(succeed(id, 1))
}

func TestACommitAfterTheLostRunsIsNotDoneWithThem(t *testing.T) {
	l := newMigration(t)
	last := restoredAfter(l, func() {
		l.Merge("a", "b")
		l.Built("a", "b")
		runCommit(l, "a")
		runCommit(l, "b")
	})
	l.Must(keepOf(last, &api.KeepRequest{}))
	l.Merge("a", "b", "c")
	l.Built("c")
	l.Must(resolveAs("", api.SingleRun_RESULT_DONE))
	for commit, want := range map[string]bool{"a": true, "b": true, "c": false} {
		if got := l.Svc().HasRun(&api.Release{Build: BuildID(commit), Commit: commit}); got != want {
			t.Errorf("commit %s counts as run: %t", commit, got)
		}
	}
}

func TestABuildThatIsNewSinceARestoreIsNotDoneWithTheLostRuns(t *testing.T) {
	l := newMigrationWithoutSource(t)
	l.Publish("old")
	restoredAfter(l, func() {})
	l.Must(keepOf(nil, &api.KeepRequest{}))
	l.Publish("old")
	l.Publish("new")
	l.Must(resolveAs("", api.SingleRun_RESULT_DONE))
	for build, want := range map[string]bool{"old": true, "new": false} {
		if got := l.Svc().HasRun(&api.Release{Build: BuildID(build)}); got != want {
			t.Errorf("the %s build counts as run: %t", build, got)
		}
	}
}

func TestAGoalFromBeforeTheBackupRulesOutNoRun(t *testing.T) {
	l := newMigration(t)
	stale := l.Svc().Goal
	id := opened(l, "a")
	restoredAfter(l, func() { l.Must(permitRunOf(id, "first")) })
	l.Must(keepOf(stale, &api.KeepRequest{}))
	if l.Do(permitRunOf(id, "second")).Err == nil {
		t.Error("the build has had a second permit")
	}
}

func TestARestoreDoesNotRenewThePermitOfARunThatHasEnded(t *testing.T) {
	l := newMigration(t)
	id := opened(l, "a")
	l.Must(permitRunOf(id, "unused"))
	last := restoredAfter(l, func() {
		l.Must(fail(id, api.Cause_CAUSE_RUN_UNKNOWN))
		l.Must(resolveAs(id, api.SingleRun_RESULT_DONE))
	})
	if l.Must(keepOf(last, &api.KeepRequest{})); l.Svc().PermittedRun() != nil {
		t.Error("a host may start what a person has done by hand")
	}
}

func TestKeepMakesNoBuildLiveThatHasNotRun(t *testing.T) {
	l := newMigration(t)
	l.Publish("a")
	rejected(l, keepOf(restoredAfter(l, func() {}), &api.KeepRequest{Build: BuildID("a")}), "leave out --build")
}

func doneThrough(commit string) *api.Command {
	cmd := resolveAs("", api.SingleRun_RESULT_DONE)
	cmd.GetResolve().Through = commit
	return cmd
}

func expectRun(l *Log, want map[string]bool) {
	l.T.Helper()
	for commit := range want {
		if got := l.Svc().HasRun(&api.Release{Build: BuildID(commit), Commit: commit}); got != want[commit] {
			l.T.Errorf("commit %s counts as run: %t", commit, got)
		}
	}
}

func mergeAndRun(l *Log, commits ...string) {
	for _, commit := range commits {
		l.Merge(commit)
		l.Built(commit)
		runCommit(l, commit)
	}
}

func TestWithoutAGoalAPersonSaysHowFarTheLostRunsGot(t *testing.T) {
	l := newMigration(t)
	restoredAfter(l, func() { mergeAndRun(l, "a", "b") })
	l.Merge("a", "b", "c")
	l.Built("c")
	l.Must(keepOf(nil, &api.KeepRequest{}))
	rejected(l, doneThrough(""), "--through")
	rejected(l, doneThrough("b"), "has yet to be built")
	l.Built("b")
	l.Must(doneThrough("b"))
	expectRun(l, map[string]bool{"a": true, "b": true, "c": false})
	if !l.Svc().HasRun(&api.Release{Build: BuildID("b"), Commit: "later"}) || l.Svc().Goal.SingleRun.NewestCommit != "b" {
		t.Errorf("the bytes of b may run again, or the goal lacks that commit: %v", l.Svc().Goal)
	}
}

func TestLostRunsCoverTheCommitsThatAreReportedAgainLater(t *testing.T) {
	l := newMigration(t)
	l.Must(keepOf(restoredAfter(l, func() { mergeAndRun(l, "a", "b") }), &api.KeepRequest{}))
	l.Must(doneThrough(""))
	l.Merge("a", "b", "c")
	expectRun(l, map[string]bool{"a": true, "b": true, "c": false})
}

func TestABackupFromBeforeRunOnceForgetsNoRun(t *testing.T) {
	for name, goOn := range map[string]func(l *Log, last *api.Goal){
		"with a goal": func(l *Log, last *api.Goal) {
			rejected(l, keepOf(last, &api.KeepRequest{}), "apply its present file")
			applyOnce(l)
			l.Must(keepOf(last, &api.KeepRequest{}))
		},
		"without a goal": func(l *Log, _ *api.Goal) {
			l.Must(keepOf(nil, &api.KeepRequest{}))
			applyOnce(l)
		},
		"after a deletion": func(l *Log, _ *api.Goal) {
			spec := l.Svc().Spec
			l.Must(&api.Command{By: "ann", Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
			l.Must(&api.Command{By: "ann", Kind: &api.Command_ApplyService{ApplyService: spec}})
			applyOnce(l)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			goOn(l, restoredAfter(l, func() {
				applyOnce(l)
				mergeAndRun(l, "a")
			}))
			l.Merge("a")
			l.Built("a")
			rejected(l, startCommit("a"), "whose record the controllers have lost")
		})
	}
}
