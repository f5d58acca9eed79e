package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAnUpgradeTakesEarlierExclusionsAsConfirmed(t *testing.T) {
	l := New(t, 4, nil)
	for _, name := range []string{"h1", "h2", "h3"} {
		exclusion := change(name, api.ChangeNodeRequest_ACTION_EXCLUDE)
		exclusion.GetChangeNode().Confirmed = true
		l.Must(exclusion)
	}
	if l.Svc().WaivedHosts = nil; l.Svc().WhyStageIsBelowFloor(0) == "" {
		t.Fatal("the floor holds without a waiver")
	}
	l.Data().Version = 4
	l.Must(&api.Command{Kind: &api.Command_RaiseVersion{RaiseVersion: state.SupportedVersion()}})
	if why := l.Svc().WhyStageIsBelowFloor(0); why != "" || l.Version() != state.SupportedVersion() {
		t.Errorf("at version %d: %s", l.Version(), why)
	}
}
