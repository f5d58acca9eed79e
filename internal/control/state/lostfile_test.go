package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestKeepAdoptsAFileWhoseSecretsAreNewerThanTheBackup(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() {
		l.Must(setSecret("main", "lost"))
		l.Must(setSecret("other", "lost too"))
		applyRun(l, false, func(run *api.Run) {
			run.DrainMs, run.Secrets = 90_000, map[string]*api.SecretRef{"PASSWORD": {Name: "main"}, "OTHER": {Name: "other"}}
		})
		shipped(l, "v2")
	}))
	if svc := l.Svc(); svc.Goal.StatedDrainMs != 90_000 || svc.PendingSettings() != nil {
		t.Fatalf("the goal states a drain of %d ms, and the settings that wait are %v", svc.Goal.StatedDrainMs, svc.PendingSettings())
	}
	l.Must(setSecret("main", "set again"))
	shipped(l, "v3")
	wantRunning(l, "v3/set again")
}
