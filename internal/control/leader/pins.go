package leader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (s statusReader) pins(svc *state.Service) (all []*api.PinStatus) {
	for _, pin := range svc.Pins {
		if track.IsTryoutPin(pin) {
			continue
		}
		hosts := svc.HostsOfPin(pin)
		status := svc.DescribePin(pin, hosts)
		if pin.Release != nil {
			status.Healthy = uint32(hosts.AndCardinality(s.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, pin.Release.Id)))
		}
		all = append(all, status)
	}
	return all
}

// explainPins names the hosts that pins keep from a commit, or is empty.
func (s statusReader) explainPins(svc *state.Service, c *api.Commit) string {
	without := roaring.New()
	for _, pin := range svc.Pins {
		if contents := svc.ContentsOf(pin.Release); pin.Release != nil && !contents.Has(c) && !contents.CannotTell(c) {
			without.Or(svc.HostsOfPin(pin))
		}
	}
	var sentences []string
	if pinned := s.State.HostNames(roaring.AndNot(without, svc.TryoutHosts())); len(pinned) > 0 {
		sentences = append(sentences, fmt.Sprintf("Pinned hosts do not get it until `fleetwave unpin %s`: %s.", svc.Name(), fleet.FirstNames(pinned)))
	}
	if tried := s.State.HostNames(roaring.And(without, svc.TryoutHosts())); len(tried) > 0 {
		sentences = append(sentences, fmt.Sprintf("Hosts in a tryout get it once that has ended: %s.", fleet.FirstNames(tried)))
	}
	return strings.Join(sentences, " ")
}

// explainEarlierPins has a line for each earlier service with pinned hosts that a commit has overtaken. They lack it, or one before it.
func (s statusReader) explainEarlierPins(svc *state.Service, c *api.Commit) (lines string) {
	contents := svc.ContentsOf(&api.Release{Commit: c.Id})
	isNeeded := func(other *api.Commit) bool { return contents.Has(svc.CommitByID(other.Id)) }
	for _, earlier := range s.State.EarlierThan(svc) {
		behind := roaring.New()
		for _, pin := range earlier.Pins {
			if pin.Release != nil && slices.ContainsFunc(earlier.LostBetween(earlier.LiveRelease(), pin.Release), isNeeded) {
				behind.Or(earlier.HostsOfPin(pin))
			}
		}
		if !behind.IsEmpty() {
			lines += fmt.Sprintf("\n%s comes after %s, but has not waited for the hosts of that which are pinned or in a tryout. These have older code: %s.",
				svc.Name(), earlier.Name(), fleet.FirstNames(s.State.HostNames(behind)))
		}
	}
	return lines
}
