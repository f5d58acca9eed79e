package state_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestNoSecretIsDroppedBetweenARestoreAndKeep(t *testing.T) {
	l := withPasswords(t)
	l.Must(setSecret("new", "new-1"))
	last := restoredAfter(l, func() {
		useNewSecret(l, "a")
		shipped(l, "v2")
	})
	l.Must(setSecret("new", "new-2"))
	rejected(l, &api.Command{Kind: &api.Command_DeleteSecret{DeleteSecret: &api.DeleteSecretRequest{Service: l.Svc().Name(), Name: "new"}}}, "fleetwave keep")
	if kept(l, last); !strings.Contains(secretIDs(l.Secrets()), "new-1") {
		t.Errorf("hosts run with new-1, and the controllers keep %s", secretIDs(l.Secrets()))
	}
}

func TestAVersionThatARestoreHasLostKeepsItsNumber(t *testing.T) {
	l := withPasswords(t)
	kept(l, restoredAfter(l, func() {
		l.Must(setSecret("main", "lost"))
		settingsOpened(l)
	}))
	l.Must(setSecret("main", "bad too"))
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	if ref := l.Svc().Spec.Run.Secrets["PASSWORD"]; ref.Version != 3 || !slices.Equal(l.Svc().PendingSettings().RejectedSecrets, []string{"main"}) {
		t.Errorf("the settings name %v, and are shown as %v", ref, l.Svc().PendingSettings())
	}
}

func TestTheSecretOfAReleaseAtAGateIsKept(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	shipped(l, "v2")
	rotated(l, "main-2")
	rotated(l, "main-3")
	if l.Must(setSecret("main", "main-4")); !strings.Contains(secretIDs(l.Secrets()), l.Svc().Stages[1].Waiting[0].Release.Run.Secrets["PASSWORD"].Id) {
		t.Errorf("%v waits, and the controllers keep %s", l.Svc().Stages[1].Waiting[0], secretIDs(l.Secrets()))
	}
}
