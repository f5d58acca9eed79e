package track

import (
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// none is the id of the freeze or the pause of something that has none, so that an order can say that it has seen none.
const none = "none"

// PauseID is FreezeID for the pause of the running rollout.
func (tr *Track) PauseID() string {
	if tr.Running().GetPausedBy() == "" {
		return ""
	}
	return branch.IdOf(tr.Running().PausedBy, tr.PauseOrderedMs)
}

// CheckTarget refuses an order whose wave, pause, version, freeze or bar has been replaced since. Each order's own rule checks its rollout.
func (tr *Track) CheckTarget(cmd *api.Command) error {
	named, running := fleet.TargetOf(orders.TargetedOrder(cmd)), tr.Running()
	replaced := func(id, present string) bool { return id != "" && present != "" && !strings.HasPrefix(present, id) }
	steersRunning := running != nil && cmd.GetSteer().GetRollout() == running.Id
	switch {
	case named == nil:
	case steersRunning && named.Wave != 0 && int(named.Wave) != len(running.Waves):
		return rejection.Conflictf("this order was given in wave %d, and rollout %s is in wave %d", named.Wave, running.Id, len(running.Waves))
	case steersRunning && (replaced(named.Pause, tr.PauseID()) || differs(cmd.GetSteer().PausedBy, running.PausedBy)):
		return rejection.Conflictf("rollout %s has been paused again since, by %s", running.Id, running.PausedBy)
	case replaced(named.Freeze, tr.FreezeID()) || differs(cmd.GetThaw().GetFrozenBecause(), tr.FrozenBecause):
		return rejection.Conflictf("%s has been frozen again since: %s", tr.Name(), tr.FrozenBecause)
	case named.Bar != "":
		if build, err := tr.FindBarred(cmd.GetLiftBar().Build); err == nil && replaced(named.Bar, tr.BarID(build)) {
			return rejection.Conflictf("build %s has been barred again since: %s", fleet.Short(build), tr.WhyBarred(build))
		}
	case named.SecretVersion != 0:
		return tr.checkSecretVersion(cmd.GetRollback())
	}
	return nil
}

// differs reports whether an order quotes other words than those that stand now.
func differs(quoted, present string) bool { return quoted != "" && present != "" && quoted != present }

func (tr *Track) checkSecretVersion(req *api.RollbackRequest) error {
	if req.Secret == "" {
		return rejection.Invalidf("a version is that of a secret, so name the secret too")
	}
	if bad, _, err := tr.versionsToSwap(req.Secret); err == nil && bad.Version != req.SecretVersion {
		return rejection.Conflictf("hosts have version %d of secret %s, and not version %d: see `fleetwave secret list %s`",
			bad.Version, req.Secret, req.SecretVersion, tr.Name())
	}
	return nil
}
