package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// rotated takes a new version of the secret main through the first stage, and returns its rollout.
func rotated(l *Log, id string) string {
	l.Must(setSecret("main", id))
	rollout := settingsOpened(l)
	l.Must(succeed(rollout, 3))
	return rollout
}

// wantRunning takes a build and a password for each stage, such as v1/main-2.
func wantRunning(l *Log, stages ...string) {
	l.T.Helper()
	for i, want := range stages {
		build, password, _ := strings.Cut(want, "/")
		if r := l.Svc().StableIn(i); r.GetBuild() != BuildID(build) || r.Run.Secrets["PASSWORD"].Id != password {
			l.T.Fatalf("stage %d runs %v, and not %s", i, r, want)
		}
	}
}

func TestARollbackOfCodeKeepsTheNewestSecrets(t *testing.T) {
	for _, rotations := range []int{1, 7} {
		l := withPasswords(t)
		v2 := shipped(l, "v2")
		v3 := shipped(l, "v3")
		var newest string
		for i := range rotations {
			newest = fmt.Sprint("main-", i+2)
			rejected(l, rollbackBy(&api.RollbackRequest{Rollout: rotated(l, newest)}), "--secret main")
		}
		rejected(l, rollback(), "--rollout "+v3)
		if undone := l.Must(rollbackBy(&api.RollbackRequest{Rollout: v3})).Rollout; undone != v3 || l.Svc().Barred(BuildID("v3")) == nil {
			t.Errorf("it undid %s, and not %s", undone, v3)
		}
		wantRunning(l, "v2/"+newest)
		l.Must(rollbackBy(&api.RollbackRequest{Rollout: v2}))
		wantRunning(l, "v1/"+newest)
		if pending := l.Svc().PendingSettings(); pending != nil {
			t.Errorf("the service has %v", pending)
		}
		shipped(l, "v4")
		wantRunning(l, "v4/"+newest)
		if got := l.SecretsFor(l.Node("h1"), ServiceName, []string{newest}); len(got) != 1 {
			t.Errorf("a host gets %v", got)
		}
	}
}

func TestARollbackToAnOldReleaseKeepsTheNewestSecrets(t *testing.T) {
	l := withPasswords(t)
	for i := range 8 {
		shipped(l, fmt.Sprint("bad-", i))
		rotated(l, fmt.Sprint("main-", i+2))
	}
	l.Must(rollbackBy(&api.RollbackRequest{To: BuildID("v1")}))
	wantRunning(l, "v1/main-9")

	l.Must(thawOf(true))
	l.Must(setSecret("main", "main-10"))
	settingsOpened(l)
	rejected(l, rollbackBy(&api.RollbackRequest{To: BuildID("v1")}), "--secret")
}

func TestASecretGoesBackByNameAndTakesNothingWithIt(t *testing.T) {
	byName := func() *api.Command { return rollbackBy(&api.RollbackRequest{Secret: "main"}) }
	for name, after := range map[string]func(*Log) (build string){
		"while it rolls out": func(l *Log) string {
			l.Must(setSecret("main", "typo"))
			settingsOpened(l)
			rejected(l, rollback(), "--secret main")
			return "v2"
		},
		"just after its success": func(l *Log) string { rotated(l, "typo"); return "v2" },
		"after another build":    func(l *Log) string { rotated(l, "typo"); shipped(l, "v3"); return "v3" },
		"after a rollback": func(l *Log) string {
			v2 := l.Svc().Stable().Rollout
			rotated(l, "typo")
			l.Must(rollbackBy(&api.RollbackRequest{Rollout: v2}))
			return "v1"
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := withPasswords(t)
			rejected(l, byName(), "no earlier version")
			shipped(l, "v2")
			build := after(l)
			l.Must(byName())
			wantRunning(l, build+"/main-1")
			if goal := l.Svc().Goal.String(); strings.Contains(goal, "typo") || l.Svc().Running() != nil || l.Svc().Barred(BuildID(build)) != nil {
				t.Errorf("the goal is %s", goal)
			}
			rejected(l, byName(), "already")
			shipped(l, "next")
			wantRunning(l, "next/main-1")
			l.Must(rollback())
			wantRunning(l, build+"/main-1")
		})
	}
}

func TestASecretThatOutlivesAWithdrawalGoesOnToTheOtherStages(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	shipped(l, "v2")
	sequence := l.Svc().Stable().Sequence
	rotated(l, "main-2")
	l.Must(fail(entered(l, 1, sequence), api.Cause_CAUSE_VERDICT))
	wantRunning(l, "v1/main-2", "v1/main-1")
	settled(l)
	wantRunning(l, "v1/main-2", "v1/main-2")
}

func TestASecretGoesBackOneVersionEvenIfALaterStageWasFurtherBehind(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	rotated(l, "main-2")
	rotated(l, "typo")
	settled(l)
	l.Must(rollbackBy(&api.RollbackRequest{Secret: "main"}))
	wantRunning(l, "v1/main-2", "v1/main-2")
}
