package state_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func approval(request *api.ApproveRequest) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Approve{Approve: request}}
}

// behindAnApproval makes two stages, of which the second needs an approval.
func behindAnApproval(l *Log) {
	inStages(l, 2)
	if err := applyChanged(l, func(spec *api.Service) { spec.Stages[1].Approval = true }); err != nil {
		l.T.Fatal(err)
	}
}

func TestARollbackOfANamedRolloutSparesANewerBuildOfItsStage(t *testing.T) {
	for _, stages := range []int{0, 2} {
		l := New(t, 3, nil)
		good := shipped(l, "good")
		inStages(l, stages)
		bad, fix := shipped(l, "bad"), opened(l, "fix")
		rejected(l, rollbackBy(&api.RollbackRequest{Rollout: bad}), "--to "+good)
		l.Must(succeed(fix, 3))
		rejected(l, rollbackBy(&api.RollbackRequest{Rollout: bad}), "would undo rollout "+fix)
	}
}

func TestASecretDoesNotGoBackWhileANewerVersionWaits(t *testing.T) {
	l := withPasswords(t)
	rotated(l, "main-2")
	l.Must(setSecret("main", "typo"))
	rejected(l, rollbackBy(&api.RollbackRequest{Secret: "main"}), "version 3 is waiting")
	wantRunning(l, "v1/main-2")
}

func TestARollbackAfterANewSecretMustSayWhatItMeans(t *testing.T) {
	l := withPasswords(t)
	v2 := shipped(l, "v2")
	rotated(l, "typo")
	for range 2 {
		rejected(l, rollback(), "--secret main")
		rejected(l, rollback(), "--rollout "+v2)
		shipped(l, "v2")
	}
	l.Must(rollbackBy(&api.RollbackRequest{Rollout: v2}))
	wantRunning(l, "v1/typo")
}

func TestASecondApprovalMustNameItsRelease(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	behindAnApproval(l)
	v2, v3 := shipped(l, "v2"), shipped(l, "v3")
	pass := func(rollout string) { l.Must(succeed(entered(l, 1, l.Svc().Rollout(rollout).Release.Sequence), 3)) }
	l.Must(aimed(l, approval(&api.ApproveRequest{})))
	lookupRefuses(l, approval(&api.ApproveRequest{}), "--rollout "+v3)
	pass(v2)
	lookupRefuses(l, approval(&api.ApproveRequest{Stage: "s1"}), "--rollout "+v3)
	l.Time += 2 * time.Minute
	l.Must(aimed(l, approval(&api.ApproveRequest{})))
	pass(v3)

	// Nothing waited beside this one.
	shipped(l, "v4")
	l.Must(aimed(l, approval(&api.ApproveRequest{})))
}

func TestAnApprovalOfACommitOrBuildIsNotForALaterRelease(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	behindAnApproval(l)
	l.Merge("tested")
	l.Built("tested")
	ship := func() {
		id := l.Must(&api.Command{Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "tested"}}}).Rollout
		l.Must(open(id, 0))
		l.Must(succeed(id, 3))
	}
	ship()
	l.Must(approval(&api.ApproveRequest{Commit: "tested"}))
	applyRun(l, true, func(run *api.Run) { run.Env = map[string]string{"MODE": "untested"} })
	ship()
	rejected(l, approval(&api.ApproveRequest{Commit: "tested"}), "not waiting")
	rejected(l, approval(&api.ApproveRequest{Build: BuildID("tested")}), "no such release")
}

// applyRun applies a file with another run section, which rolls out by itself or else is held.
func applyRun(l *Log, rollOut bool, change func(*api.Run)) {
	l.T.Helper()
	spec := proto.CloneOf(l.Svc().Spec)
	change(spec.Run)
	l.Must(&api.Command{RollOut: rollOut, Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestWhatARollbackThatNamesNothingIsTakenToMean(t *testing.T) {
	l := New(t, 3, nil)
	want := func(by, rollout string) {
		t.Helper()
		order := rollback()
		if order.By = by; l.Svc().Rollout(rollout).Withdrawal != nil || l.Svc().Rollout(rollout).Ending.Cause == api.Cause_CAUSE_VERDICT {
			lookupRefuses(l, order, "rollout "+rollout+" has been rolled back already")
		} else if got := aimed(l, order).GetRollback().Rollout; got != rollout {
			t.Fatalf("%s is taken to mean %q, and not %s", by, got, rollout)
		}
	}
	shipped(l, "v1")
	inStages(l, 2)
	v2, v3 := shipped(l, "v2"), shipped(l, "v3")
	l.Must(succeed(entered(l, 1, l.Svc().Rollout(v2).Release.Sequence), 3))
	l.Time += time.Hour
	want("bob", v3)
	l.Must(rollback())
	want("bob", v3)
	l.Time += time.Hour
	want("bob", v3)

	failed := opened(l, "v4")
	l.Must(fail(failed, api.Cause_CAUSE_VERDICT))
	fix := shipped(l, "fix")
	want("bob", failed)
	want("ann", fix)
	l.Time += 2 * time.Minute
	want("bob", fix)

	l.Must(rollback())
	next := shipped(l, "next")
	l.Time += 2*time.Minute - time.Millisecond
	want("ann", fix)
	l.Time += time.Millisecond
	want("ann", next)
}

func TestASecondApprovalDoesNotOpenTheNextGate(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 3)
	if err := applyChanged(l, func(spec *api.Service) { spec.Stages[1].Approval, spec.Stages[2].Approval = true, true }); err != nil {
		t.Fatal(err)
	}
	shipped(l, "v2")
	l.Must(approval(&api.ApproveRequest{}))
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
	lookupRefuses(l, approval(&api.ApproveRequest{}), "--stage s2")
	l.Time += time.Hour
	rejected(l, approval(&api.ApproveRequest{Build: BuildID("v2")}), "--stage s2")
	l.Must(approval(&api.ApproveRequest{Stage: "s2"}))
}

func TestASecondRollbackToAReleaseOrOfASecretSparesTheFix(t *testing.T) {
	for request, give := range map[*api.RollbackRequest]func(*Log, string) string{{To: BuildID("v1")}: shipped, {Secret: "main"}: rotated} {
		l := withPasswords(t)
		give(l, "bad")
		l.Must(rollbackBy(request))
		give(l, "fix")
		lookupRefuses(l, rollbackBy(request), "has just been rolled back")
		l.Time += 2 * time.Minute
		l.Must(&api.Command{}) // The log's clock follows.
		l.Must(aimed(l, rollbackBy(request)))
	}
}
