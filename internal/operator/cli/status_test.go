package cli

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheCountdownRunsWhileTheStatusStaysTheSame(t *testing.T) {
	s := &api.ServiceStatus{At: &api.Stamp{FleetMs: 1000}, WaitingFor: "a host", WaitingUntilFleetMs: 61_000}
	if state := serviceState(s, nil, 41_000); !strings.Contains(state, "(20s at most)") {
		t.Error(state)
	}
}

func TestNewSettingsMoveNoBytes(t *testing.T) {
	for previous, want := range map[string]bool{"new": false, "old": true} {
		p := &progress{
			rollout: &api.Rollout{Release: &api.Release{Build: "new"}, Previous: &api.Release{Build: previous}},
			status:  &api.ServiceStatus{Flow: &api.Flow{DoneBytes: 100, WanBytes: 50}},
		}
		if said := p.moved(); strings.Contains(said, "hosts received") != want {
			t.Errorf("after build %s: %q", previous, said)
		}
	}
}

func TestSettingsAreNotSaidToRollOutByThemselvesInAFreeze(t *testing.T) {
	for frozen, want := range map[bool]string{false: "which will roll out by themselves", true: "which wait until the service is thawed"} {
		if said := describePending(&api.PendingSettings{RollOut: true, Frozen: frozen}); !strings.HasSuffix(said, want) {
			t.Errorf("with frozen %v, it says: %s", frozen, said)
		}
	}
}
