package members

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
)

// HasOneController reports whether the member list has exactly one.
func (reg *Registry) HasOneController() bool {
	count := 0
	for _, n := range reg.MemberList().Servers {
		if n.Role == api.Role_ROLE_CONTROLLER {
			count++
		}
	}
	return count == 1
}

// changeController updates the member list for a change of controllers. Raft's configuration is changed separately: a
// controller gets its vote after this command, and loses it before.
func (reg Editor) changeController(by string, change *api.ChangeControllerRequest) error {
	asked := cmp.Or(change.GetController(), &api.Node{})
	n := proto.CloneOf(reg.byName[asked.GetName()])
	if change.Action == api.ChangeControllerRequest_ACTION_ADD {
		switch err := checkNode(asked); {
		case asked.GetRole() != api.Role_ROLE_CONTROLLER:
			return rejection.Invalidf("%s does not have a controller's credentials", asked.GetName())
		case err != nil:
			return rejection.Invalidf("%v", err)
		case n != nil && !n.Retired && bytes.Equal(n.PublicKey, asked.PublicKey):
			return nil
		case asked.Generation != reg.MemberList().Keys.GetGeneration():
			return rejection.Conflictf("the credentials of %s are from before a rotation: make them again, "+
				"from a running controller's folder", asked.Name)
		case n != nil || asked.Name == firstAdmin:
			return rejection.Conflictf("the name %s is taken, or once was: choose another", asked.Name)
		}
		reg.putNode(proto.CloneOf(asked))
		reg.Record(by, "added controller %s at %s", asked.Name, asked.Address)
		return nil
	}

	switch {
	case n.GetRole() != api.Role_ROLE_CONTROLLER || n.Retired:
		return rejection.NotFoundf("there is no controller %s: `fleetwave controllers` lists them", asked.GetName())
	case change.Action == api.ChangeControllerRequest_ACTION_PROMOTE:
		reg.Record(by, "gave controller %s a vote", n.Name)
	case change.Action == api.ChangeControllerRequest_ACTION_REMOVE:
		n.Retired = true
		reg.revoke(n)
		reg.putNode(n)
		reg.Record(by, "removed controller %s", n.Name)
	default:
		return rejection.Invalidf("say what to do with %s: add, promote or remove", n.Name)
	}
	return nil
}
