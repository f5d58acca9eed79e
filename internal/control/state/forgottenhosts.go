package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ForgottenHost returns the record for the holder of a certificate, if that is a host which enrolled, or enrolled again, in entries that
// have been lost, and nothing has taken its place. Otherwise it returns nil.
func (s *State) ForgottenHost(who *api.Node) *api.Node {
	known := who.GetRole() == api.Role_ROLE_HOST && who.Generation <= s.data.MemberList.Keys.GetGeneration()
	if !known || s.Revoked(who.PublicKey) || s.revoked.serials.Contains(fleet.KeySerial(who)) || checkNode(who) != nil {
		return nil
	}
	old := s.byName[who.Name]
	isNew := old == nil && who.Number > 0 && who.Number <= s.data.SpentHostNumbers && s.Host(who.Number) == nil
	hasNewKey := s.mayHaveALostKey(old) && old.Number == who.Number && old.KeySerial < who.KeySerial
	serial := who.KeySerial
	if s.mayBeForged(who) { // Its key will be revoked, which must hit nobody else.
		isNew, hasNewKey, serial = isNew && s.serialsOf[string(who.PublicKey)] == nil, false, 0
	}
	if !isNew && !hasNewKey {
		return nil
	}
	return &api.Node{
		Name: who.Name, Role: who.Role, Region: who.Region, Rack: who.Rack, Address: who.Address, Number: who.Number,
		Labels: who.Labels, LabelsVersion: who.LabelsVersion, PublicKey: who.PublicKey, KeySerial: serial,
		ExcludedBecause: old.GetExcludedBecause(), Retired: old.GetRetired() && !s.predatesLossOf(old, who),
	}
}

// mayBeForged reports whether a certificate is under the fleet's former keys, whose thief can make any.
func (s *State) mayBeForged(who *api.Node) bool {
	return who.Generation < s.data.MemberList.Keys.GetGeneration()
}

// ForgottenNumbers returns those that ForgottenHost would accept for a new name.
func (s *State) ForgottenNumbers() *roaring.Bitmap {
	spent := roaring.New()
	spent.AddRange(1, uint64(s.data.SpentHostNumbers)+1)
	return s.offRecord(spent)
}

// predatesLossOf reports whether a record is from before the restore that forgot a key, and so older than that key.
func (s *State) predatesLossOf(record, key *api.Node) bool {
	return slices.ContainsFunc(s.data.MemberList.ForgottenSerials, func(lost *api.SerialRange) bool {
		return lost.First <= key.KeySerial && key.KeySerial <= lost.Last && fleet.MaxHostNumber+record.Version < lost.Last
	})
}

// mayHaveALostKey reports whether a host's key on record may have been revoked by an enrolment that a restore has lost.
func (s *State) mayHaveALostKey(n *api.Node) bool {
	return n.GetRole() == api.Role_ROLE_HOST && s.Revoked(n.PublicKey) && len(s.data.MemberList.ForgottenSerials) > 0
}

func (s *State) recoverHost(who *api.Node) {
	n := s.ForgottenHost(who)
	if n == nil {
		return
	}
	if s.putNode(n); n.Retired {
		s.revoke(n)
		return
	}
	if s.mayBeForged(who) { // It counts, so that it is missed until it has enrolled again.
		s.revoke(n)
		s.recordRoutine(n.Name, "is on record again after a restore, but must enrol again, since only the former keys have signed its certificate")
		return
	}
	s.recordRoutine(n.Name, "is on record again as a host in %s, after a restore had forgotten it", n.Region)
}
