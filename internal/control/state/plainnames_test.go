package state_test

import (
	"testing"

	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestASecondProviderNeverInheritsTheFirstOnesNames(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(accessWith(false, "company", "partner"))
	rejected(l, accessWith(false, "partner"), "keep company first")
	renamed := accessWith(false, "new", "company")
	renamed.GetSetAccess().Access.Providers[1].Name = "staff"
	rejected(l, renamed, "keep company first")
	l.Must(accessWith(false, "successor", "partner"))
}
