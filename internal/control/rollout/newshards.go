package rollout

import "github.com/fleetwave/fleetwave/api"

// decideAheadOfHosts returns the next step for the first version of a shard's data, which has no host to try it on.
func (p *progress) decideAheadOfHosts() Decision {
	switch {
	case p.PausedBy != "":
		return Decision{Wait: Waitf("an operator to resume it (paused by %s)", p.PausedBy)}
	case p.svc.Build(p.Release.Build).GetReady() == nil:
		return Decision{Wait: Waitf("its build to be in stores of two regions")}
	}
	return Decision{Command: &api.Command{Decided: p.Stamp, Kind: &api.Command_Succeed{Succeed: &api.Succeed{Rollout: p.Id}}}}
}
