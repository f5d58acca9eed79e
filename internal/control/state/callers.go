package state

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Only a key that is on record can be revoked. So an operator or a builder has rights only with such a key, or with a session, which
// can be ended. A good certificate is not enough: a restore may have forgotten its holder.

// firstAdmin is the name of the operator that a fleet is created with. It never enrols, and enters the state when it first gives an order.
const firstAdmin = "admin"

// UnknownCaller returns who, unless the state already has that key under the same name and role. Then it returns nil.
func (s *State) UnknownCaller(who *api.Node) *api.Node {
	if n := s.byName[who.GetName()]; bytes.Equal(n.GetPublicKey(), who.GetPublicKey()) && n.GetRole() == who.GetRole() {
		return nil
	}
	return who
}

// CheckRecord returns an error if the caller is an operator or a builder who has no rights at all.
func (s *State) CheckRecord(who *api.Node) error {
	if !fleet.NeedsRecord(who) || s.UnknownCaller(who) == nil || s.isFounder(who) || s.isControllersAdmin(who) {
		return nil
	}
	return reject(Denied, "the fleet has no record of this key as that of %s %s, as after a restore from an earlier backup: "+
		"it must enrol again, with a new token", fleet.RoleName(who.Role), who.Name)
}

// isFounder reports whether the caller is the first admin, and has yet to give an order.
func (s *State) isFounder(who *api.Node) bool {
	return who.Name == firstAdmin && who.Role == api.Role_ROLE_ADMIN && who.KeySerial == 0 && s.byName[firstAdmin] == nil
}

// isControllersAdmin reports whether the caller has used a controller's identity folder as an admin's.
func (s *State) isControllersAdmin(who *api.Node) bool {
	n := s.byName[who.Name]
	return n.GetRole() == api.Role_ROLE_CONTROLLER && bytes.Equal(n.PublicKey, who.PublicKey)
}

// AdmitCaller returns an error if a certificate's holder may not give orders. Otherwise it reports whether the holder's key must be
// recorded, with an Introduce command, before the order.
func (s *State) AdmitCaller(who *api.Node) (introduce bool, err error) {
	if s.UnknownCaller(who) == nil {
		return false, nil
	}
	// A thief of the fleet's former keys can make any certificate.
	superseded := who.Generation < s.data.MemberList.Keys.GetGeneration()
	switch {
	case who.Session != nil && (superseded || who.Session.SignOuts < s.data.MemberList.SignOuts):
		return false, reject(Denied, "the session of %s has been ended: sign in again with `fleetwave login`", who.Name)
	case superseded:
		return false, reject(Denied, "the fleet's keys have been rotated, and it does not know this key as that of %s %s: enrol again",
			fleet.RoleName(who.Role), who.Name)
	}
	return s.isFounder(who), s.CheckRecord(who)
}

// introduce records a founder, which has a certificate without having enrolled, or a host whose enrolment has been lost.
func (s *State) introduce(n *api.Node) {
	if n.GetRole() == api.Role_ROLE_HOST {
		s.recoverHost(n)
		return
	}
	if s.byName[n.GetName()] != nil {
		return
	}
	n = proto.CloneOf(n)
	n.KeySerial = 0 // The certificate may be forged, and name the serial of another's key.
	s.putNode(n)
}
