package state

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// HasOneController reports whether the member list has exactly one.
func (s *State) HasOneController() bool {
	count := 0
	for _, n := range s.data.MemberList.Servers {
		if n.Role == api.Role_ROLE_CONTROLLER {
			count++
		}
	}
	return count == 1
}

// changeController updates the member list for a change of controllers. Raft's configuration is changed separately: a
// controller gets its vote after this command, and loses it before.
func (s *State) changeController(by string, change *api.ChangeControllerRequest) error {
	asked := cmp.Or(change.GetController(), &api.Node{})
	n := proto.CloneOf(s.byName[asked.GetName()])
	if change.Action == api.ChangeControllerRequest_ACTION_ADD {
		switch err := checkNode(asked); {
		case asked.GetRole() != api.Role_ROLE_CONTROLLER:
			return reject(Invalid, "%s does not have a controller's credentials", asked.GetName())
		case err != nil:
			return reject(Invalid, "%v", err)
		case n != nil && !n.Retired && bytes.Equal(n.PublicKey, asked.PublicKey):
			return nil
		case asked.Generation != s.data.MemberList.Keys.GetGeneration():
			return reject(Conflict, "the credentials of %s are from before a rotation: make them again, "+
				"from a running controller's folder", asked.Name)
		case n != nil || asked.Name == firstAdmin:
			return reject(Conflict, "the name %s is taken, or once was: choose another", asked.Name)
		}
		s.putNode(proto.CloneOf(asked))
		s.record(by, "added controller %s at %s", asked.Name, asked.Address)
		return nil
	}

	switch {
	case n.GetRole() != api.Role_ROLE_CONTROLLER || n.Retired:
		return reject(NotFound, "there is no controller %s: `fleetwave controllers` lists them", asked.GetName())
	case change.Action == api.ChangeControllerRequest_ACTION_PROMOTE:
		s.record(by, "gave controller %s a vote", n.Name)
	case change.Action == api.ChangeControllerRequest_ACTION_REMOVE:
		n.Retired = true
		s.revoke(n)
		s.putNode(n)
		s.record(by, "removed controller %s", n.Name)
	default:
		return reject(Invalid, "say what to do with %s: add, promote or remove", n.Name)
	}
	return nil
}
