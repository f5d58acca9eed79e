package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

const migrations = "migrations"

func applyOnce(once bool) *api.Command {
	cmd := applyAfter(migrations, "")
	cmd.GetApplyService().Run.Once = once
	return cmd
}

// newMigrations returns a log whose commands are about a service with run.once, of which the commit a has run.
func newMigrations(t *testing.T) *Log {
	l := about(New(t, 3, nil), migrations)
	l.Must(applyOnce(true))
	l.Merge("a")
	l.Built("a")
	l.Must(succeed(permitted(l, "a"), 1))
	return l
}

func departure(l *Log, id string) *api.Command {
	return &api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(id).Seq}}}
}

func permitOf(rollout string) *api.Command {
	return &api.Command{Kind: &api.Command_PermitRun{PermitRun: &api.SingleRun{Id: rollout, HostNumber: 1, Ticket: "ticket"}}}
}

func permitted(l *Log, id string) string {
	l.T.Helper()
	rollout := l.Must(departure(l, id)).Rollout
	l.Must(open(rollout, 0))
	l.Must(permitOf(rollout))
	return rollout
}

func failRun(l *Log, id string) string {
	rollout := permitted(l, id)
	l.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: rollout, Cause: api.Cause_CAUSE_RUN_FAILED}}})
	return rollout
}

func resolveOf(run string, result api.SingleRun_Result, through string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Resolve{Resolve: &api.ResolveRequest{Run: run, Result: result, Through: through, Reason: "checked"}}}
}

// succeedWithoutARun takes a commit through a rollout that is refused a permit.
func succeedWithoutARun(l *Log, id string) {
	l.T.Helper()
	rollout := l.Must(departure(l, id)).Rollout
	l.Must(open(rollout, 0))
	rejected(l, permitOf(rollout), "has had its one permit")
	l.Must(succeed(rollout, 0))
}

func TestEachCommitOfOnePushRunsInItsTurn(t *testing.T) {
	l := newMigrations(t)
	l.Merge("b", "c", "d")
	l.Built("d", "c", "b")
	rejected(l, departure(l, "d"), "not ready")
	rejected(l, startCommit("d"), "b has yet to")
	rejected(l, Start("d"), "b has yet to")
	for _, id := range []string{"b", "c", "d"} {
		rollout := permitted(l, id)
		rejected(l, permitOf(rollout), "has had its one permit")
		rejected(l, Start("a"), "is not to be overtaken")
		l.Must(succeed(rollout, 1))
	}
	if goal := l.Svc().Goal; goal.Stable != nil || len(goal.Assignments) > 0 {
		t.Errorf("hosts could start something under %v", goal)
	}
}

func TestASkippedRunIsNotRepeatedByACommitWithItsBytes(t *testing.T) {
	l := newMigrations(t)
	l.Merge("b", "same", "fix")
	l.Built("b", "fix")
	l.BuiltAs("same", "b")
	run := failRun(l, "b")
	rejected(l, departure(l, "b"), "first run `fleetwave resolve")
	rejected(l, resolveOf("another", api.SingleRun_RESULT_SKIPPED, ""), "the one that waits is")
	l.Must(resolveOf(run, api.SingleRun_RESULT_SKIPPED, ""))
	rejected(l, startCommit("same"), "this build is the same")

	// To call the fix done does not make the skipped commit live by itself.
	l.Must(resolveOf(failRun(l, "fix"), api.SingleRun_RESULT_DONE, ""))
	succeedWithoutARun(l, "fix")
	if len(l.Svc().CommitsNotYetLive()) > 0 {
		t.Errorf("%v still wait", l.Svc().CommitsNotYetLive())
	}

	// Nor does a revert of the fix start the skipped run again.
	l.Merge("later", "back")
	l.Built("later")
	l.BuiltAs("back", "b")
	l.Must(succeed(permitted(l, "later"), 1))
	asking := l.Must(departure(l, "back")).Rollout
	l.Must(open(asking, 0))
	rejected(l, permitOf(asking), "has had its one permit")
}

func TestAPersonSaysWhetherBytesThatComeBackRunAgain(t *testing.T) {
	for _, result := range []api.SingleRun_Result{api.SingleRun_RESULT_TO_RETRY, api.SingleRun_RESULT_DONE} {
		l := newMigrations(t)
		l.Merge("b", "again", "same")
		l.Built("b")
		l.BuiltAs("again", "a")
		l.BuiltAs("same", "a")
		l.Must(succeed(permitted(l, "b"), 1))

		asking := l.Must(departure(l, "again")).Rollout
		l.Must(open(asking, 0))
		rejected(l, permitOf(asking), "has had its one permit")
		rejected(l, succeed(asking, 0), "no host has proved")
		l.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: asking, Cause: api.Cause_CAUSE_RUN_UNKNOWN}}})
		rejected(l, departure(l, "again"), "the very bytes of an earlier run")
		if l.Must(resolveOf(asking, result, "")); result == api.SingleRun_RESULT_DONE {
			succeedWithoutARun(l, "again")
		} else {
			l.Must(succeed(permitted(l, "again"), 1))
		}
		succeedWithoutARun(l, "same")
	}
}

func TestACommitRunsInItsTurnIfAForcePushDropsTheRevertThatSparedIt(t *testing.T) {
	l := newMigrations(t)
	l.Merge("b")
	observe(l, &api.Commit{Id: "undo", Reverts: []string{"b"}})
	l.BuiltAs("undo", "a")
	succeedWithoutARun(l, "undo")

	forcePush(l, "b", &api.Commit{Id: "c"})
	if next := l.Svc().NextToRun(); next == nil || next.Id != "b" {
		t.Errorf("the next to run is %v", next)
	}
}

func TestNothingButItsCommitsRunsOnAServiceWithOnce(t *testing.T) {
	l := newMigrations(t)
	rejected(l, rollback(), "no rollback can undo")
	rejected(l, &api.Command{By: "ann", Kind: &api.Command_Hotfix{Hotfix: &api.HotfixRequest{Ref: "fix"}}}, "has run.once")
	rejected(l, applyOnce(false), "cannot change")
	for key, change := range map[string]func(*api.Service){
		"rollout.canary": func(s *api.Service) { s.Policy.Canary = &api.Canaries{Share: &api.Amount{Hosts: 2}} },
		"run.listen":     func(s *api.Service) { s.Run.Listen = ":80" },
		"source.hold":    func(s *api.Service) { s.Source.Hold = true },
	} {
		cmd := applyOnce(true)
		change(cmd.GetApplyService())
		rejected(l, cmd, key)
	}
}

func TestAfterARestoreAPersonSaysHowFarTheRunsGot(t *testing.T) {
	for name, hasGoal := range map[string]bool{"with the hosts' goal": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			l := newMigrations(t)
			last := restoredAfter(l, func() {
				l.Merge("b", "c")
				l.Built("b", "c")
				l.Must(succeed(permitted(l, "b"), 1))
				l.Must(succeed(permitted(l, "c"), 1))
			})
			if !hasGoal {
				last = nil
			}
			rejected(about(l, migrations), keepOf(last, &api.KeepRequest{Build: BuildID("a")}), "keep no build")
			l.Must(keepOf(last, &api.KeepRequest{Thaw: true}))
			l.Merge("b", "c", "d")
			l.Built("b", "c", "d")
			rejected(l, departure(l, "b"), "any run that a restore has lost")
			lost := l.Svc().SingleRun.Id
			rejected(l, resolveOf(lost, api.SingleRun_RESULT_DONE, ""), "--through COMMIT")
			l.Must(resolveOf(lost, api.SingleRun_RESULT_DONE, "c"))
			succeedWithoutARun(l, "b")
			succeedWithoutARun(l, "c")
			permitted(l, "d")
		})
	}
}

func TestAfterARestoreThatHasLostNoRunOneAnswerLetsTheNextRun(t *testing.T) {
	l := newMigrations(t)
	last := restoredAfter(l, func() {})
	about(l, migrations).Must(keepOf(last, &api.KeepRequest{Thaw: true}))
	l.Merge("b")
	l.Built("b")
	rejected(l, departure(l, "b"), "any run that a restore has lost")
	l.Must(resolveOf(l.Svc().SingleRun.Id, api.SingleRun_RESULT_DONE, "a"))
	permitted(l, "b")
}
