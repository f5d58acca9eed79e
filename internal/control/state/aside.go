package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

// A host is set aside while an order keeps it from following rollouts, because it is pinned or drained. It is then out of the count,
// and every ending names it. One that is both counts as drained.

// noHosts spares the services that set no host aside some allocations at every step.
var noHosts = roaring.New()

// Drained returns the members that have had their turn to drain. The caller must not change the set.
func (s *State) Drained(svc *Service) *roaring.Bitmap {
	if svc.DrainedHosts == nil {
		return noHosts
	}
	return roaring.And(Hosts(svc.DrainedHosts), s.Members(svc))
}

// SetAside returns the members that are pinned or drained. The caller must not change the set.
func (s *State) SetAside(svc *Service) *roaring.Bitmap {
	pinned := s.Pinned(svc)
	if pinned.IsEmpty() {
		return s.Drained(svc)
	}
	return roaring.Or(roaring.And(pinned, s.Members(svc)), s.Drained(svc))
}

// MostlySetAside reports whether over half of the members are. A success on the rest would say little, so the train waits.
func (s *State) MostlySetAside(svc *Service) bool {
	return s.areMostMembers(svc, s.SetAside(svc))
}

func (s *State) areMostMembers(svc *Service, hosts *roaring.Bitmap) bool {
	return 2*hosts.GetCardinality() > s.Members(svc).GetCardinality()
}

// noteSetAside records in a rollout which of some hosts that it does not count are pinned, and which drained.
func (s *State) noteSetAside(svc *Service, r *api.Rollout, hosts *roaring.Bitmap) {
	drained := roaring.And(hosts, s.Drained(svc))
	pinned := roaring.AndNot(roaring.And(hosts, s.Pinned(svc)), drained)
	r.DrainedHosts = encodeIfAny(roaring.AndNot(roaring.Or(Hosts(r.DrainedHosts), drained), pinned))
	r.PinnedHosts = encodeIfAny(roaring.AndNot(roaring.Or(Hosts(r.PinnedHosts), pinned), drained))
}

// recountSetAside must follow every change to the pinned or the drained hosts. Those that return stay out of a rollout that is in its
// last wave, since each would hold it up for a whole bake. But no success of the train's does without over half of the members.
func (s *State) recountSetAside(svc *Service) {
	r := svc.Running()
	if r == nil || svc.PermittedRun() != nil {
		return
	}
	countable, noted := CountableIn(r), roaring.Or(Hosts(r.PinnedHosts), Hosts(r.DrainedHosts))
	s.noteSetAside(svc, r, roaring.Or(countable, noted))
	lacksMost := StartedByTrain(r) && s.areMostMembers(svc, roaring.Or(noted, s.SetAside(svc)))
	if !InLastWave(r) || lacksMost {
		back := roaring.And(noted, s.countableIn(svc, int(r.StageIndex)))
		r.PinnedHosts = encodeIfAny(roaring.AndNot(Hosts(r.PinnedHosts), back))
		r.DrainedHosts = encodeIfAny(roaring.AndNot(Hosts(r.DrainedHosts), back))
		countable.Or(back)
	}
	svc.setCountable(roaring.AndNot(countable, s.SetAside(svc)))
}

// nameSetAside adds those hosts to an ending of either kind.
func (s *State) nameSetAside(r *api.Rollout, ending *api.Ending) {
	ending.Pinned = slices.Clip(s.HostNames(FirstHosts(Hosts(r.PinnedHosts), maxExcludedInEnding)))
	ending.Drained = slices.Clip(s.HostNames(FirstHosts(Hosts(r.DrainedHosts), maxExcludedInEnding)))
}
