package track

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that has a reason of its own to stop a healthy program asks for a turn. The leader answers with a grant, and ends that once it
// has been used. This file is the only writer of the grants.

// Granted returns the hosts that have been granted a turn which they asked for.
func (tr *Track) Granted() *roaring.Bitmap { return fleet.Hosts(tr.Main().GrantedHosts) }

func (tr *Track) askedTurns() *api.AskedTurns {
	if tr.Deleted || tr.Name() == fleet.AgentService || fleet.IsDataService(tr.Spec.GetRun()) || !fleet.BoundsSwitching(tr.TurnPolicy()) {
		return nil
	}
	return &api.AskedTurns{Granted: tr.GrantedHosts}
}

func (tr Editor) changeGranted(granted, ended *roaring.Bitmap) {
	tr.GrantedHosts = fleet.EncodeIfAny(roaring.Or(roaring.AndNot(tr.Granted(), ended), granted))
}
