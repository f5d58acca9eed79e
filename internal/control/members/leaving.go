package members

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
)

// CheckLeave returns why the holder of a certificate may not retire itself, or nil if it may.
func (reg *Registry) CheckLeave(who *api.Node) error {
	switch n := reg.byName[who.GetName()]; {
	case n.GetRole() != api.Role_ROLE_HOST || !bytes.Equal(n.PublicKey, who.PublicKey) || reg.Revoked(n.PublicKey):
		return rejection.Deniedf("the fleet does not know this key as that of the host %s", who.GetName())
	case !n.MayLeave:
		return rejection.Deniedf("%[1]s may not leave by itself: an admin can allow that with `fleetwave hosts allow-leave %[1]s`", n.Name)
	}
	return nil
}

// HasLeft reports whether the holder of a certificate has retired itself.
func (reg *Registry) HasLeft(who *api.Node) bool {
	n := reg.byName[who.GetName()]
	return n.GetLeft() && bytes.Equal(n.PublicKey, who.PublicKey)
}

// leave retires a host at its own request. Running rollouts go on counting it, until the leader finds that their builds
// have not driven it away.
func (reg Editor) leave(who *api.Node) error {
	if err := reg.CheckLeave(who); err != nil {
		return err
	}
	n := proto.CloneOf(reg.byName[who.Name])
	n.Retired, n.Left = true, true
	reg.revoke(n)
	reg.putNode(n)
	reg.RecordRoutine(n.Name, "left the fleet")
	return nil
}
