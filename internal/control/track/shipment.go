package track

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// `ship` orders its rollout only after its upload, so that one which dies holds nothing up. Hosts fetch a large build meanwhile.
const (
	// A smaller build is uploaded in about the time that a goal takes to reach the hosts.
	leastPrefetchedShipment = 64 << 20
	// shipmentLife is how long after the last word from `ship` the hosts go on fetching. The goal drops the build at its next change after that.
	shipmentLife = time.Minute
)

// awaitsOrder reports whether an operator has registered a build within some time, and has given no order for it since.
func (tr *Track) awaitsOrder(b *api.Build, now, within time.Duration) bool {
	since := b.Registered.GetFleetMs()
	if !b.ForShip || now >= fleet.Millis(since)+within {
		return false
	}
	started := slices.ContainsFunc(tr.Rollouts, func(r *api.Rollout) bool { return r.Release.Build == b.Id && r.Accepted.FleetMs >= since })
	answered := slices.ContainsFunc(tr.registry.Data().Receipts, func(r *api.OrderReceipt) bool { return r.Build == b.Id && r.FleetMs >= since })
	return !started && !answered
}

// largeShipment returns the newest large build that an operator is about to order a rollout of, or nil. The hosts of a service that is
// frozen, or has no release yet, are told nothing before that order.
func (tr *Track) largeShipment() *api.Build {
	if tr.Stable() == nil || tr.FrozenBecause != "" || tr.Deleted {
		return nil
	}
	for _, b := range slices.Backward(tr.Builds) {
		if b.SizeBytes >= leastPrefetchedShipment && tr.Barred(b.Id) == nil && tr.awaitsOrder(b, fleet.Millis(tr.registry.Now().GetFleetMs()), shipmentLife) {
			return b
		}
	}
	return nil
}
