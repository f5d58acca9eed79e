package state

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A pin of some hosts has an assignment and a permit group of its own. The leader switches its hosts in waves. Until then a host
// follows the train, and counts.

// HostsOnPin returns the hosts that a pin's assignments include.
func HostsOnPin(pin *api.Pin) *roaring.Bitmap {
	return roaring.Or(Hosts(pin.SwitchedHosts), Hosts(pin.FormerHosts))
}

// Pinned returns the hosts that an operator's pin keeps on a release of its own.
func (s *State) Pinned(svc *Service) *roaring.Bitmap {
	hosts := roaring.New()
	for _, pin := range svc.Pins {
		if pin.Hosts != nil && pin.Kind != api.Pin_KIND_KEPT_CANARIES {
			hosts.Or(HostsOnPin(pin))
		}
	}
	return hosts
}

// PinOf returns the pin whose assignments include a host, or nil.
func (svc *Service) PinOf(host uint32) *api.Pin {
	return at(svc.Pins, slices.IndexFunc(svc.Pins, func(pin *api.Pin) bool { return pin.Hosts != nil && HostsOnPin(pin).Contains(host) }))
}

// MayBePinned returns the members that a pin's order selects, but for canaries and hosts that have no release to fall back on.
// With a count, it leaves out those of other pins too. Otherwise it refuses them.
func (s *State) MayBePinned(svc *Service, pin *api.Pin) (*roaring.Bitmap, error) {
	hosts, order := roaring.New(), pin.Order
	canaries := s.outOfCountAsCanaries(svc)
	canaries.Or(roaring.And(svc.canaries, s.Drained(svc)))
	for number := range roaring.Values(roaring.AndNot(s.Members(svc), canaries)) {
		if fleet.Selects(order.Hosts, s.Host(number)) {
			hosts.Add(number)
		}
	}
	for stage := 1; stage <= svc.lastStage(); stage++ {
		if svc.StableIn(stage) == nil {
			hosts.AndNot(s.HostsIn(svc, stage))
		}
	}
	for _, other := range svc.Pins {
		shared := roaring.And(hosts, Hosts(other.Hosts))
		if !shared.IsEmpty() && order.Count == 0 {
			return nil, reject(Conflict, "pin %[1]s still has %[2]s: run `fleetwave unpin %[3]s %[1]s` first", other.Id, firstNames(s.HostNames(shared)), svc.Name())
		}
		hosts.AndNot(shared)
	}
	if order.Count > 0 || pin.Kind == api.Pin_KIND_HOLD {
		hosts.AndNot(s.Drained(svc))
	}
	if n := hosts.GetCardinality(); n < uint64(max(1, order.Count)) {
		return nil, reject(Conflict, "%[1]s has %[2]d such hosts, not counting canaries and those that are pinned, drained, or in a stage that has had no release: see `fleetwave hosts -s %[1]s`", svc.Name(), n)
	}
	return hosts, nil
}

// CheckMergeCanShip refuses a pin that would wait for its merge, and leave a stage with no host to which that could ship.
func (s *State) CheckMergeCanShip(svc *Service, pin *api.Pin, hosts *roaring.Bitmap) error {
	for stage, spec := range svc.Spec.Stages {
		counted := s.CountedIn(svc, stage)
		if takesAll := !counted.IsEmpty() && roaring.AndNot(counted, hosts).IsEmpty(); takesAll && pin.Order.UntilMerged {
			return reject(Conflict, "no commit ships while all of stage %s is pinned, so this pin would never see its merge: leave it a host", spec.Name)
		}
	}
	return nil
}

// admitHostPin checks a new pin. A hold opens at once, so that no wave can come between the order and its effect.
func (s *State) admitHostPin(svc *Service, pin *api.Pin, offGoal *roaring.Bitmap) error {
	hosts, err := s.MayBePinned(svc, pin)
	switch {
	case err != nil:
		return err
	case svc.Stable() == nil:
		return reject(Conflict, "%s has no stable release for pinned hosts to fall back on: ship one first", svc.Name())
	case !svc.hasRoomForPins(svc.Spec, 1):
		return reject(Conflict, "the run section of %s is too large for its goal to have another pin: end one", svc.Name())
	case pin.Order.UntilMerged && 2*cmp.Or(uint64(pin.Order.Count), hosts.GetCardinality()) > s.Members(svc).GetCardinality():
		return reject(Conflict, "no commit ships while over half of the hosts are pinned, so this pin would never see its merge: pin fewer, or the whole service")
	case pin.Order.Count > 0:
		return nil
	case pin.Kind != api.Pin_KIND_HOLD:
		return s.CheckMergeCanShip(svc, pin, hosts)
	}
	for _, share := range fleet.Partition(svc.deriveGoal()) {
		switch followers := share.Followers(hosts); {
		case followers.IsEmpty():
			continue
		case fleet.IsCanaryGroup(share.Group):
			return reject(Conflict, "%s tries builds in place of canaries until the incident ends: hold another host", firstNames(s.HostNames(followers)))
		case len(share.Leaving) > 0: // A hold would give them all their turns at once.
			return reject(Conflict, "some of those hosts (%s) have yet to leave a release that was rolled back: wait for their turns", firstNames(s.HostNames(followers)))
		case followers.Intersects(offGoal):
			return reject(Conflict, "a hold would restart the hosts that have yet to switch to the release that they are assigned (%s): wait for that, or name a release",
				firstNames(s.HostNames(roaring.And(followers, offGoal))))
		case share.Release == nil || (pin.Release != nil && pin.Release.Id != share.Release.Id):
			return reject(Conflict, "those hosts are not all assigned one release: hold them apart, or name a release")
		}
		pin.Release = share.Release
	}
	takeBuildOf(pin, pin.Release)
	pin.Hosts, pin.SwitchedHosts = fleet.EncodeHosts(hosts), fleet.EncodeHosts(hosts)
	pin.Opened, pin.Settled, pin.Stepped = s.data.Now, s.data.Now, s.data.Now
	return nil
}

// hasRoomForPins reports whether a goal under this service file could have so many more pins of some hosts.
func (svc *Service) hasRoomForPins(spec *api.Service, more int) bool {
	pins := more + len(svc.pinsWhere(func(pin *api.Pin) bool {
		return !PinIsOver(pin) && !fleet.IsWholePin(pin) && pin.Kind != api.Pin_KIND_KEPT_CANARIES
	}))
	return pins == 0 || fleet.HasRoomForPins(spec, len(svc.CanaryGroups), pins, append(svc.liveSettings(), spec.Run))
}

// hostsByStage divides some hosts among the stages.
func (svc *Service) hostsByStage(hosts *roaring.Bitmap) (byStage []*roaring.Bitmap) {
	for _, stage := range svc.Stages[:svc.lastStage()] {
		byStage, hosts = append(byStage, roaring.And(hosts, Hosts(stage.Hosts))), roaring.AndNot(hosts, Hosts(stage.Hosts))
	}
	return append(byStage, hosts)
}

// stableFor returns the stable release of the last stage in which a pin has hosts. That is the oldest that any of them would return to.
func (svc *Service) stableFor(pin *api.Pin) *api.Release {
	stable := svc.Stable()
	for stage, hosts := range svc.hostsByStage(Hosts(pin.Hosts)) {
		if !hosts.IsEmpty() {
			stable = cmp.Or(svc.StableIn(stage), stable)
		}
	}
	return stable
}

// LacksSettings reports whether other hosts have got settings or secrets that a pin's are to get too. A hold restarts nothing.
func (s *State) LacksSettings(svc *Service, pin *api.Pin) bool {
	follows := pin.Kind == api.Pin_KIND_REF || pin.Kind == api.Pin_KIND_RELEASE
	return follows && pin.Release != nil && !proto.Equal(pin.Release.Run, svc.stableFor(pin).GetRun())
}

// beginPinWaves gives a pin a release with an id of its own, so that hosts count its failures apart from any rollout's.
func (s *State) beginPinWaves(svc *Service, pin *api.Pin, id string) {
	release, stable := svc.PinnedCode(pin), svc.stableFor(pin)
	release.Run, release.SettingsRevision = stable.Run, stable.SettingsRevision
	release.Id, release.Rollout = fleet.ReleaseID(release.Build+id, release.Run), id
	pin.Former, pin.FormerHosts = pin.Release, pin.SwitchedHosts
	pin.Release, pin.SwitchedHosts, pin.BakedCount, pin.Settled = release, nil, 0, nil
}

func (s *State) stepHostPin(svc *Service, pin *api.Pin, step *api.PinStep, deferToo []byte) error {
	hosts, err := fleet.DecodeHosts(slices.Concat(step.GetOpen(), step.GetSwitch(), step.GetLetLeave()))
	deferred, malformed := fleet.DecodeHosts(deferToo)
	if err = cmp.Or(err, malformed); err != nil {
		return reject(Invalid, "%v", err)
	}
	ended, inWaves := pin.Ending != nil, pin.Ending == nil && pin.Opened != nil && pin.Settled == nil
	switch {
	case ended && step.GetLetLeave() != nil:
		pin.SwitchedHosts = encodeIfAny(roaring.AndNot(Hosts(pin.SwitchedHosts), hosts))
		pin.FormerHosts = encodeIfAny(roaring.AndNot(Hosts(pin.FormerHosts), hosts))
	case ended && step.GetClose() != nil:
		closePin(pin)
	case inWaves && step.GetSwitch() != nil && !svc.FreezeHolds(pin):
		hosts.And(Hosts(pin.Hosts))
		svc.DeferredHosts = encodeIfAny(roaring.Or(svc.Deferred(), deferred))
		pin.SwitchedHosts = encodeIfAny(roaring.Or(Hosts(pin.SwitchedHosts), hosts))
		pin.FormerHosts = encodeIfAny(roaring.AndNot(Hosts(pin.FormerHosts), hosts))
	case inWaves && step.GetBaked() != nil:
		pin.BakedCount = uint32(Hosts(pin.SwitchedHosts).GetCardinality())
		if s.YetToSwitch(svc, pin).IsEmpty() {
			pin.Settled, pin.Former, pin.FormerHosts = s.data.Now, nil, nil
		}
	case ended || svc.Stable() == nil:
		return reject(Conflict, "pin %s has ended", pin.Id)
	case step.GetTakeSettings() != nil && pin.Settled != nil && s.LacksSettings(svc, pin):
		s.beginPinWaves(svc, pin, s.newRolloutID(pin.Id))
	case step.GetOpen() != nil && s.MayOpen(svc, pin):
		if err := s.openHostPin(svc, pin, hosts); err != nil {
			return err
		}
	default:
		return reject(Conflict, "pin %s cannot take that step now", pin.Id)
	}
	pin.Stepped = s.data.Now
	s.recountSetAside(svc)
	return nil
}

// YetToSwitch returns the members that an open pin's waves have not reached.
func (s *State) YetToSwitch(svc *Service, pin *api.Pin) *roaring.Bitmap {
	return roaring.AndNot(roaring.And(Hosts(pin.Hosts), s.Members(svc)), Hosts(pin.SwitchedHosts))
}

func (s *State) openHostPin(svc *Service, pin *api.Pin, hosts *roaring.Bitmap) error {
	allowed, err := s.MayBePinned(svc, pin)
	if err != nil || hosts.IsEmpty() || !roaring.AndNot(hosts, allowed).IsEmpty() {
		return reject(Conflict, "pin %s cannot have those hosts", pin.Id)
	}
	pin.Hosts, pin.Opened = fleet.EncodeHosts(hosts), s.data.Now
	s.beginPinWaves(svc, pin, pin.Id)
	s.record(pin.By, "began to take %s out of the count of %s, to run %s under pin %s", firstNames(s.HostNames(hosts)), svc.Name(), fleet.DescribePinned(pin), pin.Id)
	return nil
}

func closePin(pin *api.Pin) {
	pin.Hosts, pin.SwitchedHosts, pin.FormerHosts, pin.Release, pin.Former = nil, nil, nil, nil, nil
}

// sendHostsBack follows the end of a pin. Its hosts go back at once, or in their turns under max_unavailable. After a failure or a
// rollback none may start its release again, and the rollback deadline holds.
func (s *State) sendHostsBack(svc *Service, pin *api.Pin, cause api.PinEnding_Cause) {
	hosts := HostsOnPin(pin)
	recalled := cause == api.PinEnding_CAUSE_FAILED || cause == api.PinEnding_CAUSE_ROLLBACK
	if recalled && pin.Ending.LastCallFleetMs == 0 && !hosts.IsEmpty() {
		recall := s.newRecall(svc, pin.Release, fleet.EncodeHosts(hosts), nil)
		pin.Ending.LastCallFleetMs = recall.LastCallFleetMs
		if !slices.ContainsFunc(svc.Recalls, func(r *api.Recall) bool { return r.Rollout == recall.Rollout && r.Release == recall.Release }) {
			svc.Recalls = newest(append(svc.Recalls, recall), keptRecalls)
		}
	}
	if !fleet.BoundsSwitching(svc.Spec.Policy) || hosts.IsEmpty() {
		closePin(pin)
	}
	s.recountSetAside(svc)
}

// pinAssignments gives pinned hosts their releases. The last assignment of a group lists all of its hosts.
func (svc *Service) pinAssignments() (assignments []*api.Assignment) {
	for _, pin := range svc.Pins {
		if pin.Hosts == nil {
			continue
		}
		byStage := []*roaring.Bitmap{HostsOnPin(pin)}
		if pin.Kind != api.Pin_KIND_KEPT_CANARIES {
			byStage = svc.hostsByStage(byStage[0])
		}
		for stage, hosts := range byStage {
			if former := roaring.And(hosts, Hosts(pin.FormerHosts)); !former.IsEmpty() {
				assignments = append(assignments, svc.pinAssignment(pin, stage, former, pin.Former))
			}
			if !hosts.IsEmpty() {
				assignments = append(assignments, svc.pinAssignment(pin, stage, hosts, pin.Release))
			}
		}
	}
	return assignments
}

func (svc *Service) pinAssignment(pin *api.Pin, stage int, hosts *roaring.Bitmap, release *api.Release) *api.Assignment {
	a, stable := svc.stageAssignment(stage, fleet.EncodeHosts(hosts)), svc.StableIn(stage)
	if lastCall := pin.Ending.GetLastCallFleetMs(); lastCall != 0 {
		if stable != nil && release.Id != stable.Id {
			a.Leaving, a.LeaveWithinMs = []string{release.Id}, min(lastCall-pin.Ending.At.FleetMs, svc.Spec.Policy.RollbackDeadlineMs)
		}
		return a
	}
	if a.Group = fleet.PinPrefix + pin.Id + fleet.Suffix("-", a.Group); release.Id == stable.GetId() {
		return a
	}
	a.Release, a.Fallback, a.OlderGood = release, stable, nil
	rolling := svc.Running().GetRelease()
	if release.Build != stable.GetBuild() && release.Build != rolling.GetBuild() {
		a.Stage = []*api.Stage{fleet.WithPriority(svc.canaryPrefetch(release.Build, nil), api.Stage_PRIORITY_UNSPECIFIED)}
	}
	if pin.Settled == nil {
		a.Follows = cmp.Or(pin.Former, rolling).GetId()
	}
	return a
}
