package rollout

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// settingsPause is how long new settings wait before they roll out by themselves. A script that sets several secrets, or
// that applies a file and then ships a build, so causes only one rollout.
const settingsPause = 3 * time.Second

// departWithSettings starts a rollout of the stable build with the waiting settings. They go ahead of any commit, so
// that a fault in them is not blamed on one. No rollout may be running.
func (t *train) departWithSettings(svc *state.Service) decision {
	pauseEnds := fleet.Millis(svc.SettingsRequested.FleetMs) + settingsPause
	switch {
	case svc.FrozenBecause != "":
		return decision{wait: waitf("an operator to thaw it (%s)", svc.FrozenBecause)}
	case t.state.CountedIn(svc, 0).IsEmpty():
		return decision{wait: waitf("a host to match the service")}
	case t.now() < pauseEnds:
		return decision{wait: waitf("further changes, before the new settings roll out").until(pauseEnds)}
	}
	if shortage := t.hostShortage(svc); shortage != "" {
		return decision{wait: waitf("hosts to return or be excluded: %s", shortage)}
	}
	return decision{command: &api.Command{Kind: &api.Command_RollOutSettings{RollOutSettings: svc.SettingsRevision}}}
}
