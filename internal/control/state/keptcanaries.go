package state

import (
	"bytes"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// On a busy branch no program grows old. So for each time in rollout.canary.keep, a pin holds a few canaries on one stable release
// for that long, and then gives them the newest. See journal/faults-that-need-hours.md.

const byKeepRule = "rollout.canary.keep"

func isOfKeptCanaries(pin *api.Pin) bool { return pin.Kind == api.Pin_KIND_KEPT_CANARIES }

func (svc *Service) keptCanaries() *roaring.Bitmap {
	hosts := roaring.New()
	for _, pin := range svc.pinsWhere(isOfKeptCanaries) {
		hosts.Or(Hosts(pin.Hosts))
	}
	return hosts
}

// TryingCanaries returns the canaries that are free to try commits.
func (s *State) TryingCanaries(svc *Service) *roaring.Bitmap {
	hosts := s.Canaries(svc)
	for _, pin := range svc.Pins {
		if pin.Hosts != nil {
			hosts.AndNot(Hosts(pin.Hosts))
		}
	}
	return hosts
}

func (svc *Service) keeperFor(ms int64) *api.Pin {
	return at(svc.Pins, slices.IndexFunc(svc.Pins, func(pin *api.Pin) bool { return isOfKeptCanaries(pin) && pin.Order.ForMs == ms }))
}

// canariesToKeep returns the hosts for each time. A host stays with its time. Enough are left to try commits, so some times may get none.
func (s *State) canariesToKeep(svc *Service) map[int64][]byte {
	const leastTrying = 2 // One for each side of a trial.
	rule, layout := svc.Spec.Policy.GetCanary(), map[int64][]byte{}
	if len(rule.GetKeepMs()) == 0 || svc.Stable() == nil {
		return nil
	}
	canaries := roaring.AndNot(s.Canaries(svc), Hosts(svc.Running().GetCountedHosts()))
	reserved := s.someOfEachProcessor(svc, canaries, leastTrying)
	canaries.AndNot(reserved)
	free := roaring.And(canaries, s.TryingCanaries(svc))
	room := int(roaring.Or(free, roaring.And(canaries, svc.keptCanaries())).GetCardinality()) - max(0, leastTrying-int(reserved.GetCardinality()))
	for i, ms := range rule.KeepMs {
		timesLeft := len(rule.KeepMs) - i
		n := min(int(rule.KeepHosts), (room+timesLeft-1)/timesLeft)
		hosts := FirstHosts(roaring.And(canaries, Hosts(svc.keeperFor(ms).GetHosts())), n)
		hosts.Or(FirstHosts(free, n-int(hosts.GetCardinality())))
		free.AndNot(hosts)
		if room -= int(hosts.GetCardinality()); !hosts.IsEmpty() {
			layout[ms] = fleet.EncodeHosts(hosts)
		}
	}
	return layout
}

// mustMoveOn reports whether kept canaries are to get the stable release now. They serve clients too, so they do not sit out their time
// with an old secret, without a hotfix, or with a commit that has been reverted.
func (svc *Service) mustMoveOn(pin *api.Pin, now time.Duration) bool {
	stable := svc.Stable()
	switch {
	case pin.Release.Id == stable.Id:
		return false
	case now >= fleet.Millis(pin.Opened.FleetMs+pin.Order.ForMs):
		return true
	}
	hotfixed := slices.ContainsFunc(svc.wholePins(), func(whole *api.Pin) bool { return whole.Build == stable.Build && whole.Build != pin.Build })
	oldSecret := slices.ContainsFunc(fleet.SecretRefs(pin.Release.Run), func(ref *api.SecretRef) bool {
		return versionIn(stable.Run, ref.Name).GetId() != ref.Id
	})
	return hotfixed || oldSecret || slices.Equal(svc.withRevertedCommits([]*api.Release{pin.Release, stable}), []uint64{pin.Sequence})
}

// KeptCanariesAreDue reports whether renewKeptCanaries would change anything at a fleet time.
func (s *State) KeptCanariesAreDue(svc *Service, now time.Duration) bool {
	layout, pins := s.canariesToKeep(svc), svc.pinsWhere(isOfKeptCanaries)
	return len(layout) != len(pins) || slices.ContainsFunc(pins, func(pin *api.Pin) bool {
		return !bytes.Equal(pin.Hosts, layout[pin.Order.ForMs]) || svc.mustMoveOn(pin, now)
	})
}

func (s *State) renewKeptCanaries(svc *Service) {
	layout := s.canariesToKeep(svc)
	svc.Pins = slices.DeleteFunc(svc.Pins, func(pin *api.Pin) bool { return isOfKeptCanaries(pin) && layout[pin.Order.ForMs] == nil })
	for _, ms := range svc.Spec.Policy.GetCanary().GetKeepMs() {
		hosts, pin := layout[ms], svc.keeperFor(ms)
		if hosts == nil {
			continue
		}
		if pin == nil {
			pin = s.newPin(api.Pin_KIND_KEPT_CANARIES, byKeepRule, &api.PinRequest{Service: svc.Name(), ForMs: ms})
			svc.Pins = append(svc.Pins, pin)
		}
		if !bytes.Equal(pin.Hosts, hosts) {
			s.record(byKeepRule+" of "+svc.Name(), "has %s keep each build for %v", firstNames(s.HostNames(Hosts(hosts))), fleet.Millis(ms))
		}
		if pin.Hosts, pin.SwitchedHosts = hosts, hosts; pin.Release == nil || svc.mustMoveOn(pin, s.now()) {
			s.keepStable(svc, pin)
		}
	}
}

// keepStable begins the time of some kept canaries again.
func (s *State) keepStable(svc *Service, pin *api.Pin) {
	if pin.Release = svc.Stable(); pin.Release == nil {
		svc.Pins = slices.DeleteFunc(svc.Pins, func(other *api.Pin) bool { return other == pin })
		return
	}
	takeBuildOf(pin, pin.Release)
	pin.Opened, pin.Settled, pin.Stepped = s.data.Now, s.data.Now, s.data.Now
}
