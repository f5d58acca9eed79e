package state_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func freezeOrder() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a holiday"}}}
}

// wantAssigned takes a build and a password, such as v1/main-2, for what a host is told to run.
func wantAssigned(l *Log, host, want string) {
	l.T.Helper()
	build, password, _ := strings.Cut(want, "/")
	if r := fleet.Assign(l.Svc().Goal, l.Node(host)).GetRelease(); r.GetBuild() != BuildID(build) || r.Run.Secrets["PASSWORD"].Id != password {
		l.T.Fatalf("%s is to run %v, and not %s", host, r, want)
	}
}

// waysToEndCode has all that can end the running rollout of a build.
var waysToEndCode = map[string]func(rollout string) *api.Command{
	"a rollback":    func(string) *api.Command { return rollback() },
	"rollback --to": func(string) *api.Command { return rollbackBy(&api.RollbackRequest{To: BuildID("v1")}) },
	"an abort":      abortOrder,
	"a verdict":     func(rollout string) *api.Command { return fail(rollout, api.Cause_CAUSE_VERDICT) },
	"a stall":       func(rollout string) *api.Command { return fail(rollout, api.Cause_CAUSE_STALLED) },
}

func TestNoEndOfABuildTakesASecretBack(t *testing.T) {
	for name, end := range waysToEndCode {
		t.Run(name, func(t *testing.T) {
			l := withPasswords(t)
			rotated(l, "main-2")
			l.Must(setSecret("main", "main-3"))
			running := baking(l, "v2")
			wantAssigned(l, "h1", "v2/main-2")
			l.Must(end(running))
			wantAssigned(l, "h1", "v1/main-2")

			l.Must(freezeOrder())
			settled(l)
			wantAssigned(l, "h1", "v1/main-3")
		})
	}
}

func TestNoOrderAboutCodeTakesAwayAVersionThatHostsHave(t *testing.T) {
	for _, stage := range []int{0, 1} {
		for _, byBuild := range []bool{false, true} {
			l := withPasswords(t)
			inStages(l, 2)
			back := &api.RollbackRequest{Rollout: shipped(l, "v2")}
			l.Publish("v3")
			if l.Must(setSecret("main", "main-2")); stage == 1 {
				l.Must(succeed(settingsOpened(l), 3))
			}
			rejected(l, Start("v3"), "fleetwave abort "+settingsOpened(l))
			if byBuild {
				back = &api.RollbackRequest{To: BuildID("v1")}
			}
			l.Must(rollbackBy(back))
			wantRunning(l, []string{"v1/main-2", "v1/main-2"}[:stage+1]...)
			settled(l)
			wantRunning(l, "v1/main-2", "v1/main-2")
		}
	}
}

func TestASecretPassesGatesAndFreezesOnEachStagesOwnCode(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 3)
	applyChanged(l, func(spec *api.Service) {
		spec.Stages[1].SoakMs, spec.Stages[2].Approval = time.Hour.Milliseconds(), true
	})
	applyRun(l, false, mode("new"))
	shipped(l, "v2")
	sequence := l.Svc().Stable().Sequence
	applyRun(l, true, mode("frozen"))
	l.Must(freezeOrder())
	l.Must(setSecret("main", "main-2"))
	for stage := range 3 {
		rollout := settingsOpened(l)
		if r := l.Svc().Running(); int(r.StageIndex) != stage || !fleet.IsRotation(r) {
			t.Fatalf("stage %d is next, and the rollout is %v", stage, r)
		}
		l.Must(succeed(rollout, 3))
	}
	wantRunning(l, "v2/main-2", "v1/main-2", "v1/main-2")
	if second, third := l.Svc().Stages[1].Waiting, l.Svc().Stages[2].Waiting; len(second) != 1 || len(third) != 0 {
		t.Fatalf("the gates have %v and %v", second, third)
	}

	l.Must(thawOf(true))
	l.Time += time.Hour
	running := entered(l, 1, sequence)
	wantAssigned(l, "h2", "v2/main-2")
	l.Must(abortOrder(running))
	wantAssigned(l, "h2", "v1/main-2")
}

func TestAVersionThatFailsInAnyStageStaysOutAndBarsNothing(t *testing.T) {
	for failing := range 3 {
		l := withPasswords(t)
		inStages(l, 3)
		shipped(l, "v2")
		sequence := l.Svc().Stable().Sequence
		l.Must(setSecret("main", "wrong"))
		for range failing {
			l.Must(succeed(settingsOpened(l), 3))
		}
		l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
		wantRunning(l, "v2/main-1", "v1/main-1", "v1/main-1")
		if svc := l.Svc(); isDue(l) || len(svc.Bars) > 0 || svc.FrozenBecause != "" || strings.Contains(svc.Goal.String(), "wrong") {
			t.Errorf("after a verdict in stage %d the service has %v", failing, svc)
		}
		l.Must(succeed(entered(l, 1, sequence), 3))
		shipped(l, "v3")
		wantRunning(l, "v3/main-1", "v2/main-1", "v1/main-1")
	}
}

func TestVersionsThatFailTogetherInALaterStageAreTriedApart(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	l.Must(setSecret("b", "wrong"))
	l.Must(setSecret("main", "sound"))
	for isDue(l) {
		rollout := settingsOpened(l)
		if r := l.Svc().Running(); r.StageIndex == 1 && strings.Contains(r.Release.String(), "wrong") {
			l.Must(fail(rollout, api.Cause_CAUSE_VERDICT))
		} else {
			l.Must(succeed(rollout, 3))
		}
	}
	if wantRunning(l, "v1/sound", "v1/sound"); !slices.Equal(l.Svc().PendingSettings().GetRejectedSecrets(), []string{"b"}) {
		t.Errorf("the service has %v", l.Svc().PendingSettings())
	}
}

func TestAReplacedVersionGoesToNoFurtherStage(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	rotated(l, "typo")
	l.Must(setSecret("main", "right"))
	settled(l)
	for _, r := range l.Svc().Rollouts {
		if r.StageIndex == 1 && r.Release.Run.Secrets["PASSWORD"].Id != "right" {
			t.Errorf("the second stage got %v", r.Release)
		}
	}
	wantRunning(l, "v1/right", "v1/right")
}

func TestARotationThatAnOperatorHasStoppedWaitsForTheThaw(t *testing.T) {
	for name, stop := range map[string]func(*Log, string){
		"aborted": func(l *Log, rollout string) { l.Must(abortOrder(rollout)) },
		"paused": func(l *Log, rollout string) {
			l.Must(steerBy("ann", rollout, api.SteerRequest_ACTION_PAUSE))
			l.Must(fail(rollout, api.Cause_CAUSE_STALLED))
		},
	} {
		l := withPasswords(t)
		inStages(l, 2)
		rotated(l, "main-2")
		if stop(l, settingsOpened(l)); isDue(l) {
			t.Errorf("a rotation that was %s starts again", name)
		}
		wantRunning(l, "v1/main-2", "v1/main-1")
		l.Must(thawOf(true))
		settled(l)
		wantRunning(l, "v1/main-2", "v1/main-2")
	}
}

func TestASecretCannotBeHeld(t *testing.T) {
	l := withPasswords(t)
	held := setSecret("main", "main-2")
	held.RollOut = false
	rejected(l, held, "give it a new name")

	l.Must(setSecret("next", "next-1"))
	applyRun(l, false, func(run *api.Run) { run.Secrets["PASSWORD"] = &api.SecretRef{Name: "next"} })
	if isDue(l) {
		t.Errorf("one of %v is due", l.Svc().Changes)
	}
	shipped(l, "v2")
	wantRunning(l, "v2/next-1")
}

func TestAVersionThatWasStoredAsHeldStillGoesWithItsBuild(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	if holdSecret(l, "held"); isDue(l) {
		t.Fatal("it goes out on the stable build")
	}
	if shipped(l, "v2"); isDue(l) {
		t.Fatal("it goes out on the second stage's stable build")
	}
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
	wantRunning(l, "v2/held", "v2/held")
}

func TestSecretsGoThroughTheGatesUntilEveryControllerKnowsRotations(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	l.Data().Version = 3
	if rotated(l, "main-2"); isDue(l) || len(l.Svc().Stages[1].Waiting) != 1 {
		t.Fatalf("the stages are %v", l.Svc().Stages)
	}
	l.Data().Version = 4
	if settled(l); len(l.Svc().Stages[1].Waiting) != 0 {
		t.Errorf("%v still waits", l.Svc().Stages[1].Waiting)
	}
	wantRunning(l, "v1/main-2", "v1/main-2")
}

func TestSettingASecretToItsValueChangesNothing(t *testing.T) {
	l := withPasswords(t)
	again := func(same string, retry bool) bool {
		cmd := setSecret("main", "again")
		cmd.SameSecret, cmd.Retry = same, retry
		return l.Must(cmd).SecretUnchanged
	}
	epoch, revision := l.Svc().Goal.Epoch, l.Svc().SettingsRevision
	if !again("main-1", false) || !again("main-1", true) || isDue(l) || l.Svc().Goal.Epoch != epoch || l.Svc().SettingsRevision != revision {
		t.Fatalf("the service has become %v", l.Svc())
	}
	l.Must(setSecret("main", "wrong"))
	if l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT)); !again("wrong", false) || isDue(l) {
		t.Error("a rejected value goes out again unasked")
	}
	if again("wrong", true) || !isDue(l) {
		t.Error("a rejected value gets no second try")
	}

	// Another order has come in between, or hosts have a version that the controllers have lost.
	l = withPasswords(t)
	if l.Must(setSecret("main", "main-2")); again("main-1", false) {
		t.Error("the newer value stays")
	}
	l = withPasswords(t)
	if kept(l, restoredAfter(l, func() { rotated(l, "lost") })); again("main-1", false) {
		t.Error("the lost value stays")
	}
}

func TestALostVersionGoesToNoFurtherStage(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	kept(l, restoredAfter(l, func() {
		rotated(l, "lost")
		l.Must(setSecret("extra", "lost too"))
		applyRun(l, false, func(run *api.Run) { run.Secrets["EXTRA"] = &api.SecretRef{Name: "extra"} })
		shipped(l, "v2")
	}))
	sequence := l.Svc().Stable().Sequence
	if thawIfFrozen(l); isDue(l) {
		t.Error("a lost version is due")
	}
	rejected(l, enter(1, sequence), "has lost")
	l.Publish("v2")
	l.Must(setSecret("extra", "extra-2"))
	settled(l)
	l.Must(succeed(entered(l, 1, sequence), 3))
	wantRunning(l, "v2/lost", "v2/main-1")
	l.Must(setSecret("main", "main-3"))
	settled(l)
	wantRunning(l, "v2/main-3", "v2/main-3")
}

func TestARolloutGivesWayOnceItsLostSecretHasBeenSetAgain(t *testing.T) {
	l := withPasswords(t)
	kept(l, restoredAfter(l, func() {
		l.Must(setSecret("b", "lost too"))
		rotated(l, "lost")
	}))
	l.Must(setSecret("main", "main-3"))
	running := settingsOpened(l)
	rejected(l, fail(running, api.Cause_CAUSE_OVERTAKEN), "no grounds")
	l.Must(setSecret("b", "b-3"))
	l.Must(fail(running, api.Cause_CAUSE_OVERTAKEN))
	if settingsOpened(l); len(fleet.NewVersions(l.Svc().Running())) != 2 || l.Svc().ReplacedLostSecret(l.Svc().Running()) != "" {
		t.Errorf("the next rollout is %v", l.Svc().Running())
	}
}

func TestKeepLeavesEachStageWithTheSecretThatItHas(t *testing.T) {
	for _, finished := range []bool{false, true} {
		l := withPasswords(t)
		inStages(l, 2)
		shipped(l, "v2")
		sequence := l.Svc().Stable().Sequence
		l.Must(setSecret("main", "main-2"))
		last := restoredAfter(l, func() {
			l.Must(succeed(settingsOpened(l), 3))
			if second := settingsOpened(l); finished {
				l.Must(succeed(second, 3))
			}
		})
		if l.Must(keepOf(last, &api.KeepRequest{})); isDue(l) {
			t.Errorf("keep resumes a rotation: %v", l.Svc().DueRotations())
		}
		thawIfFrozen(l)
		settled(l)
		wantRunning(l, "v2/main-2", "v1/main-2")
		l.Must(succeed(entered(l, 1, sequence), 3))
		wantRunning(l, "v2/main-2", "v2/main-2")
	}
}

func TestANewVersionWaitsUntilNoStageCanReturnToAWiderFile(t *testing.T) {
	for name, end := range map[string]func(string) *api.Command{
		"an abort":  abortOrder,
		"a verdict": func(rollout string) *api.Command { return fail(rollout, api.Cause_CAUSE_VERDICT) },
		"a success": func(rollout string) *api.Command { return succeed(rollout, 3) },
	} {
		l := withPasswords(t)
		inStages(l, 2)
		applyRun(l, false, func(run *api.Run) { run.Overrides[0].Hosts.Labels["region"].AnyOf = []string{"b", "c"} })
		l.Must(setSecret("main", "main-2"))
		if shipped(l, "v2"); isDue(l) || !slices.Equal(l.Svc().PendingSettings().GetWithheldSecrets(), []string{"main"}) {
			t.Fatalf("the service has %v", l.Svc().PendingSettings())
		}
		l.Must(end(entered(l, 1, l.Svc().Stable().Sequence)))
		if name == "a success" {
			settled(l)
			wantRunning(l, "v2/main-2", "v2/main-2")
		} else if isDue(l) || strings.Contains(l.Svc().Goal.Stable.String()+l.Svc().Stable().String(), "main-2") {
			t.Errorf("after %s the goal is %v", name, l.Svc().Goal)
		}
	}
}

func TestARollbackIsRefusedIfTheOlderSettingsCannotTakeTheSecret(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, false, func(run *api.Run) { run.Secrets["PASSWORD"].AsFile = true })
	v2 := shipped(l, "v2")
	binary := setSecret("main", "main-2")
	binary.GetSetSecret().Binary = true
	l.Must(binary)
	settled(l)
	rejected(l, rollbackBy(&api.RollbackRequest{Rollout: v2}), "is not text")
}

func TestARefusedRollbackOfCodeNamesACommandThatWorksAtOnce(t *testing.T) {
	l := withPasswords(t)
	v2 := shipped(l, "v2")
	l.Must(setSecret("main", "main-2"))
	settingsOpened(l)
	rejected(l, rollback(), "`fleetwave rollback "+ServiceName+" --rollout "+v2+"`")
	l.Must(aimed(l, rollbackBy(&api.RollbackRequest{Rollout: v2})))
	wantRunning(l, "v1/main-2")
}
