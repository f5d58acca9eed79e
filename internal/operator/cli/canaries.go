package cli

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// canariesAmong returns the numbers of those of a service's hosts that its file would make canaries.
func canariesAmong(service *api.Service, hosts []*api.HostStatus) *roaring.Bitmap {
	numbers := map[string][]uint32{}
	for _, h := range hosts {
		if fleet.MayBeCanary(service, h.Node) {
			numbers[h.Node.Region] = append(numbers[h.Node.Region], h.Node.Number)
		}
	}
	var regions []*roaring.Bitmap
	for _, name := range slices.Sorted(maps.Keys(numbers)) {
		regions = append(regions, roaring.BitmapOf(numbers[name]...))
	}
	return fleet.ChooseCanaries(service, regions)
}
