package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// followLabels notes what a host's new labels mean for its program, and reports whether that has changed the record.
func (svc *Service) followLabels(former, host *api.Node) (changed bool) {
	if svc.Deleted || !fleet.Selects(svc.Spec.Hosts, host) {
		return false
	} else if !fleet.Selects(svc.Spec.Hosts, former) {
		return svc.editTrack().DrainNewcomers(roaring.BitmapOf(host.Number))
	} else if !svc.hasShipped() || svc.RunsOnce() {
		return false
	}
	for _, run := range svc.runsInUse() {
		for _, label := range fleet.LabelsThatMove(run, former, host) {
			svc.editTrack().NoteMoved(label, host.Number)
			changed = true
		}
	}
	return changed
}
