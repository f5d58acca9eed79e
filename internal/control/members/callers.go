package members

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Only a key that is on record can be revoked. So an operator or a builder has rights only with such a key, or with a session, which
// can be ended. A good certificate is not enough: a restore may have forgotten its holder.

// firstAdmin is the name of the operator that a fleet is created with. It never enrols, and enters the state when it first gives an order.
const firstAdmin = "admin"

// UnknownCaller returns who, unless the state already has that key under the same name and role. Then it returns nil.
func (reg *Registry) UnknownCaller(who *api.Node) *api.Node {
	if n := reg.byName[who.GetName()]; bytes.Equal(n.GetPublicKey(), who.GetPublicKey()) && n.GetRole() == who.GetRole() {
		return nil
	}
	return who
}

// CheckRecord returns an error if the caller is an operator or a builder who has no rights at all.
func (reg *Registry) CheckRecord(who *api.Node) error {
	if !fleet.NeedsRecord(who) || reg.UnknownCaller(who) == nil || reg.isFounder(who) || reg.isControllersAdmin(who) {
		return nil
	}
	return rejection.Deniedf("the fleet has no record of this key as that of %s %s, as after a restore from an earlier backup: "+
		"it must enrol again, with a new token", fleet.RoleName(who.Role), who.Name)
}

// isFounder reports whether the caller is the first admin, and has yet to give an order.
func (reg *Registry) isFounder(who *api.Node) bool {
	return who.Name == firstAdmin && who.Role == api.Role_ROLE_ADMIN && who.KeySerial == 0 && reg.byName[firstAdmin] == nil
}

// isControllersAdmin reports whether the caller has used a controller's identity folder as an admin's.
func (reg *Registry) isControllersAdmin(who *api.Node) bool {
	n := reg.byName[who.Name]
	return n.GetRole() == api.Role_ROLE_CONTROLLER && bytes.Equal(n.PublicKey, who.PublicKey)
}

// AdmitCaller returns an error if a certificate's holder may not give orders. Otherwise it reports whether the holder's key must be
// recorded, with an Introduce command, before the order.
func (reg *Registry) AdmitCaller(who *api.Node) (introduce bool, err error) {
	if reg.UnknownCaller(who) == nil {
		return false, nil
	}
	// A thief of the fleet's former keys can make any certificate.
	superseded := who.Generation < reg.MemberList().Keys.GetGeneration()
	switch {
	case who.Session != nil && (superseded || who.Session.SignOuts < reg.MemberList().SignOuts):
		return false, rejection.Deniedf("the session of %s has been ended: sign in again with `fleetwave login`", who.Name)
	case superseded:
		return false, rejection.Deniedf("the fleet's keys have been rotated, and it does not know this key as that of %s %s: enrol again",
			fleet.RoleName(who.Role), who.Name)
	}
	return reg.isFounder(who), reg.CheckRecord(who)
}

// introduce records a founder, which has a certificate without having enrolled, or a host whose enrolment has been lost.
func (reg Editor) introduce(n *api.Node) {
	if n.GetRole() == api.Role_ROLE_HOST {
		reg.recoverHost(n)
		return
	}
	if reg.byName[n.GetName()] != nil {
		return
	}
	n = proto.CloneOf(n)
	n.KeySerial = 0 // The certificate may be forged, and name the serial of another's key.
	reg.putNode(n)
}

// Found gives a new fleet its first nodes, and its recovery key.
func (reg Editor) Found(begin *api.BeginTerm) {
	for _, founder := range begin.GetFounders() {
		reg.introduce(founder)
	}
	reg.foundRecoveryKey(begin.GetRecoveryKey())
}
