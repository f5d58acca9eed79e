package rollout

import (
	"hash/crc32"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides which hosts a wave takes. A rule for which hosts are eligible, or preferred, belongs in chooseWaveHosts.
// A rule for how they are spread over the fleet belongs in spreadOverRacks. The last wave needs neither: it takes every host.
//
// One host can join a wave without chooseWaveHosts. When the build has failed on a single host, finishWave may add one of
// secondHosts to see whether it fails there too, or one of hostsToWiden. A rule that must keep hosts out of early waves belongs there as well.

// chooseWaveHosts picks up to n more hosts for an early wave, from those that hold the build. Hosts on which the stable
// build keeps failing would show nothing about the new one, so they are left for later if there are enough others.
// But those that are down go first under rollout.max_unavailable, since no other host may switch until they are up again. They
// do so in an incident too, when a healthy program that is replaced may not come back.
func (p *progress) chooseWaveHosts(n int) *roaring.Bitmap {
	hosts := roaring.New()
	if p.Previous != nil && (fleet.BoundsSwitching(p.Policy) || p.svc.Incident(api.Incident_KIND_PROGRAMS) != nil) {
		hosts = p.spreadOverRacks(roaring.And(p.holding, p.down()), n)
	}
	for _, eligible := range []*roaring.Bitmap{roaring.AndNot(p.holding, p.evidence.flaky), p.holding} {
		hosts.Or(p.spreadOverRacks(roaring.AndNot(eligible, hosts), n-fleet.Count(hosts)))
	}
	return hosts
}

// spreadOverRacks picks up to n of the eligible hosts that are not assigned yet. It goes round the regions and, within
// each, round the racks. The starting point depends on the build, so that the same hosts are not always first.
func (p *progress) spreadOverRacks(eligible *roaring.Bitmap, n int) *roaring.Bitmap {
	free := roaring.AndNot(eligible, roaring.Or(p.assigned, p.waiting))
	unavailable := func(host uint32) bool { return !free.Contains(host) }
	offset := int(crc32.ChecksumIEEE([]byte(p.Release.Build))>>8) + fleet.Count(p.assigned)

	var regions [][]uint32
	for _, region := range p.State.Regions() {
		var racks [][]uint32
		for _, rack := range region.Racks {
			racks = append(racks, slices.DeleteFunc(rotate(rack.Hosts.ToArray(), offset), unavailable))
		}
		regions = append(regions, interleave(rotate(racks, offset), n))
	}
	return roaring.BitmapOf(interleave(rotate(regions, offset), n)...)
}

func rotate[T any](list []T, by int) []T {
	if len(list) == 0 {
		return nil
	}
	by %= len(list)
	return append(list[by:len(list):len(list)], list[:by]...)
}

// interleave takes one from each list in turn, until it has n or the lists run out.
func interleave(lists [][]uint32, n int) []uint32 {
	var taken []uint32
	for round, found := 0, true; found; round++ {
		found = false
		for _, list := range lists {
			if round < len(list) && len(taken) < n {
				taken, found = append(taken, list[round]), true
			}
		}
	}
	return taken
}
