package state_test

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// holdSecret leaves a version of the secret main as `secret set --hold` did until version 0.4.0.
func holdSecret(l *Log, id string) {
	l.Must(setSecret("main", id))
	changes := l.Svc().Changes
	changes[len(changes)-1].Held = true
	encoded, _ := l.Snapshot()
	restored, err := state.Restore(encoded)
	if err != nil {
		l.T.Fatal(err)
	}
	l.State = restored
	l.Derive()
}

func baking(l *Log, build string) string {
	rollout := opened(l, build)
	l.Must(reach(rollout, 0))
	return rollout
}

// shippedAgain ships a build as the command does.
func shippedAgain(l *Log, build string) {
	order := Start(build)
	order.GetStartRollout().LeaveHeld = true
	rollout := l.Must(order).Rollout
	l.Must(open(rollout, 0))
	l.Must(succeed(rollout, 3))
}

func abortOrder(rollout string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: rollout, Action: api.SteerRequest_ACTION_ABORT}}}
}

func TestShippingTheStableBuildAgainLeavesWhatIsHeld(t *testing.T) {
	l := withPasswords(t)
	holdSecret(l, "main-2")
	applyRun(l, false, mode("held"))
	shippedAgain(l, "v1")
	if wantRunning(l, "v1/main-1"); l.Svc().Stable().Run.Env["MODE"] != "" {
		t.Error("the old build has the held file")
	}
	shipped(l, "v2")
	if wantRunning(l, "v2/main-2"); l.Svc().Stable().Run.Env["MODE"] != "held" {
		t.Error("the next build lacks the held file")
	}
}

func TestAReplacedFileDoesNotTakeThePlaceOfAHeldOneThatIsRolledBack(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, true, mode("typo"))
	applyRun(l, false, mode("right"))
	opened(l, "v2")
	l.Must(rollback())
	if shipped(l, "v3"); l.Svc().Stable().Run.Env["MODE"] != "" {
		t.Errorf("hosts run %v", l.Svc().Stable())
	}
}

func TestALaterStagesVerdictOnABuildLeavesTheFirstAtItsAddress(t *testing.T) {
	l := New(t, 3, nil)
	applyRun(l, false, func(run *api.Run) { run.Listen, run.Front, run.Health = ":8080", api.Run_FRONT_TCP, nil })
	shipped(l, "v1")
	inStages(l, 2)
	applyRun(l, false, func(run *api.Run) { run.Listen, run.User = ":8081", "web" })
	shipped(l, "v2")
	l.Must(fail(entered(l, 1, l.Svc().Stable().Sequence), api.Cause_CAUSE_VERDICT))
	for stage, want := range []string{"web:8081", ":8080"} {
		if r := l.Svc().StableIn(stage); r.Build != BuildID("v1") || r.Run.User+r.Run.Listen != want {
			t.Errorf("stage %d runs %v", stage, r)
		}
	}
}

func TestANewSecretNeverReachesAHostThatAFileHasShutOut(t *testing.T) {
	onlyFor := func(regions ...string) func(*api.Run) {
		return func(run *api.Run) {
			run.Overrides = []*api.Override{{
				Hosts:   &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: regions}}},
				Secrets: map[string]*api.SecretRef{"PASSWORD": {Name: "main"}},
			}}
		}
	}
	for name, story := range map[string]func(*Log){
		"the file is held": func(l *Log) {
			l.Must(setSecret("main", "new"))
			if pending := l.Svc().PendingSettings(); pending.RollOut || !slices.Equal(pending.WithheldSecrets, []string{"main"}) {
				l.T.Errorf("the service has %v", pending)
			}
			shipped(l, "v2")
			if settled(l); len(l.SecretsFor(l.Node("h1"), ServiceName, []string{"new"})) != 1 || l.Svc().PendingSettings() != nil {
				l.T.Errorf("the secret has not followed the file: %v", l.Svc().Stable())
			}
		},
		"the file is aborted": func(l *Log) {
			l.Must(setSecret("main", "new"))
			l.Must(abortOrder(opened(l, "v2")))
			shipped(l, "v3")
		},
		"the file is baking": func(l *Log) {
			l.Must(setSecret("main", "new"))
			baking(l, "v2")
			l.Must(rollback())
		},
		"the file is rolled back": func(l *Log) {
			v2 := shipped(l, "v2")
			rotated(l, "new")
			rejected(l, rollbackBy(&api.RollbackRequest{Rollout: v2}), "leaves out")
			rejected(l, rollbackBy(&api.RollbackRequest{To: BuildID("v1")}), "leaves out")
		},
		"the build fails in a later stage": func(l *Log) {
			inStages(l, 2)
			l.Must(setSecret("main", "new"))
			shipped(l, "v2")
			sequence := l.Svc().Stable().Sequence
			settled(l)
			l.Must(fail(entered(l, 1, sequence), api.Cause_CAUSE_VERDICT))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			l.Must(setSecret("main", "old"))
			applyRun(l, false, onlyFor("a", "b"))
			shipped(l, "v1")
			applyRun(l, false, onlyFor("a"))
			story(l)
			if got := l.SecretsFor(l.Node("h2"), ServiceName, []string{"new"}); got != nil || isDue(l) {
				t.Errorf("the host gets %v, and the changes are %v", got, l.Svc().Changes)
			}
		})
	}
}

func TestAHeldChangeLeavesAnEarlierOneToRollOut(t *testing.T) {
	for _, carried := range []bool{false, true} {
		l := withPasswords(t)
		l.Must(setSecret("main", "urgent"))
		applyRun(l, true, mode("urgent"))
		if carried {
			opened(l, "bad")
		}
		applyRun(l, false, mode("later"))
		if carried {
			l.Must(fail(l.Svc().Running().Id, api.Cause_CAUSE_VERDICT))
		}
		settled(l)
		wantRunning(l, "v1/urgent")
		if len(l.SecretsFor(l.Node("h1"), ServiceName, []string{"urgent"})) != 1 || l.Svc().Stable().Run.Env["MODE"] != "urgent" {
			t.Errorf("hosts run %v, and the secrets are %v", l.Svc().Stable(), l.Secrets())
		}
		shipped(l, "v2")
		if wantRunning(l, "v2/urgent"); l.Svc().Stable().Run.Env["MODE"] != "later" {
			t.Errorf("the next build has %v", l.Svc().Stable().Run)
		}
	}
}

func TestARolloutListsOnlyTheRevisionsThatItBrings(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, false, mode("held"))
	held := l.Svc().SettingsRevision
	secret, build := rotated(l, "main-2"), shipped(l, "v2")
	for rollout, want := range map[string]uint32{secret: held + 1, build: held} {
		if got := l.Svc().Rollout(rollout).Revisions; !slices.Equal(got, []uint32{want}) {
			t.Errorf("rollout %s brings the revisions %v, and not %d", rollout, got, want)
		}
	}
}

func TestASecretThatTheFirstStageKeptIsRejectedWhenItFailsInALaterOne(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	shipped(l, "v2")
	sequence := l.Svc().Stable().Sequence
	rotated(l, "bad")
	l.Must(fail(entered(l, 1, sequence), api.Cause_CAUSE_VERDICT))
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	wantRunning(l, "v1/main-1", "v1/main-1")
	if pending := l.Svc().PendingSettings(); len(pending.GetRejectedSecrets()) != 1 || isDue(l) {
		t.Errorf("the service has %v", pending)
	}
}

func TestChangesThatFailTogetherAreListedAsToBeRetried(t *testing.T) {
	l := withPasswords(t)
	l.Must(setSecret("b", "bad"))
	l.Must(setSecret("main", "sound"))
	for range 2 {
		l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	}
	if got := l.Svc().PendingSettings().RetriedRevisions; !slices.Equal(got, []uint32{l.Svc().SettingsRevision}) {
		t.Errorf("the revisions %v are to be retried", got)
	}
}

func TestARolloutBringsAReplacedFileOnlyIfItHasAllOfItsChanges(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, true, mode("replaced"))
	applyRun(l, true, mode("kept"))
	kept := l.Svc().SettingsRevision
	rollout := changed(l, func(run *api.Run) { run.Env["OTHER"] = "1" })
	if got := l.Svc().Rollout(rollout).Revisions; !slices.Equal(got, []uint32{kept, kept + 1}) {
		t.Errorf("it brings the revisions %v", got)
	}
}

func TestNoFallbackHasAReplacedSecretThatTheStableReleaseDoesNotUse(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, false, func(run *api.Run) { run.Overrides = nil })
	shipped(l, "v2")
	if l.Must(setSecret("b", "b-2")); l.Svc().Goal.Fallback != nil {
		t.Errorf("hosts fall back to %v", l.Svc().Goal.Fallback)
	}
}

func TestAChangeIsForgottenOnceAHeldOneHasSucceededInItsPlace(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, true, mode("typo"))
	applyRun(l, false, mode("right"))
	shipped(l, "v2")
	l.Must(rollback())
	if due := l.Svc().DueChanges(); due != nil {
		t.Errorf("%v are due", due)
	}
}

func TestARollbackOfSettingsUncoversNoOlderFileThatHasThem(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	shipped(l, "v2")
	changed(l, mode("bad"))
	changed(l, func(run *api.Run) { run.Env["OTHER"] = "1" })
	l.Must(fail(entered(l, 1, l.Svc().Stable().Sequence), api.Cause_CAUSE_VERDICT))
	thawIfFrozen(l)
	l.Must(succeed(settingsOpened(l), 3))
	if undoStable(l); l.Svc().Stable().Run.Env["MODE"] != "" || l.Svc().DueChanges() != nil {
		t.Errorf("hosts run %v, and %v are due", l.Svc().Stable(), l.Svc().DueChanges())
	}
}

func TestALaterStagesVerdictLeavesAProgramThatIsToldItsPortOnTheNewOne(t *testing.T) {
	for command, isTold := range map[string]bool{"--port=$PORT": true, "${PORT}": true, "$PORT_ADMIN": false, "$PORT --url=:9000": false, "": false} {
		l := New(t, 3, nil)
		applyRun(l, false, func(run *api.Run) {
			run.Command, run.Port, run.Replace = []string{"./server", command}, 9000, api.Run_REPLACE_STOP_FIRST
			run.Ports = map[string]*api.Port{"admin": {}}
		})
		shipped(l, "v1")
		inStages(l, 2)
		moving := fileWith(l, func(run *api.Run) { run.Port = 9001 })
		if moving.RollOut = false; !isTold { // A verdict would move it back.
			rejected(l, moving, "together with its build")
			continue
		}
		l.Must(moving)
		shipped(l, "v2")
		if l.Must(fail(entered(l, 1, l.Svc().Stable().Sequence), api.Cause_CAUSE_VERDICT)); l.Svc().Stable().Run.Port != 9001 {
			t.Errorf("with %q the first stage runs %v", command, l.Svc().Stable())
		}
	}
}

func TestANewSecretDoesNotHideWhichHostsAnEarlyWaveHad(t *testing.T) {
	l := withPasswords(t)
	applyChanged(l, func(spec *api.Service) {
		spec.Policy.WavesPercent = []float64{30, 100}
		spec.Policy.IgnoreSilent = &api.IgnoreSilent{AfterMs: 600_000, Max: &api.Amount{Hosts: 1}}
	})
	stall := fail(baking(l, "v2"), api.Cause_CAUSE_STALLED)
	stall.GetFail().LostHosts, stall.GetFail().FailedHosts = true, l.Svc().WaveHosts
	l.Must(stall)
	l.Must(setSecret("main", "main-2"))
	if settingsOpened(l); l.Svc().Stages[0].HostLoss.GetBuild() != BuildID("v2") || l.Svc().Running().FollowsLossIn != "" {
		t.Errorf("the loss is %v", l.Svc().Stages[0].HostLoss)
	}
}

func TestTheStableBuildTakesNoHeldFileFromTheRolloutThatItOvertakes(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, false, mode("held"))
	baking(l, "v2")
	if shippedAgain(l, "v1"); l.Svc().Stable().Run.Env["MODE"] != "" {
		t.Error("the old build has the held file")
	}
}
