package members

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
)

// ChangeController updates the member list for a change of controllers. Raft's configuration is changed separately: a
// controller gets its vote after this command, and loses it before.
func (m Editor) ChangeController(by string, change *api.ChangeControllerRequest) error {
	asked := cmp.Or(change.GetController(), &api.Node{})
	n := proto.CloneOf(m.byName[asked.GetName()])
	if change.Action == api.ChangeControllerRequest_ACTION_ADD {
		switch err := checkNode(asked); {
		case asked.GetRole() != api.Role_ROLE_CONTROLLER:
			return rejection.Invalid.Errorf("%s does not have a controller's credentials", asked.GetName())
		case err != nil:
			return rejection.Invalid.Errorf("%v", err)
		case n != nil && !n.Retired && bytes.Equal(n.PublicKey, asked.PublicKey):
			return nil
		case asked.Generation != m.data.MemberList.Keys.GetGeneration():
			return rejection.Conflict.Errorf("the credentials of %s are from before a rotation: make them again, "+
				"from a running controller's folder", asked.Name)
		case n != nil || asked.Name == firstAdmin:
			return rejection.Conflict.Errorf("the name %s is taken, or once was: choose another", asked.Name)
		}
		m.putNode(proto.CloneOf(asked))
		m.audit.Record(by, "added controller %s at %s", asked.Name, asked.Address)
		return nil
	}

	switch {
	case n.GetRole() != api.Role_ROLE_CONTROLLER || n.Retired:
		return rejection.NotFound.Errorf("there is no controller %s: `fleetwave controllers` lists them", asked.GetName())
	case change.Action == api.ChangeControllerRequest_ACTION_PROMOTE:
		m.audit.Record(by, "gave controller %s a vote", n.Name)
	case change.Action == api.ChangeControllerRequest_ACTION_REMOVE:
		n.Retired = true
		m.revoke(n)
		m.putNode(n)
		m.audit.Record(by, "removed controller %s", n.Name)
	default:
		return rejection.Invalid.Errorf("say what to do with %s: add, promote or remove", n.Name)
	}
	return nil
}
