package members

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

// RecoverFromLoss follows a jump of the serial. The list, which may be nil, is the newest that the other servers have.
func (m Editor) RecoverFromLoss(list *api.MemberList) {
	m.recoverMemberList(list)
	m.skipLostKeySerials()
	m.data.SpentHostNumbers = max(m.data.MemberList.HostNumberLimit, list.GetHostNumberLimit())
	m.reissueMemberList(func(r *api.MemberList) { r.HostNumberLimit = m.data.SpentHostNumbers })
}

// recoverMemberList adopts a member list, if it is newer than the state's.
func (m Editor) recoverMemberList(newer *api.MemberList) {
	old := m.data.MemberList
	if !fleet.Outranks(newer, old) || m.ForeignList(newer) {
		return
	}
	m.data.Serial = max(m.data.Serial, newer.Version)
	for _, n := range old.Servers {
		if !slices.ContainsFunc(newer.Servers, func(listed *api.Node) bool { return listed.Name == n.Name }) {
			n = proto.CloneOf(n)
			n.Retired = true
			m.putNode(n)
		}
	}
	for _, n := range newer.Servers {
		if !m.Revoked(n.PublicKey) {
			m.putNode(proto.CloneOf(n))
		}
	}
	m.reissueMemberList(func(r *api.MemberList) { r.Limits, r.Keys = newer.Limits, newer.Keys })
	m.MergeMemberList(newer)
}

// MergeMemberList adds what can only grow. That is safe with any list that the fleet has issued, however old.
func (m Editor) MergeMemberList(other *api.MemberList) {
	own := m.data.MemberList
	m.adoptRevocations(other)
	for _, n := range other.Servers {
		if m.lacksServer(n) {
			m.putNode(proto.CloneOf(n))
		}
	}
	if other.TokenRevocations > own.TokenRevocations {
		m.data.Tokens = nil
	}
	if other.SignOuts > own.SignOuts {
		// The lost entries may have taken a role away, and the restored grants would give it back.
		m.data.Access = nil
	}
	if other.HostNumberLimit > own.HostNumberLimit {
		m.data.SpentHostNumbers = other.HostNumberLimit
	}
	m.reissueMemberList(func(r *api.MemberList) {
		r.SignOuts = max(r.SignOuts, other.SignOuts)
		r.TokenRevocations = max(r.TokenRevocations, other.TokenRevocations)
		r.HostNumberLimit = max(r.HostNumberLimit, other.HostNumberLimit)
	})
}

func (m *Registry) lacksServer(n *api.Node) bool {
	return m.byName[n.Name] == nil && !m.Revoked(n.PublicKey)
}

// Lacks reports whether merging a member list would change anything. A list that earlier keys have signed counts for nothing,
// because their thief could have made it.
func (m *Registry) Lacks(other *api.MemberList) bool {
	own := m.data.MemberList
	return other.Keys.GetGeneration() == own.Keys.GetGeneration() &&
		(other.TokenRevocations > own.TokenRevocations || other.SignOuts > own.SignOuts || other.HostNumberLimit > own.HostNumberLimit ||
			slices.ContainsFunc(other.Servers, m.lacksServer) ||
			slices.ContainsFunc(other.RevokedKeys, func(key []byte) bool { return !m.Revoked(key) }) ||
			!roaring64.AndNot(revokedSerials(other), m.revoked.serials).IsEmpty())
}

// Foreign reports whether a server, if the fleet has listed it, must belong to a log that ran before this one. That is so if this
// log has never lost a durable entry, and yet has no record of its key. A name tells nothing, since both logs may have given it out.
func (m *Registry) Foreign(server *api.Node) bool {
	return m.HasEveryDurableEntry() && !bytes.Equal(m.byName[server.Name].GetPublicKey(), server.PublicKey) && !m.Revoked(server.PublicKey)
}

// ForeignList reports whether a member list has a store that is Foreign.
func (m *Registry) ForeignList(list *api.MemberList) bool {
	return slices.ContainsFunc(list.GetServers(), func(n *api.Node) bool { return n.Role == api.Role_ROLE_STORE && m.Foreign(n) })
}

// HasEveryDurableEntry is true until an operator restores the log or overrules a wait. Only durable member lists are handed out,
// so the stores' word never explains why the log lacks a server.
func (m *Registry) HasEveryDurableEntry() bool {
	return m.data.JumpedTo == 0 || m.data.JumpedOnlyByStores
}

// BeganAfter reports whether a server and its member list show that the fleet ran before this log did. The list's version does not
// tell, since the two logs have counted theirs apart.
func (m *Registry) BeganAfter(server *api.Node, list *api.MemberList) bool {
	isIt := func(n *api.Node) bool { return bytes.Equal(n.PublicKey, server.PublicKey) }
	return m.ForeignList(list) || m.Foreign(server) && slices.ContainsFunc(list.GetServers(), isIt)
}
