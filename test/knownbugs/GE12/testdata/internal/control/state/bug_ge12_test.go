package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugGE12ASecretThatHasFailedTwiceGoesOutAgain(t *testing.T) {
	l := withPasswords(t)
	holdSecret(l, "wrong")
	l.Must(fail(baking(l, "v2"), api.Cause_CAUSE_VERDICT))
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	shipped(l, "v3")
	wantRunning(l, "v3/main-1")
}
