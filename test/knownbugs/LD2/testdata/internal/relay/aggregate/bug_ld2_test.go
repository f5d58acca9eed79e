package aggregate

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBugLD2CanariesThatComeBackAreNoControl(t *testing.T) {
	comeBackAfterASlowTime(t, fleet.CanaryPermitGroup(1))
}
