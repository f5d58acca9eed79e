package state

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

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
		s.revoke(n, departed)
		s.putNode(n)
		s.record(by, "removed controller %s", n.Name)
	default:
		return reject(Invalid, "say what to do with %s: add, promote or remove", n.Name)
	}
	return nil
}

// recoverMemberList adopts a member list that was issued by log entries which have since been lost. Without it, a
// restore would forget the servers that joined after the backup, and make revoked keys and tokens valid again.
func (s *State) recoverMemberList(newer *api.MemberList) {
	old := s.data.MemberList
	if newer.GetVersion() <= old.Version {
		return
	}
	s.data.Serial = max(s.data.Serial, newer.Version)
	for _, n := range old.Servers {
		if !slices.ContainsFunc(newer.Servers, func(m *api.Node) bool { return m.Name == n.Name }) {
			n = proto.CloneOf(n)
			n.Retired = true
			s.putNode(n)
		}
	}
	for _, n := range newer.Servers {
		s.putNode(proto.CloneOf(n))
	}
	if newer.TokenRevocations > old.TokenRevocations {
		s.data.Tokens = nil
	}
	if newer.SignOuts > old.SignOuts {
		// The lost entries may have taken a role away, and the restored grants would give it back.
		s.data.Access = nil
	}
	s.reissueMemberList(func(r *api.MemberList) {
		r.SignOuts = max(r.SignOuts, newer.SignOuts)
		r.TokenRevocations, r.Limits, r.Keys = newer.TokenRevocations, newer.Limits, newer.Keys
	})
	s.adoptRevocations(newer)
}
