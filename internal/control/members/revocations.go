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
func (reg *Registry) Revoked(key []byte) bool { return reg.revoked.keys[string(key)] }

func (reg Editor) keyRecords() *api.KeyRecords {
	if reg.Data().KeyRecords == nil {
		reg.Data().KeyRecords = &api.KeyRecords{}
	}
	return reg.Data().KeyRecords
}

func (reg Editor) nextKeySerial() uint64 {
	records := reg.keyRecords()
	records.LastSerial = max(records.LastSerial, fleet.MaxHostNumber) + 1
	return records.LastSerial
}

// skipLostKeySerials passes the serials that lost entries may have given out. Each of those raised the state's serial too, and
// that has just jumped past them all. If certificates may have been issued with them, every node is told.
func (reg Editor) skipLostKeySerials() {
	records := reg.keyRecords()
	lost := &api.SerialRange{First: max(records.LastSerial, fleet.MaxHostNumber) + 1, Last: fleet.MaxHostNumber + reg.Serial()}
	records.LastSerial = max(records.LastSerial, lost.Last)
	if !reg.HasEveryDurableEntry() {
		reg.ReissueMemberList(func(r *api.MemberList) { r.ForgottenSerials = append(r.ForgottenSerials, lost) })
	}
}

func (reg Editor) revoke(n *api.Node) {
	if !reg.Revoked(n.PublicKey) {
		reg.revoked.keys[string(n.PublicKey)] = true
		reg.ReissueMemberList(func(r *api.MemberList) {
			if serials := reg.serialsOf[string(n.PublicKey)]; slices.Contains(serials, 0) {
				r.RevokedKeys = append(r.RevokedKeys, n.PublicKey)
			} else {
				reg.keyRecords().Revoked = append(reg.keyRecords().Revoked, n.PublicKey)
				reg.revoked.serials.AddMany(serials)
				r.RevokedSerials = reg.revoked.encodeSerials()
			}
			r.Admins = slices.DeleteFunc(r.Admins, func(admin *api.Node) bool { return bytes.Equal(admin.PublicKey, n.PublicKey) })
		})
	}
	reg.endTokensOf(n, false)
	if n.Role == api.Role_ROLE_STORE {
		reg.services.ForgetStore(n.Name)
	}
}

// adoptRevocations adds the revocations of a member list that lost entries had issued.
func (reg Editor) adoptRevocations(lost *api.MemberList) {
	reg.revoked.serials.Or(revokedSerials(lost))
	reg.ReissueMemberList(func(r *api.MemberList) {
		r.RevokedSerials = reg.revoked.encodeSerials()
		for _, key := range lost.RevokedKeys {
			if !reg.Revoked(key) {
				reg.revoked.keys[string(key)] = true
				r.RevokedKeys = append(r.RevokedKeys, key)
			}
		}
	})
	for _, n := range reg.Nodes() {
		if reg.revoked.serials.Contains(fleet.KeySerial(n)) && !reg.Revoked(n.PublicKey) {
			reg.revoked.keys[string(n.PublicKey)] = true
			reg.keyRecords().Revoked = append(reg.keyRecords().Revoked, n.PublicKey)
		}
	}
	reg.ListAdmins()
}
