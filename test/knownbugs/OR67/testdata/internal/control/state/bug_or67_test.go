package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugOR67AVerdictGivesHostsTheOldSecretForAWhile(t *testing.T) {
	l := withPasswords(t)
	holdSecret(l, "main-2")
	l.Must(fail(baking(l, "v2"), api.Cause_CAUSE_VERDICT))
	wantRunning(l, "v1/main-2")
}
