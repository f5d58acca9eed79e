package state

import (
	"bytes"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes back what a member list knows of log entries that have been lost. Without it, a restore would forget the
// servers that joined after the backup, and make revoked keys and tokens valid again.

// recoverMemberList adopts a member list, if it is newer than the state's.
func (s *State) recoverMemberList(newer *api.MemberList) {
	old := s.data.MemberList
	if !fleet.Outranks(newer, old) || s.ForeignList(newer) {
		return
	}
	s.data.Serial = max(s.data.Serial, newer.Version)
	for _, n := range old.Servers {
		if !slices.ContainsFunc(newer.Servers, func(m *api.Node) bool { return m.Name == n.Name }) {
			n = proto.CloneOf(n)
			n.Retired = true
			s.putNode(n)
		}
	}
	for _, n := range newer.Servers {
		if !s.Revoked(n.PublicKey) {
			s.putNode(proto.CloneOf(n))
		}
	}
	s.reissueMemberList(func(r *api.MemberList) { r.Limits, r.Keys, r.RecoveryKey = newer.Limits, newer.Keys, newer.RecoveryKey })
	s.mergeMemberList(newer)
}

// mergeMemberList adds what can only grow. That is safe with any list that the fleet has issued, however old.
func (s *State) mergeMemberList(other *api.MemberList) {
	own := s.data.MemberList
	s.adoptRevocations(other)
	for _, n := range other.Servers {
		if s.lacksServer(n) {
			s.putNode(proto.CloneOf(n))
		}
	}
	if other.TokenRevocations > own.TokenRevocations {
		s.data.Tokens = nil
	}
	if other.SignOuts > own.SignOuts {
		// The lost entries may have taken a role away, and the restored grants would give it back.
		s.data.Access = nil
	}
	if other.HostNumberLimit > own.HostNumberLimit {
		s.data.SpentHostNumbers = other.HostNumberLimit
	}
	s.reissueMemberList(func(r *api.MemberList) {
		r.StoreRetirements = max(r.StoreRetirements, other.StoreRetirements)
		r.SignOuts = max(r.SignOuts, other.SignOuts)
		if fleet.IsNewer(other.LeastSeries, r.LeastSeries) {
			r.LeastSeries = other.LeastSeries
		}
		r.TokenRevocations = max(r.TokenRevocations, other.TokenRevocations)
		r.HostNumberLimit = max(r.HostNumberLimit, other.HostNumberLimit)
	})
}

// mergeLateMemberList is mergeMemberList for a list that turns up after the restored fleet has begun to work.
func (s *State) mergeLateMemberList(from string, other *api.MemberList) {
	s.mergeMemberList(other)
	for _, svc := range s.Services() {
		for _, b := range svc.Builds {
			s.setStores(b, b.Stores, b.AbsentStores) // The list may have shut some out.
		}
		s.refresh(svc)
	}
	s.record(from, "brought back revocations or servers that a restore had lost")
}

// lacksServer reports whether a server has enrolled, or enrolled again, in entries that have been lost.
func (s *State) lacksServer(n *api.Node) bool {
	known := s.byName[n.Name]
	return (known == nil || !known.Retired && known.KeySerial < n.KeySerial) && !s.Revoked(n.PublicKey)
}

// Lacks reports whether merging a member list would change anything. A list that earlier keys have signed counts for nothing,
// because their thief could have made it.
func (s *State) Lacks(other *api.MemberList) bool {
	own := s.data.MemberList
	return other.Keys.GetGeneration() == own.Keys.GetGeneration() &&
		(other.TokenRevocations > own.TokenRevocations || other.SignOuts > own.SignOuts || other.HostNumberLimit > own.HostNumberLimit ||
			!s.UpgradeIsFinished(other.LeastSeries) || slices.ContainsFunc(other.Servers, s.lacksServer) ||
			slices.ContainsFunc(other.RevokedKeys, func(key []byte) bool { return !s.Revoked(key) }) ||
			!roaring64.AndNot(revokedSerials(other), s.revoked.serials).IsEmpty())
}

// Foreign reports whether a server, if the fleet has listed it, must belong to a log that ran before this one. That is so if this
// log has never lost a durable entry, and yet has no record of its key. A name tells nothing, since both logs may have given it out.
func (s *State) Foreign(server *api.Node) bool {
	return s.hasEveryDurableEntry() && !bytes.Equal(s.byName[server.Name].GetPublicKey(), server.PublicKey) && !s.Revoked(server.PublicKey)
}

// ForeignList reports whether a member list has a store that is Foreign.
func (s *State) ForeignList(list *api.MemberList) bool {
	return slices.ContainsFunc(list.GetServers(), func(n *api.Node) bool { return n.Role == api.Role_ROLE_STORE && s.Foreign(n) })
}

// hasEveryDurableEntry is true until an operator restores the log or overrules a wait. Only durable member lists are handed out,
// so the stores' word never explains why the log lacks a server.
func (s *State) hasEveryDurableEntry() bool { return s.data.JumpedTo == 0 || s.data.JumpedOnlyByStores }

// BeganAfter reports whether a server and its member list show that the fleet ran before this log did. The list's version does not
// tell, since the two logs have counted theirs apart.
func (s *State) BeganAfter(server *api.Node, list *api.MemberList) bool {
	isIt := func(n *api.Node) bool { return bytes.Equal(n.PublicKey, server.PublicKey) }
	return s.ForeignList(list) || s.Foreign(server) && slices.ContainsFunc(list.GetServers(), isIt)
}

// noteDepartures allows for the servers that have left since an earlier member list. It counts the stores that were retired or revoked.
// Marks from before then no longer vouch for a log.
func (s *State) noteDepartures(earlier *api.MemberList) {
	if earlier == s.data.MemberList {
		return
	}
	for _, n := range earlier.GetServers() {
		if n.Role == api.Role_ROLE_RELAY && s.byName[n.Name].GetRetired() {
			s.awaitOperator() // It may have been the only one with a lost goal.
		}
		if n.Role == api.Role_ROLE_STORE && !fleet.ListRevokes(earlier, n) && (s.byName[n.Name].GetRetired() || s.Revoked(n.PublicKey)) {
			s.reissueMemberList(func(r *api.MemberList) { r.StoreRetirements++ })
		}
	}
}
