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

// recoverMemberList adopts a member list, if it is newer than the state's.
func (reg Editor) recoverMemberList(newer *api.MemberList) {
	old := reg.MemberList()
	if !fleet.Outranks(newer, old) || reg.ForeignList(newer) {
		return
	}
	reg.Data().Serial = max(reg.Serial(), newer.Version)
	for _, n := range old.Servers {
		if !slices.ContainsFunc(newer.Servers, func(m *api.Node) bool { return m.Name == n.Name }) {
			n = proto.CloneOf(n)
			n.Retired = true
			reg.putNode(n)
		}
	}
	for _, n := range newer.Servers {
		if !reg.Revoked(n.PublicKey) {
			reg.putNode(proto.CloneOf(n))
		}
	}
	reg.ReissueMemberList(func(r *api.MemberList) { r.Limits, r.Keys, r.RecoveryKey = newer.Limits, newer.Keys, newer.RecoveryKey })
	reg.MergeMemberList(newer)
}

// MergeMemberList adds what can only grow. That is safe with any list that the fleet has issued, however old.
func (reg Editor) MergeMemberList(other *api.MemberList) {
	own := reg.MemberList()
	reg.adoptRevocations(other)
	for _, n := range other.Servers {
		if reg.lacksServer(n) {
			reg.putNode(proto.CloneOf(n))
		}
	}
	if other.TokenRevocations > own.TokenRevocations {
		reg.Data().Tokens = nil
	}
	if other.SignOuts > own.SignOuts {
		// The lost entries may have taken a role away, and the restored grants would give it back.
		reg.Data().Access = nil
	}
	if other.HostNumberLimit > own.HostNumberLimit {
		reg.Data().SpentHostNumbers = other.HostNumberLimit
	}
	reg.ReissueMemberList(func(r *api.MemberList) {
		r.StoreRetirements = max(r.StoreRetirements, other.StoreRetirements)
		r.RestoredTerm = max(r.RestoredTerm, other.RestoredTerm)
		r.SignOuts = max(r.SignOuts, other.SignOuts)
		if fleet.IsNewer(other.LeastSeries, r.LeastSeries) {
			r.LeastSeries = other.LeastSeries
		}
		r.TokenRevocations = max(r.TokenRevocations, other.TokenRevocations)
		r.HostNumberLimit = max(r.HostNumberLimit, other.HostNumberLimit)
	})
}

// lacksServer reports whether a server has enrolled, or enrolled again, in entries that have been lost.
func (reg *Registry) lacksServer(n *api.Node) bool {
	known := reg.byName[n.Name]
	return (known == nil || !known.Retired && known.KeySerial < n.KeySerial) && !reg.Revoked(n.PublicKey)
}

// Lacks reports whether merging a member list would change anything. A list that earlier keys have signed counts for nothing,
// because their thief could have made it.
func (reg *Registry) Lacks(other *api.MemberList) bool {
	own := reg.MemberList()
	return other.Keys.GetGeneration() == own.Keys.GetGeneration() &&
		(other.TokenRevocations > own.TokenRevocations || other.SignOuts > own.SignOuts || other.HostNumberLimit > own.HostNumberLimit ||
			!reg.UpgradeIsFinished(other.LeastSeries) || slices.ContainsFunc(other.Servers, reg.lacksServer) ||
			slices.ContainsFunc(other.RevokedKeys, func(key []byte) bool { return !reg.Revoked(key) }) ||
			!roaring64.AndNot(revokedSerials(other), reg.revoked.serials).IsEmpty())
}

// Foreign reports whether a server, if the fleet has listed it, must belong to a log that ran before this one. That is so if this
// log has never lost a durable entry, and yet has no record of its key. A name tells nothing, since both logs may have given it out.
func (reg *Registry) Foreign(server *api.Node) bool {
	return reg.HasEveryDurableEntry() && !bytes.Equal(reg.byName[server.Name].GetPublicKey(), server.PublicKey) && !reg.Revoked(server.PublicKey)
}

// ForeignList reports whether a member list has a store that is Foreign.
func (reg *Registry) ForeignList(list *api.MemberList) bool {
	return slices.ContainsFunc(list.GetServers(), func(n *api.Node) bool { return n.Role == api.Role_ROLE_STORE && reg.Foreign(n) })
}

// HasEveryDurableEntry is true until an operator restores the log or overrules a wait. Only durable member lists are handed out,
// so the stores' word never explains why the log lacks a server.
func (reg *Registry) HasEveryDurableEntry() bool {
	return reg.Data().JumpedTo == 0 || reg.Data().JumpedOnlyByStores
}

// BeganAfter reports whether a server and its member list show that the fleet ran before this log did. The list's version does not
// tell, since the two logs have counted theirs apart.
func (reg *Registry) BeganAfter(server *api.Node, list *api.MemberList) bool {
	isIt := func(n *api.Node) bool { return bytes.Equal(n.PublicKey, server.PublicKey) }
	return reg.ForeignList(list) || reg.Foreign(server) && slices.ContainsFunc(list.GetServers(), isIt)
}

// NoteDepartures allows for the servers that have left since an earlier member list. It counts the stores that were retired or revoked.
// Marks from before then no longer vouch for a log.
func (reg Editor) NoteDepartures(earlier *api.MemberList) {
	if earlier == reg.MemberList() {
		return
	}
	for _, n := range earlier.GetServers() {
		if n.Role == api.Role_ROLE_RELAY && reg.byName[n.Name].GetRetired() {
			reg.services.RelayRetired() // It may have been the only one with a lost goal.
		}
		if n.Role == api.Role_ROLE_STORE && !fleet.ListRevokes(earlier, n) && (reg.byName[n.Name].GetRetired() || reg.Revoked(n.PublicKey)) {
			reg.ReissueMemberList(func(r *api.MemberList) { r.StoreRetirements++ })
		}
	}
}

// RecoverNodes follows a jump of the serial past lost entries. It adopts the newest member list that any node has kept, which may be nil, and
// passes the key serials and the host numbers that those entries may have given out.
func (reg Editor) RecoverNodes(kept *api.MemberList) {
	reg.recoverMemberList(kept)
	reg.skipLostKeySerials()
	reg.Data().SpentHostNumbers = max(reg.MemberList().HostNumberLimit, kept.GetHostNumberLimit())
	reg.ReissueMemberList(func(r *api.MemberList) { r.HostNumberLimit = reg.Data().SpentHostNumbers })
}
