package members

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ForgottenHost returns the record for the holder of a certificate, if that is a host which enrolled, or enrolled again, in entries that
// have been lost, and nothing has taken its place. Otherwise it returns nil.
func (reg *Registry) ForgottenHost(who *api.Node) *api.Node {
	known := who.GetRole() == api.Role_ROLE_HOST && who.Generation <= reg.MemberList().Keys.GetGeneration()
	if !known || reg.Revoked(who.PublicKey) || reg.revoked.serials.Contains(fleet.KeySerial(who)) || checkNode(who) != nil {
		return nil
	}
	old := reg.byName[who.Name]
	isNew := old == nil && who.Number > 0 && who.Number <= reg.Data().SpentHostNumbers && reg.Host(who.Number) == nil
	hasNewKey := reg.mayHaveALostKey(old) && old.Number == who.Number && old.KeySerial < who.KeySerial
	serial := who.KeySerial
	if reg.mayBeForged(who) { // Its key will be revoked, which must hit nobody else.
		isNew, hasNewKey, serial = isNew && reg.serialsOf[string(who.PublicKey)] == nil, false, 0
	}
	if !isNew && !hasNewKey {
		return nil
	}
	return &api.Node{
		Name: who.Name, Role: who.Role, Region: who.Region, Rack: who.Rack, Address: who.Address, Bind: who.Bind, Number: who.Number,
		Labels: who.Labels, LabelsVersion: who.LabelsVersion, PublicKey: who.PublicKey, KeySerial: serial,
		ExcludedBecause: old.GetExcludedBecause(), ExclusionEnds: old.GetExclusionEnds(), ExcludedBy: old.GetExcludedBy(), Exclusions: old.GetExclusions(),
		Drain:   old.GetDrain(),
		Retired: old.GetRetired() && !reg.predatesLossOf(old, who),
	}
}

// mayBeForged reports whether a certificate is under the fleet's former keys, whose thief can make any.
func (reg *Registry) mayBeForged(who *api.Node) bool {
	return who.Generation < reg.MemberList().Keys.GetGeneration()
}

// ForgottenNumbers returns those that ForgottenHost would accept for a new name.
func (reg *Registry) ForgottenNumbers() *roaring.Bitmap {
	spent := roaring.New()
	spent.AddRange(1, uint64(reg.Data().SpentHostNumbers)+1)
	return reg.OffRecord(spent)
}

// predatesLossOf reports whether a record is from before the restore that forgot a key, and so older than that key.
func (reg *Registry) predatesLossOf(record, key *api.Node) bool {
	return slices.ContainsFunc(reg.MemberList().ForgottenSerials, func(lost *api.SerialRange) bool {
		return lost.First <= key.KeySerial && key.KeySerial <= lost.Last && fleet.MaxHostNumber+record.Version < lost.Last
	})
}

// mayHaveALostKey reports whether a host's key on record may have been revoked by an enrolment that a restore has lost.
func (reg *Registry) mayHaveALostKey(n *api.Node) bool {
	return n.GetRole() == api.Role_ROLE_HOST && reg.Revoked(n.PublicKey) && len(reg.MemberList().ForgottenSerials) > 0
}

func (reg Editor) recoverHost(who *api.Node) {
	n := reg.ForgottenHost(who)
	if n == nil {
		return
	}
	if reg.putNode(n); n.Retired {
		reg.revoke(n)
		return
	}
	reg.AdoptDrains(roaring.And(roaring.BitmapOf(n.Number), reg.services.KeptDrained()), roaring.New())
	if reg.mayBeForged(who) { // It counts, so that it is missed until it has enrolled again.
		reg.revoke(n)
		reg.RecordRoutine(n.Name, "is on record again after a restore, but must enrol again, since only the former keys have signed its certificate")
		return
	}
	reg.RecordRoutine(n.Name, "is on record again as a host in %s, after a restore had forgotten it", n.Region)
}
