package track

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A release of a family's member names the shipment that brought its build. It keeps that through every stage and every change of
// settings, and goals carry it, so a restore does not lose it. See journal/a-shipment-has-an-id.md.

const maxShipmentIDBytes = 64

// shipmentFor returns the shipment of a rollout that enters the first stage. The release has the one that its order names, if any.
func (tr *Track) shipmentFor(r *api.Rollout) *api.Shipment {
	if tr.Spec.Family == nil {
		return nil
	} else if !bringsBuild(r) {
		return r.Previous.Shipment
	}
	shipment := &api.Shipment{Id: cmp.Or(r.Release.Shipment.GetId(), trainsCommit(r), r.Id), Contents: r.Release.Shipment.GetContents()}
	var last *api.Shipment
	for _, other := range tr.registry.LastShipments(tr.Spec.Family.Name) {
		if other.Id == shipment.Id {
			return other
		} else if other.Number > last.GetNumber() {
			last = other
		}
	}
	if shipment.Contents != "" && shipment.Contents == last.GetContents() { // The command has been run again.
		return last
	}
	shipment.Number = last.GetNumber() + 1
	return shipment
}

func bringsBuild(r *api.Rollout) bool { return r.Release.Build != r.Previous.GetBuild() }

func trainsCommit(r *api.Rollout) string {
	if r.ChosenBecause == "" {
		return ""
	}
	return r.Release.Commit
}

// LastShipped returns the newest rollout that has brought another build to the first stage, however it has ended, or nil.
func (tr *Track) LastShipped() *api.Rollout {
	for _, r := range slices.Backward(tr.Rollouts) {
		if r.StageIndex == 0 && bringsBuild(r) {
			return r
		}
	}
	return nil
}

// ShipmentOf returns the id of the shipment that brought a rollout's build. It is empty if a restore has lost that.
func (tr *Track) ShipmentOf(r *api.Rollout) string {
	if r.Release.Shipment != nil {
		return r.Release.Shipment.Id
	}
	// Version 0.5.0 has recorded only when `ship --each` began, and only in the first stage.
	for _, first := range slices.Backward(tr.Rollouts[:slices.Index(tr.Rollouts, r)+1]) {
		switch {
		case first.StageIndex > 0 || !bringsBuild(first) || first.Release.Build != r.Release.Build:
		case first.OrderedBy == orders.ByUnknown:
			return ""
		case first.BegunFleetMs != 0:
			return fmt.Sprint("begun at ", first.BegunFleetMs)
		default:
			return cmp.Or(trainsCommit(first), first.Id)
		}
	}
	return ""
}

// ToUndo returns the rollout that a rollback of a shipment must name in this member, or else why the member is left alone.
func (tr *Track) ToUndo(shipment string) (r *api.Rollout, whyNot string) {
	r = tr.Running()
	if r == nil || r.StageIndex > 0 {
		r = tr.Rollout(tr.Stable().GetRollout())
	}
	if r != nil && tr.ShipmentOf(r) == shipment {
		return tr.pastRepeat(r), ""
	}
	for _, past := range slices.Backward(tr.Rollouts) {
		switch {
		case past.StageIndex > 0 || !bringsBuild(past) || tr.ShipmentOf(past) != shipment:
		case isUndone(past):
			return nil, "rollout " + past.Id + " has been rolled back already"
		default:
			return nil, "it has had other data since rollout " + past.Id
		}
	}
	return nil, "that shipment did not change its data"
}

// pastNewReaders returns the rollout that brought a data service's build, if later ones up to r have changed only its readers. Those stay
// as they are in a rollback, so to undo such a rollout would do nothing. It returns any other rollout, and nil, as it is.
func (tr *Track) pastNewReaders(r *api.Rollout) *api.Rollout {
	newReaders := false
	for later := r; fleet.IsDataService(later.GetRelease().GetRun()) && !bringsBuild(later); {
		earlier := tr.Rollout(later.Previous.Rollout)
		if earlier == nil || isUndone(earlier) {
			break
		}
		if newReaders = newReaders || later.Release.Id != later.Previous.Id; newReaders {
			r = earlier
		}
		later = earlier
	}
	return r
}
