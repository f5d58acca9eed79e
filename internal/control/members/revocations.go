package members

import (
	"bytes"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A revocation never ends: it must outlast the certificate, because a restored backup may have the key on record, and a key on
// record can renew. So that the member list stays small all the same, it revokes a key by its serial, which takes about one bit.

// revocations indexes the revoked keys.
type revocations struct {
	keys    map[string]bool
	serials *roaring64.Bitmap
}

func newRevocations(data *api.Snapshot) *revocations {
	r := &revocations{keys: map[string]bool{}, serials: revokedSerials(data.MemberList)}
	for _, key := range slices.Concat(data.MemberList.GetRevokedKeys(), data.KeyRecords.GetRevoked()) {
		r.keys[string(key)] = true
	}
	return r
}

func revokedSerials(list *api.MemberList) *roaring64.Bitmap {
	serials, _ := fleet.RevokedSerials(list) // Only encodeSerials writes them.
	return serials
}

func (r *revocations) encodeSerials() []byte {
	if r.serials.IsEmpty() {
		return nil
	}
	r.serials.RunOptimize()
	data, _ := r.serials.ToBytes() // Writing to memory does not fail.
	// Start afresh from the bytes, as a controller that restores a snapshot does, so that both go on to write the same.
	r.serials = revokedSerials(&api.MemberList{RevokedSerials: data})
	return data
}

// Revoked reports whether a key has been revoked.
func (m *Registry) Revoked(key []byte) bool { return m.revoked.keys[string(key)] }

func (m Editor) keyRecords() *api.KeyRecords {
	if m.data.KeyRecords == nil {
		m.data.KeyRecords = &api.KeyRecords{}
	}
	return m.data.KeyRecords
}

func (m Editor) nextKeySerial() uint64 {
	records := m.keyRecords()
	records.LastSerial = max(records.LastSerial, fleet.MaxHostNumber) + 1
	return records.LastSerial
}

// skipLostKeySerials passes the serials that lost entries may have given out. Each of those raised the state's serial too, and
// that has just jumped past them all. If certificates may have been issued with them, every node is told.
func (m Editor) skipLostKeySerials() {
	records := m.keyRecords()
	lost := &api.SerialRange{First: max(records.LastSerial, fleet.MaxHostNumber) + 1, Last: fleet.MaxHostNumber + m.data.Serial}
	records.LastSerial = max(records.LastSerial, lost.Last)
	if !m.HasEveryDurableEntry() {
		m.reissueMemberList(func(r *api.MemberList) { r.ForgottenSerials = append(r.ForgottenSerials, lost) })
	}
}

func (m Editor) revoke(n *api.Node) {
	if !m.Revoked(n.PublicKey) {
		m.revoked.keys[string(n.PublicKey)] = true
		m.reissueMemberList(func(r *api.MemberList) {
			if serials := m.serialsOf[string(n.PublicKey)]; slices.Contains(serials, 0) {
				r.RevokedKeys = append(r.RevokedKeys, n.PublicKey)
			} else {
				m.keyRecords().Revoked = append(m.keyRecords().Revoked, n.PublicKey)
				m.revoked.serials.AddMany(serials)
				r.RevokedSerials = m.revoked.encodeSerials()
			}
			r.Admins = slices.DeleteFunc(r.Admins, func(admin *api.Node) bool { return bytes.Equal(admin.PublicKey, n.PublicKey) })
		})
	}
	if n.Role == api.Role_ROLE_STORE {
		m.services.StoreRevoked(n.Name)
	}
}

// adoptRevocations adds the revocations of a member list that lost entries had issued.
func (m Editor) adoptRevocations(lost *api.MemberList) {
	m.revoked.serials.Or(revokedSerials(lost))
	m.reissueMemberList(func(r *api.MemberList) {
		r.RevokedSerials = m.revoked.encodeSerials()
		for _, key := range lost.RevokedKeys {
			if !m.Revoked(key) {
				m.revoked.keys[string(key)] = true
				r.RevokedKeys = append(r.RevokedKeys, key)
			}
		}
	})
	for _, n := range m.Nodes() {
		if m.revoked.serials.Contains(fleet.KeySerial(n)) && !m.Revoked(n.PublicKey) {
			m.revoked.keys[string(n.PublicKey)] = true
			m.keyRecords().Revoked = append(m.keyRecords().Revoked, n.PublicKey)
		}
	}
	m.ListAdmins()
}

// UnlistKeysWithSerials takes out of the member list the revoked keys that it also revokes by serial.
func (m Editor) UnlistKeysWithSerials() {
	bySerial := map[string]bool{}
	for _, key := range m.data.KeyRecords.GetRevoked() {
		bySerial[string(key)] = true
	}
	if len(bySerial) > 0 {
		m.data.KeyRecords = &api.KeyRecords{LastSerial: m.data.KeyRecords.LastSerial, Revoked: m.data.KeyRecords.Revoked}
		m.reissueMemberList(func(r *api.MemberList) {
			r.RevokedKeys = slices.DeleteFunc(r.RevokedKeys, func(key []byte) bool { return bySerial[string(key)] })
		})
	}
}
