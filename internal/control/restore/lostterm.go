package restore

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file begins a term whose election may have lost entries.

// BeginAfterLoss ends the rollouts that a lost leader may have given up. byOperator says that an operator has accepted the loss, by a restore
// or an overrule, and the service then waits for Keep.
func (k Keeper) BeginAfterLoss(begin *api.BeginTerm, byOperator bool) {
	if byOperator && k.Deleted {
		k.MayRunUnrecorded = true
	} else if byOperator {
		k.NoteLoss(k.registry.Data().FromBackup)
	}
	for _, r := range k.Unsettled() {
		switch {
		case !k.chargeLostTime(r, begin):
		case r.Ending == nil && k.Loss != nil: // It may have succeeded, so keep ends it.
			r.LostMs += max(0, track.GiveUpAt(r)-k.registry.FleetTime()).Milliseconds()
		default:
			k.GiveUp(r)
		}
	}
}

// SerialJump is added to the serial after an election that may have lost entries. It exceeds the number of changes
// that can be lost, so no epoch or version is ever used twice.
const SerialJump = 1 << 24

// wallSlack is how far two wall clocks may disagree before one of them is taken to be wrong.
const wallSlack = 5 * time.Second

// chargeLostTime counts the time that was lost with entries against a rollout, and reports whether a lost leader may have given it up.
// If no controller has stayed up, nothing rules that out, since a wall clock may be slow by just the time that was lost. The wall clock
// is believed only after an operator has accepted a loss.
func (k Keeper) chargeLostTime(r *api.Rollout, begin *api.BeginTerm) (outOfTime bool) {
	if begin.BehindMs != nil {
		r.LostMs += begin.GetBehindMs()
		return k.registry.FleetTime() >= track.GiveUpAt(r)
	}
	if begin.GetByStores() {
		return true
	}
	byWall := fleet.Millis(k.registry.Now().WallUnixMs - r.Accepted.WallUnixMs)
	byFleet := fleet.Millis(k.registry.Now().FleetMs - r.Accepted.FleetMs)
	// If time was charged to the rollout before, the lost leader gave up that much sooner, even if it was charged in error.
	outOfTime = k.registry.FleetTime()+max(0, byWall-byFleet) >= track.GiveUpAt(r)
	r.LostMs = max(r.LostMs, (byWall - byFleet).Milliseconds())
	return outOfTime || byWall < byFleet-wallSlack
}
