package track

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file is the only writer of the moved hosts: those whose programs may still have the data or the variables for an earlier value of a
// label. See fleet/moved.go.

// MovedByLabel returns, for each label that has any, the hosts that do not belong yet to the shard that their value of it names.
func (tr *Track) MovedByLabel() map[string]*roaring.Bitmap {
	byLabel := map[string]*roaring.Bitmap{}
	for _, moved := range tr.Main().MovedHosts {
		byLabel[moved.Label] = fleet.Hosts(moved.Hosts)
	}
	return byLabel
}

// Moved returns the hosts that any label has moved.
func (tr *Track) Moved() *roaring.Bitmap {
	hosts := roaring.New()
	for _, moved := range tr.Main().MovedHosts {
		hosts.Or(fleet.Hosts(moved.Hosts))
	}
	return hosts
}

func (tr *Track) encodedMovedHosts() []byte {
	if tr.MovedHosts == nil {
		return nil
	}
	return fleet.EncodeIfAny(tr.Moved())
}

// NoteMoved follows a change of a label that chooses some of the program's data or variables.
func (tr Editor) NoteMoved(label string, host uint32) {
	hosts := roaring.Or(cmp.Or(tr.MovedByLabel()[label], noHosts), roaring.BitmapOf(host))
	others := slices.DeleteFunc(slices.Clone(tr.MovedHosts), func(moved *api.MovedHosts) bool { return moved.Label == label })
	tr.MovedHosts = append(others, &api.MovedHosts{Label: label, Hosts: fleet.EncodeHosts(hosts)})
}

// settle is for hosts whose programs have come to follow their labels.
func (tr Editor) settle(hosts *roaring.Bitmap) {
	var left []*api.MovedHosts
	for _, moved := range tr.MovedHosts {
		if rest := fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(moved.Hosts), hosts)); rest != nil {
			left = append(left, &api.MovedHosts{Label: moved.Label, Hosts: rest})
		}
	}
	tr.MovedHosts = left
}
