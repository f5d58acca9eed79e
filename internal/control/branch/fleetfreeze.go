package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A freeze of the fleet is an ordinary freeze of each service. One that has no reason of its own has fleet.FrozenWithFleet as its reason, so
// no other rule needs to know the difference. Package state has the orders.

// FleetFreezes returns those that hold for this service. The agents have no commits, and only an admin's order upgrades them.
func (br *Branch) FleetFreezes() []*api.FleetFreeze {
	if br.Deleted || br.Name() == fleet.AgentService {
		return nil
	}
	return br.registry.Data().FleetFreezes
}

// OwnFreeze returns why the service is frozen apart from the fleet, or is empty.
func (br *Branch) OwnFreeze() string {
	if br.FrozenBecause == fleet.FrozenWithFleet {
		return ""
	}
	return br.FrozenBecause
}

// StayFrozenWithFleet must follow whatever may have created or thawed the service.
func (br Editor) StayFrozenWithFleet() {
	if br.FrozenBecause == "" && len(br.FleetFreezes()) > 0 {
		br.FrozenBecause, br.Next = fleet.FrozenWithFleet, nil
	}
}

// FreezeWithFleet follows each order to freeze the fleet. Like any freeze, it also stops what was going on despite an earlier one.
func (br Editor) FreezeWithFleet() {
	br.StayFrozenWithFleet()
	br.Next, br.DespiteFreezeSequence, br.FreezeOrderedMs = nil, 0, br.registry.Now().FleetMs
}

// ThawWithFleet follows the end of the fleet's last freeze. A build that was shipped by hand meanwhile may be a fix, which only a person may
// let a commit replace.
func (br Editor) ThawWithFleet(frozenSince *api.Stamp) {
	if br.FrozenBecause != fleet.FrozenWithFleet {
		return
	}
	byHand := br.Hotfix()
	shippedMeanwhile := func(r *api.Rollout) bool {
		isNew := r.Release.Build == byHand.Build && r.Previous.GetBuild() != byHand.Build
		return isNew && r.Accepted.GetFleetMs() >= frozenSince.FleetMs
	}
	if byHand != nil && slices.ContainsFunc(br.Rollouts, shippedMeanwhile) {
		br.FrozenBecause = "build " + fleet.Short(byHand.Build) + " was shipped by hand while the fleet was frozen, and the next commit would replace it"
		return
	}
	br.endFreeze()
}
