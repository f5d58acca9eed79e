package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the ways in which a host comes to count, or stops counting, after it has enrolled.

// CountableIn returns the hosts that a rollout counts, or would without the rules ignore_silent and ignore_slow.
func CountableIn(r *api.Rollout) *roaring.Bitmap {
	return roaring.FastOr(Hosts(r.GetCountedHosts()), Hosts(r.GetIgnoredHosts()), Hosts(r.GetSlowHosts()))
}

// setCountable divides the running rollout's countable hosts into the silent, the slow and the counted. The silent have the first
// claim on the limit that the two rules share.
func (svc *Service) setCountable(hosts *roaring.Bitmap) {
	r, silent := svc.Running(), svc.ignoredAmong(hosts)
	room := fleet.MayIgnore(svc.Spec.Policy, int(hosts.GetCardinality())) - int(silent.GetCardinality())
	counted := roaring.AndNot(hosts, silent)
	slow := FirstHosts(roaring.And(counted, Hosts(r.SlowHosts)), room)
	counted.AndNot(slow)
	r.CountedHosts, r.HostCount = fleet.EncodeHosts(counted), uint32(counted.GetCardinality())
	r.IgnoredHosts, r.SlowHosts = encodeIfAny(silent), encodeIfAny(slow)
}

// FirstHosts returns the n hosts with the lowest numbers, or all if there are fewer.
func FirstHosts(hosts *roaring.Bitmap, n int) *roaring.Bitmap {
	numbers := hosts.ToArray()
	return roaring.BitmapOf(numbers[:min(len(numbers), max(0, n))]...)
}

// uncount takes hosts out of the count of a service's running rollout, on an order.
func (s *State) uncount(svc *Service, hosts *roaring.Bitmap) {
	r := svc.Running()
	if countable := CountableIn(r); countable.Intersects(hosts) {
		r.ExcludedHosts = encodeIfAny(roaring.Or(Hosts(r.ExcludedHosts), roaring.And(countable, hosts)))
		svc.setCountable(roaring.AndNot(countable, hosts))
		s.refresh(svc)
	}
}

// countAgain is the reverse of uncount.
func (s *State) countAgain(svc *Service, hosts *roaring.Bitmap) {
	r := svc.Running()
	if excluded := Hosts(r.GetExcludedHosts()); excluded.Intersects(hosts) {
		aside := roaring.FastAnd(hosts, excluded, s.SetAside(svc))
		s.noteSetAside(svc, r, aside)
		excluded.AndNot(aside)
		hosts = roaring.FastAnd(hosts, excluded, s.countableIn(svc, int(r.StageIndex)))
		r.ExcludedHosts = encodeIfAny(roaring.AndNot(excluded, hosts))
		svc.setCountable(roaring.Or(CountableIn(r), hosts))
		s.refresh(svc)
	}
}

func encodeIfAny(hosts *roaring.Bitmap) []byte {
	if hosts.IsEmpty() {
		return nil
	}
	return fleet.EncodeHosts(hosts)
}

// uncountLeavers takes hosts that have left the fleet out of the running rollout's count.
func (s *State) uncountLeavers(svc *Service, encoded []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
	r := svc.Running()
	if err != nil {
		return reject(Invalid, "%v", err)
	} else if r == nil {
		return reject(Conflict, "no rollout of %s is running", svc.Name())
	}
	countable := CountableIn(r)
	hosts.And(countable)
	for number := range roaring.Values(hosts) {
		if !s.Host(number).Left {
			return reject(Conflict, "%s has not left the fleet", s.Host(number).Name)
		}
	}
	svc.setCountable(roaring.AndNot(countable, hosts))
	r.LeftHosts = encodeIfAny(roaring.Or(Hosts(r.LeftHosts), hosts))
	if !hosts.IsEmpty() {
		s.recordRoutine(byTrain, "stopped counting hosts that have left the fleet in rollout %s of %s: %s",
			r.Id, svc.Name(), strings.Join(s.HostNames(hosts), ", "))
	}
	return nil
}

// Countable returns the members that no operator has taken out of the count, and that are not canaries.
func (s *State) Countable(svc *Service) *roaring.Bitmap {
	countable := roaring.AndNot(s.Members(svc), roaring.Or(s.Excluded(), s.outOfCountAsCanaries(svc)))
	countable.AndNot(s.SetAside(svc))
	return countable
}

// Counted returns the hosts that a new rollout would count.
func (s *State) Counted(svc *Service) *roaring.Bitmap {
	countable := s.Countable(svc)
	countable.AndNot(svc.ignoredAmong(countable))
	return countable
}

// ignoredAmong returns those of a rollout's hosts that the rule ignore_silent takes out of its count. It applies the rule's
// limit again, because the service may have shrunk, or the rule changed, since the leader named them.
func (svc *Service) ignoredAmong(hosts *roaring.Bitmap) *roaring.Bitmap {
	if svc.IgnoredHosts == nil {
		return roaring.New()
	}
	return FirstHosts(roaring.And(hosts, Hosts(svc.IgnoredHosts)), fleet.MayIgnore(svc.Spec.Policy, int(hosts.GetCardinality())))
}

// ignoreHosts replaces the hosts that are out of the count for their silence, in the running rollout too.
func (s *State) ignoreHosts(svc *Service, encoded []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return reject(Invalid, "%v", err)
	}
	if !hosts.IsEmpty() && svc.Spec.Policy.IgnoreSilent == nil {
		return reject(Conflict, "%s has no rule for silent hosts", svc.Name())
	}
	by, before := "rollout.ignore_silent of "+svc.Name(), Hosts(svc.IgnoredHosts)
	if added := s.HostNames(roaring.AndNot(hosts, before)); len(added) > 0 {
		s.record(by, "stopped counting %s, silent for %v",
			strings.Join(added, ", "), fleet.Millis(svc.Spec.Policy.IgnoreSilent.AfterMs))
	}
	if removed := s.HostNames(roaring.AndNot(before, hosts)); len(removed) > 0 {
		s.record(by, "no longer ignores %s", strings.Join(removed, ", "))
	}
	svc.IgnoredHosts = encodeIfAny(hosts)
	if r := svc.Running(); r != nil {
		svc.setCountable(CountableIn(r))
	}
	return nil
}

// ignoreSlowHosts replaces the hosts that are out of the running rollout's count because they are far behind.
func (s *State) ignoreSlowHosts(svc *Service, encoded []byte) error {
	hosts, err := fleet.DecodeHosts(encoded)
	r := svc.Running()
	switch {
	case err != nil:
		return reject(Invalid, "%v", err)
	case r == nil:
		return reject(Conflict, "no rollout of %s is running", svc.Name())
	case !hosts.IsEmpty() && svc.Spec.Policy.IgnoreSlowAfterMs == 0:
		return reject(Conflict, "%s has no rule for slow hosts", svc.Name())
	}
	countable, before := CountableIn(r), Hosts(r.SlowHosts)
	r.SlowHosts = encoded
	svc.setCountable(countable)
	if added := s.HostNames(roaring.AndNot(Hosts(r.SlowHosts), before)); len(added) > 0 {
		s.recordRoutine("rollout.ignore_slow of "+svc.Name(), "stopped counting hosts that are %v behind in rollout %s: %s",
			fleet.Millis(svc.Spec.Policy.IgnoreSlowAfterMs), r.Id, strings.Join(added, ", "))
	}
	return nil
}

// DropHostSets removes from a rollout the sets that are needed only to run it.
func DropHostSets(r *api.Rollout) {
	r.CountedHosts, r.CanaryHosts, r.IgnoredHosts, r.SlowHosts = nil, nil, nil, nil
	r.ExcludedHosts, r.LeftHosts, r.FailedLateHosts = nil, nil, nil
	r.PinnedHosts, r.DrainedHosts = nil, nil
	r.FinishedWaveHosts, r.Retest = nil, nil
}

// maxExcludedInEnding keeps the history small while a region is excluded. The order is on record, and names them all.
const maxExcludedInEnding = 1000

// nameUncounted adds to a success the hosts that were out of its count, and its share with them counted.
func (s *State) nameUncounted(r *api.Rollout, ending *api.Ending) {
	share := func() float64 { return 100 * float64(ending.HealthyCount) / float64(ending.AllCount) }
	ending.Canaries = s.HostNames(Hosts(r.CanaryHosts))
	if ending.AllCount = r.HostCount + uint32(len(ending.Canaries)); len(ending.Canaries) > 0 {
		ending.Reason += fmt.Sprintf(" (%.1f%% of %d, with the %d canaries that are out of the count)", share(), ending.AllCount, len(ending.Canaries))
	}
	var groups []string
	name := func(hosts []byte, what string) []string {
		names := s.HostNames(Hosts(hosts))
		if ending.AllCount += uint32(len(names)); len(names) > 0 {
			groups = append(groups, fmt.Sprintf("%s (%s)", what, firstNames(names)))
		}
		return names
	}
	ending.Ignored = name(r.IgnoredHosts, "the silent hosts that are out of the count")
	ending.Slow = name(r.SlowHosts, "the slow hosts that are out of the count")
	excluded := name(r.ExcludedHosts, "the hosts that an order has taken out of the count")
	ending.Excluded = slices.Clone(excluded[:min(len(excluded), maxExcludedInEnding)])
	ending.Left = name(r.LeftHosts, "the hosts that have left the fleet")
	name(r.PinnedHosts, "the pinned hosts")
	name(r.DrainedHosts, "the drained hosts")
	if len(groups) > 0 {
		ending.Reason += fmt.Sprintf("; %.1f%% of all %d, with %s", share(), ending.AllCount, strings.Join(groups, ", and "))
	}
}

func firstNames(names []string) string {
	const maxNamed = 5
	text := strings.Join(names[:min(len(names), maxNamed)], ", ")
	if len(names) > maxNamed {
		text += fmt.Sprintf(" and %d more", len(names)-maxNamed)
	}
	return text
}

// Members returns the hosts that a service selects. The caller must not change the set.
func (s *State) Members(svc *Service) *roaring.Bitmap {
	for _, n := range s.nodesNewTo(svc) {
		if n.Role == api.Role_ROLE_HOST {
			member, canary := !n.Retired && fleet.Selects(svc.Spec.Hosts, n), svc.Spec.Policy.GetCanary()
			members.Mark(svc.members, n.Number, member)
			for stage, hosts := range svc.selected {
				members.Mark(hosts, n.Number, member && fleet.StageOf(svc.Spec.Stages, n) == stage)
			}
			members.Mark(svc.canaries, n.Number, member && canary != nil && fleet.Selects(canary.Hosts, n))
		}
	}
	svc.membersVersion = s.NewestNodeVersion()
	return svc.members
}
