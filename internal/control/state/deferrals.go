package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the turns that outlast a rollout, or have nothing to do with one: those of deferred hosts, and those of drains.

// Deferred returns the hosts that need a turn before they stop a healthy program.
func (svc *Service) Deferred() *roaring.Bitmap { return Hosts(svc.DeferredHosts) }

func (svc *Service) deferral() *api.Deferral {
	if svc.DeferredHosts == nil {
		return nil
	}
	d := &api.Deferral{Hosts: svc.DeferredHosts}
	for _, r := range svc.Good() { // A host that has been away may not know that its release has succeeded.
		d.Releases = append(d.Releases, r.Id)
	}
	if tried := svc.DeferredTrial; tried != nil && svc.Barred(tried.Build) == nil {
		d.Releases = append(d.Releases, tried.Id)
	}
	return d
}

// deferMissing keeps the hosts that a success has done without from all switching at once, now or when they return.
func (s *State) deferMissing(svc *Service, r *api.Rollout, proven *roaring.Bitmap) {
	if fleet.KeepsReplicas(r.Policy) {
		missing := roaring.AndNot(s.HostsIn(svc, int(r.StageIndex)), roaring.FastOr(proven, s.SetAside(svc), s.outOfCountAsCanaries(svc)))
		svc.DeferredHosts = encodeIfAny(roaring.Or(svc.Deferred(), missing))
	}
}

// deferBorrowed has a host that stood in for canaries take a turn to go back. After an incident it may be the first of its shard to be up.
func (svc *Service) deferBorrowed(round *api.CanaryRound, runs []*api.CanaryRun) {
	borrowed := at(svc.CanaryGroups, slices.IndexFunc(svc.CanaryGroups, (*api.CanaryGroup).GetBorrowed))
	if borrowed == nil || !fleet.KeepsReplicas(svc.Spec.Policy) {
		return
	}
	for _, side := range round.Sides {
		if side.Run.Opened == nil || !Hosts(side.Hosts).Intersects(Hosts(borrowed.Hosts)) {
			continue
		}
		svc.DeferredHosts = encodeIfAny(roaring.Or(svc.Deferred(), Hosts(borrowed.Hosts)))
		failed := func(run *api.CanaryRun) bool {
			return run.Id == side.Run.Id && run.Result == api.CanaryRun_RESULT_FAILED
		}
		if !slices.ContainsFunc(runs, failed) {
			svc.DeferredTrial = &api.Release{Id: side.Release.Id, Build: side.Release.Build}
		}
	}
}

func (svc *Service) drainAssignments() []*api.Assignment {
	if svc.DrainedHosts == nil {
		return nil
	}
	return []*api.Assignment{{Hosts: svc.DrainedHosts, Group: fleet.DrainedGroup}}
}

// ToDrain returns the members that are under an order to drain, whether or not they have had their turn. Agents are never drained.
// The caller must not change the set.
func (s *State) ToDrain(svc *Service) *roaring.Bitmap {
	if svc.Name() == fleet.AgentService || s.OrderedToDrain().IsEmpty() {
		return noHosts
	}
	return roaring.And(s.OrderedToDrain(), s.Members(svc))
}

func (s *State) changeTurns(svc *Service, change *api.ChangeTurns) error {
	for _, encoded := range [][]byte{change.GetDefer(), change.GetResume(), change.GetDrain(), change.GetUndrain()} {
		if _, err := fleet.DecodeHosts(encoded); err != nil {
			return reject(Invalid, "%v", err)
		}
	}
	deferred := Hosts(change.GetDefer())
	svc.DeferredHosts = encodeIfAny(roaring.Or(roaring.AndNot(svc.Deferred(), Hosts(change.GetResume())), deferred))
	if t := svc.Turns; TakingTurnsBack(t) {
		t.Waiting = encodeIfAny(roaring.Or(Hosts(t.Waiting), roaring.And(Hosts(t.Admitted), deferred)))
		t.Admitted = encodeIfAny(roaring.AndNot(Hosts(t.Admitted), deferred))
	}

	// An operator may have ended a drain since the leader chose the host.
	drain, undrain := roaring.And(Hosts(change.GetDrain()), s.ToDrain(svc)), Hosts(change.GetUndrain())
	if drain.IsEmpty() && undrain.IsEmpty() {
		return nil
	}
	if !drain.IsEmpty() {
		s.recordRoutine(byTrain, "drained %s on %s", svc.Name(), firstNames(s.HostNames(drain)))
	}
	if needed := roaring.And(undrain, s.ToDrain(svc)); !needed.IsEmpty() {
		s.recordRoutine(byTrain, "put off the drain of %s on %s, to keep enough healthy replicas", svc.Name(), firstNames(s.HostNames(needed)))
	}
	svc.DrainedHosts = encodeIfAny(roaring.AndNot(roaring.Or(Hosts(svc.DrainedHosts), drain), undrain))
	s.recountSetAside(svc)
	return nil
}

func (s forMembers) HostsUndrained(hosts *roaring.Bitmap) {
	for _, svc := range s.Services() {
		if drained := Hosts(svc.DrainedHosts); drained.Intersects(hosts) {
			svc.DrainedHosts = encodeIfAny(roaring.AndNot(drained, hosts))
			s.recountSetAside(svc)
			s.refresh(svc)
		}
	}
}
