package members

import (
	"cmp"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

// SelectHosts returns the hosts that an order's selector matches, and words for them. It refuses one that matches none, or names an unknown host.
func (reg *Registry) SelectHosts(selector *api.Selector) (hosts *roaring.Bitmap, subject string, err error) {
	return reg.hostsMeantBy(&api.ChangeNodeRequest{Hosts: cmp.Or(selector, &api.Selector{})})
}
