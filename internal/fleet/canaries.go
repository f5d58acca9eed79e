package fleet

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

// This file says which of a service's hosts are its canaries. The controllers and `plan` both ask it.

const (
	// DefaultCanaryGroupSize is how many canaries run one build together, unless the service file says.
	DefaultCanaryGroupSize = 2
	// leastCanaryGroups lets a suspect and its control run side by side.
	leastCanaryGroups = 2
)

// MayBeCanary reports whether one of a service's hosts is among those from which ChooseCanaries picks. A share comes from the first
// stage alone, since a canary passes no gate, and from the hosts that are not being drained.
func MayBeCanary(s *api.Service, host *api.Node) bool {
	rule := s.GetPolicy().GetCanary()
	if rule == nil || host.ExcludedBecause != "" || !Selects(rule.Hosts, host) {
		return false
	}
	return rule.Share == nil || StageOf(s.Stages, host) == 0 && host.Drain == nil
}

// IsCanaryByLabel reports whether the service file itself makes one of a service's hosts a canary, so that no other would take its place.
func IsCanaryByLabel(s *api.Service, host *api.Node) bool {
	rule := s.GetPolicy().GetCanary()
	return rule != nil && rule.Share == nil && Selects(rule.Hosts, host)
}

// ChooseCanaries returns a service's canaries, given the hosts that may be such in each region, in order of the regions' names.
//
// Without a share they all are. A share is divided among the regions by their sizes, and each region gives the hosts that come first in an
// order which depends only on the service's name. So services choose different hosts, and a host that joins or leaves changes few others.
func ChooseCanaries(s *api.Service, regions []*roaring.Bitmap) *roaring.Bitmap {
	all := roaring.FastOr(regions...)
	if s.GetPolicy().GetCanary().GetShare() == nil {
		return all
	}
	quotas := make([]int, len(regions))
	for range canaryCount(s.Policy.Canary, int(all.GetCardinality())) {
		// This is Sainte-Laguë's way of dividing seats.
		claim := func(i int) float64 { return float64(regions[i].GetCardinality()) / float64(2*quotas[i]+1) }
		best := 0
		for i := range regions {
			if claim(i) > claim(best) {
				best = i
			}
		}
		quotas[best]++
	}
	chosen := roaring.New()
	for i, hosts := range regions {
		chosen.AddMany(firstFor(s.Name, hosts, quotas[i]))
	}
	return chosen
}

// canaryCount is how many of some hosts a share takes: whole groups, no more than can be used, and never more than half of the hosts.
func canaryCount(rule *api.Canaries, hosts int) int {
	wanted := float64(rule.Share.Hosts) + rule.Share.Percent*float64(hosts)/100
	groups := int(math.Ceil(wanted/float64(rule.GroupSize) - 1e-9))
	if rule.Share.Hosts == 0 {
		groups = max(groups, leastCanaryGroups)
	}
	return min(min(groups, MaxCanaryGroups)*int(rule.GroupSize), hosts/2)
}

// firstFor returns the n hosts that come first in a service's own order.
func firstFor(service string, hosts *roaring.Bitmap, n int) (first []uint32) {
	salt := uint64(crc32.ChecksumIEEE([]byte(service))) << 32
	byRank := func(a, b uint32) int { return cmp.Compare(scramble(salt|uint64(a)), scramble(salt|uint64(b))) }
	for host := range roaring.Values(hosts) {
		if len(first) < n || n > 0 && byRank(host, first[n-1]) < 0 {
			i, _ := slices.BinarySearchFunc(first, host, byRank)
			first = slices.Insert(first, i, host)
			first = first[:min(len(first), n)]
		}
	}
	return first
}

// scramble maps numbers one to one, and must never change, or an upgrade would choose other canaries.
func scramble(x uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	for range 3 {
		x = (x ^ x>>31) * odd
	}
	return x
}
