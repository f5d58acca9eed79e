package rollout

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides which hosts a wave takes. A rule for which hosts are eligible, or preferred, belongs in chooseWaveHosts.
// A rule for how they are spread over the fleet belongs in spreadOverRacks. The last wave needs neither: it takes every host.
//
// One host can join a wave without chooseWaveHosts. When the build has failed on a single host, finishWave may add one of
// secondHosts to see whether it fails there too, or one of hostsToWiden. A rule that must keep hosts out of early waves belongs there as well.
// So does chooseFirstRack, after a loss of hosts.

// chooseWaveHosts picks up to n more hosts for an early wave, from those that hold the build. Hosts on which the stable
// build keeps failing would show nothing about the new one, so they are left for later if there are enough others.
// But those that are down go first under rollout.max_unavailable, since no other host may switch until they are up again. They
// do so in an incident too, when a healthy program that is replaced may not come back.
func (p *progress) chooseWaveHosts(n int) *roaring.Bitmap {
	return p.chooseWaveHostsAmong(p.holding, n)
}

func (p *progress) chooseWaveHostsAmong(holding *roaring.Bitmap, n int) *roaring.Bitmap {
	hosts := roaring.New()
	if p.Previous != nil && (fleet.BoundsSwitching(p.Policy) || p.svc.Incident(api.Incident_KIND_PROGRAMS) != nil) {
		hosts = p.spreadOverRacks(roaring.And(holding, p.down()), n)
	}
	for _, eligible := range []*roaring.Bitmap{roaring.AndNot(holding, p.evidence.flaky), holding} {
		hosts.Or(p.spreadOverRacks(roaring.AndNot(eligible, hosts), n-fleet.Count(hosts)))
	}
	return hosts
}

// spreadOverRacks picks up to n of the eligible hosts that are not assigned yet. It goes round the regions and, within
// each, round the racks. With shards, it takes a second replica of one only after a first of all, and last those that one cannot spare.
// The starting point depends on the build, so that the same hosts are not always first.
func (p *progress) spreadOverRacks(eligible *roaring.Bitmap, n int) *roaring.Bitmap {
	free := roaring.AndNot(eligible, roaring.Or(p.assigned, p.waiting))
	offset := int(crc32.ChecksumIEEE([]byte(p.Release.Build))>>8) + fleet.Count(p.assigned)
	return p.spread(p.svc, free, roaring.Or(p.assigned, p.waiting), n, offset)
}

// SpreadOverShards picks up to n of some hosts, from as many shards, regions and racks as it can.
func (t *Term) SpreadOverShards(svc *state.Service, hosts *roaring.Bitmap, n int) *roaring.Bitmap {
	return t.spread(svc, hosts, roaring.New(), n, 0)
}

func (t *Term) spread(svc *state.Service, free, taken *roaring.Bitmap, n, offset int) *roaring.Bitmap {
	if n <= 0 {
		return roaring.New()
	}
	shards := t.finestShards(svc.TurnPolicy())
	if shards == nil {
		return roaring.BitmapOf(t.dealFromRacks(free, n, offset)...)
	}
	dispensable := t.Tracker(svc.Name()).Dispensable(svc, free)
	chosen := roaring.BitmapOf(shards.deal(t.dealFromRacks(dispensable, fleet.Count(dispensable), offset), taken, n)...)
	return roaring.Or(chosen, fleet.FirstHosts(roaring.AndNot(free, dispensable), n-fleet.Count(chosen)))
}

// dealFromRacks takes up to n of some hosts, from each region and rack in turn.
func (t *Term) dealFromRacks(free *roaring.Bitmap, n, offset int) []uint32 {
	unavailable := func(host uint32) bool { return !free.Contains(host) }
	var regions [][]uint32
	for _, region := range t.State.Regions() {
		var racks [][]uint32
		for _, rack := range rotate(region.Racks, offset) {
			if len(racks) < n && rack.Hosts.Intersects(free) {
				racks = append(racks, slices.DeleteFunc(rotate(rack.Hosts.ToArray(), offset), unavailable))
			}
		}
		regions = append(regions, interleave(racks, n))
	}
	return interleave(rotate(regions, offset), n)
}

// finestShards returns the shards of the bounded label that has the most, or nil. Waves are spread over racks in any case, so those
// count only if some replicas of each must stay healthy, and no other label is named.
func (t *Term) finestShards(policy *api.Policy) (finest *shardIndex) {
	var racks *shardIndex
	for _, bound := range fleet.LabelBounds(policy) {
		if bound.Label == "rack" && bound.Keep == 0 {
			continue
		}
		if index := t.shardsBy(bound.Label); bound.Label == "rack" {
			racks = index
		} else if finest == nil || len(index.byName) > len(finest.byName) {
			finest = index
		}
	}
	return cmp.Or(finest, racks)
}

// deal picks the first n hosts, except that a shard gets another replica only when all others have as many. Some are taken already.
func (index *shardIndex) deal(hosts []uint32, taken *roaring.Bitmap, n int) []uint32 {
	has := make([]int, len(index.byName))
	for host := range roaring.Values(taken) {
		has[index.ofHost[host].number]++
	}
	rounds := [][]uint32{nil}
	for _, host := range hosts {
		if len(rounds[0]) == n {
			break
		}
		round := &has[index.ofHost[host].number]
		for len(rounds) <= *round {
			rounds = append(rounds, nil)
		}
		rounds[*round] = append(rounds[*round], host)
		*round++
	}
	all := slices.Concat(rounds...)
	return all[:min(n, len(all))]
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
