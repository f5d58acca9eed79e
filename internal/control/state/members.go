package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
)

// This file has what a change of the fleet's members means for its services.

func (s *State) editMembers() members.Editor { return members.Edit(s.Registry, s.orders) }

// forMembers implements members.Services.
type forMembers struct{ *State }

func (s forMembers) MoreSecretsOn(host, other *api.Node) bool {
	for _, svc := range s.Services() {
		others := svc.secretsOn(other)
		for _, ref := range svc.secretsOn(host) {
			if !slices.ContainsFunc(others, refersTo(ref.Id)) {
				return true
			}
		}
	}
	return false
}

func (s forMembers) HostsUncounted(hosts *roaring.Bitmap) {
	for _, svc := range s.Services() {
		s.uncount(svc, hosts)
	}
}

func (s forMembers) HostsIncluded(hosts *roaring.Bitmap) {
	for _, svc := range s.Services() {
		s.countAgain(svc, hosts)
	}
}

// HostsReturned spares the rollouts that are in their last wave. Each host that joined one would hold it up for a whole bake, and a
// region's hosts come back over many minutes.
func (s forMembers) HostsReturned(hosts *roaring.Bitmap) {
	for _, svc := range s.Services() {
		if r := svc.Running(); r != nil && !InLastWave(r) {
			s.countAgain(svc, hosts)
		}
	}
}

func (s forMembers) HostRelabelled(number uint32) {
	for _, svc := range s.Services() {
		if svc.Running() != nil && !s.Countable(svc).Contains(number) {
			s.uncount(svc, roaring.BitmapOf(number))
		}
	}
}

func (s forMembers) StoreRevoked(name string) { s.forgetStore(name) }

// KeysRotated gives each goal a new epoch, which makes relays and hosts replace it with one that the new key has signed.
func (s forMembers) KeysRotated() {
	for _, svc := range s.Services() {
		svc.Goal = nil
		s.refresh(svc)
	}
}

// mergeLateMemberList takes a member list that turns up after a restored fleet has begun to work.
func (s *State) mergeLateMemberList(from string, other *api.MemberList) {
	s.editMembers().MergeMemberList(other)
	for _, svc := range s.Services() {
		for _, b := range svc.Builds {
			s.setStores(b, b.Stores, b.AbsentStores) // The list may have shut some out.
		}
		s.refresh(svc)
	}
	s.record(from, "brought back revocations or servers that a restore had lost")
}

// nodesNewTo returns the nodes that may have become members of a service, or have stopped being so, since its members were worked out.
func (s *State) nodesNewTo(svc *Service) []*api.Node {
	switch svc.membersVersion {
	case s.NewestNodeVersion():
		return nil
	case 0:
		return s.MayMatch(svc.Spec.Hosts)
	}
	return s.NodesSince(svc.membersVersion)
}
