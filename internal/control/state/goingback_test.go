package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func mode(value string) func(*api.Run) {
	return func(run *api.Run) { run.Env = map[string]string{"MODE": value} }
}

// changed takes another run section through the first stage, and returns its rollout.
func changed(l *Log, change func(*api.Run)) string {
	l.T.Helper()
	applyRun(l, true, change)
	rollout := settingsOpened(l)
	l.Must(succeed(rollout, 3))
	return rollout
}

// withData returns a service whose build v1 has a home that is data, a user and a port. It may yet get a run.data.
func withData(t *testing.T) *Log {
	l := New(t, 3, nil)
	applyRun(l, false, func(run *api.Run) {
		run.Replace, run.User, run.Front, run.Listen = api.Run_REPLACE_STOP_FIRST, "root", api.Run_FRONT_TCP, ":80"
	})
	shipped(l, "v1")
	return l
}

func TestGoingBackMovesNoDataUserOrPort(t *testing.T) {
	for key, move := range map[string]func(*api.Run){
		"run.data":   func(run *api.Run) { run.Data = "new" },
		"run.user":   func(run *api.Run) { run.User = "nobody" },
		"run.listen": func(run *api.Run) { run.Listen = ":81" },
		"run.ports":  func(run *api.Run) { run.Ports = map[string]*api.Port{"admin": {Listen: ":82"}} },
	} {
		t.Run(key, func(t *testing.T) {
			l := withData(t)
			applyRun(l, false, move)
			if shipped(l, "v2"); l.Svc().Goal.Fallback != nil {
				t.Errorf("hosts fall back to %v", l.Svc().Goal.Fallback)
			}
			rejected(l, rollback(), key)
			shipped(l, "v3")
			rejected(l, rollbackBy(&api.RollbackRequest{To: BuildID("v1")}), key)
			l.Must(rollback())
		})
	}
}

func TestAChangeOfPortCanBeUndoneByItselfButNotOneOfData(t *testing.T) {
	l := withData(t)
	changed(l, func(run *api.Run) { run.Data = "new" })
	changed(l, func(run *api.Run) { run.Listen = ":81" })
	l.Must(rollback())
	rejected(l, rollback(), "run.data")
}

func TestEveryWithdrawnBuildIsBarred(t *testing.T) {
	for _, request := range []*api.RollbackRequest{{To: BuildID("sound")}, {Stage: "s1"}} {
		l := New(t, 3, nil)
		shipped(l, "sound")
		inStages(l, 2)
		shipped(l, "v0")
		l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
		for i := range 20 {
			shipped(l, fmt.Sprint("v", i+1))
		}
		l.Must(rollbackBy(request))
		for i := range 21 {
			if l.Svc().Barred(BuildID(fmt.Sprint("v", i))) == nil {
				t.Errorf("%v has not barred v%d", request, i)
			}
		}
		for _, running := range []string{"v0", "v20"} {
			if !slices.Contains(l.Svc().Goal.Withdrawn, BuildID(running)) {
				t.Errorf("after %v the goal does not list %s as withdrawn", request, running)
			}
		}
	}
}

func TestTheFallbackIsAnEarlierBuildWithThePresentSecrets(t *testing.T) {
	l := withPasswords(t)
	shipped(l, "v2")
	for i := range 8 {
		password := fmt.Sprint("main-", i+2)
		for _, change := range []func(){func() { rotated(l, password) }, func() { changed(l, mode(password)) }} {
			change()
			if r := l.Svc().Goal.Fallback; r.GetBuild() != BuildID("v1") || r.Run.Secrets["PASSWORD"].Id != password {
				t.Fatalf("with %s, hosts fall back to %v", password, r)
			}
		}
	}
}

func TestUndoingSettingsThatReturnedToAnEarlierValueBarsNoBuild(t *testing.T) {
	l := New(t, 3, nil)
	applyRun(l, false, mode("a"))
	shipped(l, "v1")
	shipped(l, "v2")
	var rollouts []string
	for range 4 {
		rollouts = append(rollouts, changed(l, mode("b")), changed(l, mode("a")))
	}
	for i, rollout := range slices.Backward(rollouts) {
		l.Must(rollbackBy(&api.RollbackRequest{Rollout: rollout}))
		if r := l.Svc().Stable(); r.Build != BuildID("v2") || r.Run.Env["MODE"] != []string{"a", "b"}[i%2] {
			t.Fatalf("without change %d, hosts run %v", i, r)
		}
	}
}

func TestSettingsAreWithdrawnWithABuildThatWasShippedTwice(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	applyRun(l, true, mode("bad"))
	shipped(l, "v2")
	shipped(l, "v2")
	l.Must(rollback())
	if shipped(l, "v3"); l.Svc().Stable().Run.Env["MODE"] != "" {
		t.Error("the settings have returned")
	}
}

func TestARollbackToAReleaseRejectsAWaitingFileWithTheUndoneSettings(t *testing.T) {
	l := New(t, 3, nil)
	sound := shipped(l, "v1")
	changed(l, mode("bad"))
	shipped(l, "v2")
	applyRun(l, false, func(run *api.Run) { run.Env["OTHER"] = "1" })
	l.Must(rollbackBy(&api.RollbackRequest{To: sound}))
	if shipped(l, "v3"); l.Svc().Stable().Run.Env["MODE"] != "" {
		t.Error("the settings have returned")
	}
}

func TestARollbackToAReleaseRejectsAWaitingFileWithTheSettingsOfOneInBetween(t *testing.T) {
	l := New(t, 3, nil)
	sound := shipped(l, "v1")
	changed(l, mode("bad"))
	changed(l, mode("worse"))
	applyRun(l, true, mode("bad"))
	l.Must(rollbackBy(&api.RollbackRequest{To: sound}))
	if due := l.Svc().DueChanges(); due != nil {
		t.Errorf("the settings return with %v", due)
	}
}

func TestARollbackCanGoToEveryReleaseThatIsOffered(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, false, func(run *api.Run) { run.Overrides = nil })
	for i := range 6 {
		shipped(l, fmt.Sprint("v", i+2))
	}
	rotated(l, "main-2")
	rejected(l, &api.Command{Kind: &api.Command_DeleteSecret{DeleteSecret: &api.DeleteSecretRequest{Service: ServiceName, Name: "b"}}}, "could return to")
	for _, r := range l.Svc().EarlierReleases() {
		l.Must(rollbackBy(&api.RollbackRequest{To: r.Rollout}))
	}
	wantRunning(l, "v1/main-2")
}

func TestTheBuildThatStandsForTheInstalledAgentsIsNeverBarred(t *testing.T) {
	l := New(t, 3, nil)
	l.OtherService = fleet.AgentService
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: fleet.AgentSpec(nil, 0)}})
	opened(l, "installed")
	l.Must(rollback())
	opened(l, "installed")
}

func TestKeepingTheRecordDoesNotUndoALostRolloutsMoveOfData(t *testing.T) {
	l := withData(t)
	last := restoredAfter(l, func() {
		applyRun(l, true, func(run *api.Run) { run.Data = "new" })
		settingsOpened(l)
	})
	rejected(l, keepOf(last, &api.KeepRequest{Recorded: true}), "run.data")
	l.Must(keepOf(last, &api.KeepRequest{}))
}

func TestADeletedServiceKeepsNoTurns(t *testing.T) {
	l := New(t, 3, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})
	shipped(l, "v1")
	opened(l, "v2")
	l.Must(&api.Command{Kind: &api.Command_LetSwitch{LetSwitch: hostsUpTo(1)}})
	spec := l.Svc().Spec
	l.Must(&api.Command{Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
	if l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}}); l.Svc().Turns != nil {
		t.Errorf("its hosts take turns: %v", l.Svc().Turns)
	}
}
