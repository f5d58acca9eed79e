package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

// stagedByHand returns a service without a source, whose two stages run v1.
func stagedByHand(t *testing.T, approval bool) *Log {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	if err := applyChanged(l, func(spec *api.Service) { spec.Source, spec.Stages[1].Approval = nil, approval }); err != nil {
		t.Fatal(err)
	}
	return l
}

func approvalOf(r *api.Release) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Approve{Approve: &api.ApproveRequest{Build: r.Build, Rollout: r.Rollout}}}
}

func TestAReleaseThatTheFirstStageWentBackFromStaysAtItsGate(t *testing.T) {
	for name, steps := range map[string][3]func(*Log){
		"a build": {func(l *Log) { shipped(l, "bad") }, func(l *Log) { shipped(l, "later") }, func(l *Log) { shipped(l, "v1") }},
		"a setting": {
			func(l *Log) { changed(l, mode("bad")) },
			func(l *Log) { changed(l, func(run *api.Run) { run.Env["OTHER"] = "1" }) },
			func(l *Log) { changed(l, func(run *api.Run) { delete(run.Env, "MODE") }) },
		},
	} {
		l := stagedByHand(t, false)
		steps[0](l)
		bad := l.Svc().Stages[1].Waiting[0]
		if steps[1](l); l.Svc().Obsolete(1, bad) != "" {
			t.Errorf("%s is held up by a release that has it", name)
		}
		steps[2](l)
		rejected(l, enter(1, bad.Release.Sequence), "has not passed")
		l.Must(approvalOf(bad.Release))
		entered(l, 1, bad.Release.Sequence)
	}
}

func TestAnAbortedReleaseDoesNotGoOutAheadOfItsFix(t *testing.T) {
	for _, mend := range []func(*Log){func(l *Log) { shipped(l, "fix") }, func(l *Log) { applyRun(l, true, mode("fix")) }} {
		l := stagedByHand(t, false)
		shipped(l, "bad")
		bad := l.Svc().Stable().Sequence
		l.Must(abortOrder(entered(l, 1, bad)))
		thawIfFrozen(l)
		l.Must(abortOrder(entered(l, 1, bad)))
		mend(l)
		thawIfFrozen(l)
		rejected(l, enter(1, bad), "has not passed")
	}
}

func TestAStageThatIsRolledBackGetsNoReleaseThatItPassedOver(t *testing.T) {
	l := stagedByHand(t, false)
	shipped(l, "v2")
	passedOver := l.Svc().Stable().Sequence
	shipped(l, "v3")
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
	l.Must(rollbackOf("s1"))
	rejected(l, enter(1, passedOver), "frozen")
}

func TestAHotfixGoesThroughTheStagesUntilTheNextFreeze(t *testing.T) {
	l := stagedByHand(t, false)
	shipped(l, "v2")
	earlier := l.Svc().Stable().Sequence
	l.Must(freezeOf("a hotfix"))
	shipped(l, "hotfix")
	rejected(l, enter(1, earlier), "frozen")
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
	shipped(l, "another")
	l.Must(freezeOf("stop that too"))
	rejected(l, enter(1, l.Svc().Stable().Sequence), "frozen")
}

func TestTheOldestApprovedReleaseStaysAtAFullGate(t *testing.T) {
	l := stagedByHand(t, true)
	for i := range 5 {
		shipped(l, fmt.Sprint("b", i))
		l.Must(approvalOf(l.Svc().Stable()))
	}
	if oldest := l.Svc().Stages[1].Waiting[0]; oldest.Release.Build != BuildID("b0") {
		t.Errorf("the oldest is %v", oldest)
	}
}

func steerBy(by, rollout string, action api.SteerRequest_Action) *api.Command {
	return &api.Command{By: by, Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: rollout, Action: action, Reason: "slow; and it crashes"}}}
}

func TestAPauseOutlastsTheDeadline(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, true, mode("suspect"))
	running := settingsOpened(l)
	l.Must(steerBy("ann", running, api.SteerRequest_ACTION_PAUSE))
	l.Time = track.GiveUpAt(l.Svc().Running())
	if l.Must(fail(running, api.Cause_CAUSE_DEADLINE)); !strings.Contains(l.Svc().FrozenBecause, "paused by ann") {
		t.Errorf("the service is frozen because %q", l.Svc().FrozenBecause)
	}
}

func TestResumeEndsNoColleaguesPauseUnseen(t *testing.T) {
	l := New(t, 3, nil)
	running := opened(l, "v1")
	resume := steerBy("ann", running, api.SteerRequest_ACTION_RESUME)
	l.Must(steerBy("ann", running, api.SteerRequest_ACTION_PAUSE))
	l.Must(resume)
	l.Must(steerBy("ann", running, api.SteerRequest_ACTION_PAUSE))
	l.Must(steerBy("bob", running, api.SteerRequest_ACTION_PAUSE))
	rejected(l, resume, "--all")
	resume.GetSteer().PausedBy = l.Svc().Running().PausedBy
	l.Must(resume)
}

func TestKeepLeavesAnApprovedReleaseAtItsGate(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	if err := applyChanged(l, func(spec *api.Service) { spec.Stages[1].Approval = true }); err != nil {
		t.Fatal(err)
	}
	shipCommit(l, "v2")
	approved := l.Svc().Stable()
	l.Must(approvalOf(approved))
	kept(l, restoredAfter(l, func() { shipCommit(l, "v3") }))
	l.Merge("v3")
	entered(l, 1, approved.Sequence)
}

func TestKeepDoesNotThawOverALostHold(t *testing.T) {
	l := New(t, 1, nil)
	shipCommit(l, "base")
	last := restoredAfter(l, func() { shipCommit(l, "other") })
	last.Stable.Without = []string{"embargoed"}
	if l.Must(keepOf(last, &api.KeepRequest{Thaw: true})); !strings.Contains(l.Svc().FrozenBecause, "embargoed") {
		t.Errorf("the service is frozen because %q", l.Svc().FrozenBecause)
	}
}

func TestRemovingTheStagesKeepsTheNewestSuccessOfTheirRelease(t *testing.T) {
	l := stagedByHand(t, true)
	again := shipped(l, "v1")
	if err := applyChanged(l, func(spec *api.Service) { spec.Stages = nil }); err != nil || l.Svc().Stable().Rollout != again {
		t.Errorf("the stable release is %v: %v", l.Svc().Stable(), err)
	}
}

func TestAPauseOutlastsTheRollbackOfASecret(t *testing.T) {
	l := withPasswords(t)
	l.Must(setSecret("b", "suspect"))
	l.Must(setSecret("main", "typo"))
	l.Must(steerBy("ann", settingsOpened(l), api.SteerRequest_ACTION_PAUSE))
	if l.Must(rollbackBy(&api.RollbackRequest{Secret: "main"})); !strings.Contains(l.Svc().FrozenBecause, "paused by ann") {
		t.Errorf("the service is frozen because %q", l.Svc().FrozenBecause)
	}
}

func TestAFixThatIsShippedDespiteARollbacksFreezePassesItsFloor(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "base")
	inStages(l, 2)
	shipCommit(l, "bad")
	l.Must(rollback())
	l.Merge("fix", "later")
	l.Built("fix")
	shipped(l, "fix")
	entered(l, 1, l.Svc().Stable().Sequence)
}

func TestAnApprovedReleaseGivesWayOnlyToAnApprovedOne(t *testing.T) {
	l := stagedByHand(t, true)
	for i := range 8 {
		shipped(l, fmt.Sprint("approved-", i))
		l.Must(approvalOf(l.Svc().Stable()))
		approved := l.Svc().Stable().Sequence
		shipped(l, fmt.Sprint("next-", i))
		shipped(l, fmt.Sprint("last-", i))
		waiting := l.Svc().Stages[1].Waiting
		if len(waiting) > 4 || !slices.ContainsFunc(waiting, func(w *api.WaitingRelease) bool { return w.Release.Sequence == approved }) {
			t.Fatalf("after approval %d the gate has %v", i, waiting)
		}
	}
}

func TestAValueThatANewBuildReplacesDuringItsSoakStaysAtItsGate(t *testing.T) {
	l := stagedByHand(t, false)
	applyChanged(l, func(spec *api.Service) { spec.Stages[1].SoakMs = time.Hour.Milliseconds() })
	changed(l, mode("bad"))
	bad := l.Svc().Stable().Sequence
	applyRun(l, false, mode("better"))
	shipped(l, "v2")
	better := l.Svc().Stable().Sequence
	applyRun(l, false, mode("as with every build"))
	shipped(l, "v3")
	l.Time += 2 * time.Hour
	rejected(l, enter(1, bad), "has not passed")
	rejected(l, enter(1, better), "has not passed")
	l.Must(enter(1, l.Svc().Stable().Sequence))
}
