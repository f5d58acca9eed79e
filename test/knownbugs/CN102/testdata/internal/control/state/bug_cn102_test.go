package state_test

import (
	"testing"

	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugCN102ARollbackDuringAnUploadWithdrawsTheSoundRelease(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	shipped(l, "sound")
	l.Register("bad")
	if l.Do(rollback()); l.Svc().Barred(BuildID("sound")) != nil {
		t.Error("the sound build is barred")
	}
}
