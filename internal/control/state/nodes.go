package state

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// The member list's limit on host numbers rises in steps of an eighth, within these bounds. Small steps would send
	// every node a new member list too often, and large ones waste numbers, since a restore skips the rest of the step.
	minNumberStep, maxNumberStep = 64, 4096
)

// Enrolled is the answer to one enrolment.
type Enrolled struct {
	Node *api.Node
	Err  error
}

// MemberList returns the fleet's servers, revoked keys and limits, which every node is sent.
func (s *State) MemberList() *api.MemberList { return s.data.MemberList }

func isServer(role api.Role) bool {
	return role == api.Role_ROLE_CONTROLLER || role == api.Role_ROLE_RELAY || role == api.Role_ROLE_STORE
}

// CheckFounded returns an error until an admin has begun to enrol nodes, as every first installation does. Until then the controllers may
// as well be those of an old fleet, with empty disks and their first identity folders.
func (s *State) CheckFounded() error {
	for name, n := range s.byName {
		if name != firstAdmin && n.Role != api.Role_ROLE_CONTROLLER {
			return nil
		}
	}
	if len(s.data.Tokens) > 0 {
		return nil
	}
	return reject(Conflict, "the controllers have started with no data, and know of no other node. If this fleet is new, begin with "+
		"`fleetwave token create`. If it has run before, stop them, and bring back their data folders, or empty those and restore a backup")
}

func (s *State) enrolAll(enrolments []*api.Enrolment) []Enrolled {
	results := make([]Enrolled, len(enrolments))
	for i, e := range enrolments {
		n, err := s.CheckEnrolment(e)
		if err != nil {
			results[i].Err = err
			continue
		}
		isNew := s.byName[n.Name] == nil
		token, _ := s.Token(e.TokenHash)
		if token.Name != "" {
			token.UsedBy = n.PublicKey
		}
		results[i].Node = s.enrol(n)
		if isNew {
			s.countAgainst(token, n)
			s.countName(token, n)
		}
	}
	return results
}

// CheckEnrolment returns the node that an enrolment asks for, with the token's role, or why it cannot be.
func (s *State) CheckEnrolment(e *api.Enrolment) (*api.Node, error) {
	token, err := s.Token(e.TokenHash)
	if err != nil {
		return nil, err
	}
	asked := e.Node
	n := &api.Node{
		Name: asked.GetName(), Role: token.Role, Region: asked.GetRegion(), Rack: asked.GetRack(),
		Address: asked.GetAddress(), Labels: asked.GetLabels(), PublicKey: asked.GetPublicKey(), MayLeave: token.MayLeave,
	}
	if len(token.Services) > 0 {
		n.Role = api.Role_ROLE_UNSPECIFIED
		fleet.GiveRole(n, token.Role, token.Services)
	}
	if asked.GetRole() != api.Role_ROLE_UNSPECIFIED && asked.GetRole() != token.Role {
		return nil, reject(Denied, "the token is for a %s: make one with `fleetwave token create --role %s`",
			fleet.RoleName(token.Role), fleet.RoleName(asked.GetRole()))
	}
	if err := checkNode(n); err != nil {
		return nil, reject(Invalid, "%v", err)
	}

	old := s.byName[n.Name]
	switch {
	case s.Revoked(n.PublicKey):
		return nil, reject(Denied, "this key has been revoked: empty the identity folder and enrol again")
	case token.Name != "" && token.Name != n.Name:
		return nil, reject(Denied, "the token is for %s, not for %s", token.Name, n.Name)
	case token.Labels != nil && !fleet.SelectsExactly(token.Labels, n):
		return nil, reject(Denied, "the token is only for nodes with %s and no other labels", fleet.DescribeSelector(token.Labels))
	case token.UsedBy != nil && !bytes.Equal(token.UsedBy, n.PublicKey):
		return nil, reject(Denied, "the token has been used: make another with `fleetwave token create --name %s`", n.Name)
	case old == nil && strings.Contains(n.Name, "@"):
		return nil, reject(Invalid, "the name %s has an @, which is kept for people who sign in: choose another", n.Name)
	case old == nil && n.Name == byTrain:
		return nil, reject(Invalid, "the audit record calls Fleetwave itself %s: choose another name", n.Name)
	case old != nil && old.Role != n.Role:
		return nil, reject(Conflict, "the name %s belongs to a %s: choose another", n.Name, fleet.RoleName(old.Role))
	case (old != nil || n.Name == firstAdmin) && token.Name == "" && !bytes.Equal(old.GetPublicKey(), n.PublicKey):
		return nil, reject(Conflict,
			"the name %[1]s is taken: to replace its key, use a token from `fleetwave token create --name %[1]s`", n.Name)
	case s.nextNumber() > fleet.MaxHostNumber:
		return nil, reject(Conflict, "the fleet has used all %d host numbers", fleet.MaxHostNumber)
	}
	if n.Role == api.Role_ROLE_HOST && !bytes.Equal(old.GetPublicKey(), n.PublicKey) {
		if old != nil && !old.Retired && !maps.Equal(old.Labels, n.Labels) && s.wasRelabelled(old) {
			return nil, reject(Conflict, "an operator has given %s the labels {%s}, and it asks for {%s}: correct its --label flags, "+
				"or first change those on record with `fleetwave hosts label`", n.Name, describeLabels(old.Labels), describeLabels(n.Labels))
		}
		if old != nil {
			moved := proto.CloneOf(n)
			moved.Number = old.Number
			if err := cmp.Or(s.checkStaysInStage(moved), s.checkLabelsKeepFiles(moved)); err != nil {
				return nil, err
			}
		}
		if err := cmp.Or(s.checkRoomOn(token), s.checkChosenLabels(token, n)); err != nil {
			return nil, err
		}
	}
	if old == nil {
		if err := s.checkRoomForName(token); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// enrol records a node, and revokes any other key that its name had. A host that enrols again keeps its number, so it
// is never counted twice.
func (s *State) enrol(n *api.Node) *api.Node {
	switch old := s.byName[n.Name]; {
	case old != nil && bytes.Equal(old.PublicKey, n.PublicKey):
		return old
	case old != nil:
		s.revoke(old)
		n.Number, n.ExcludedBecause, n.KeySerial = old.Number, old.ExcludedBecause, s.nextKeySerial()
		if maps.Equal(old.Labels, n.Labels) {
			n.LabelsVersion = old.LabelsVersion
		}
		s.record(n.Name, "enrolled again with a new key")
	case n.Role == api.Role_ROLE_HOST:
		n.Number = s.nextNumber()
		if n.Number > s.data.MemberList.HostNumberLimit {
			s.data.Serial++
			s.reissueMemberList(func(r *api.MemberList) {
				r.HostNumberLimit = n.Number + min(max(n.Number/8, minNumberStep), maxNumberStep)
			})
		}
		s.recordRoutine(n.Name, "enrolled as host in %s", n.Region)
	case n.Role == api.Role_ROLE_ADMIN || n.Role == api.Role_ROLE_BUILDER:
		n.KeySerial = s.nextKeySerial()
		s.record(n.Name, "enrolled as %s", fleet.RoleName(n.Role))
	default: // One token can enrol very many of these, and they are not trusted.
		n.KeySerial = s.nextKeySerial()
		s.recordRoutine(n.Name, "enrolled as %s", fleet.RoleName(n.Role))
	}
	s.putNode(n)
	return n
}

func (s *State) nextNumber() uint32 { return max(uint32(len(s.byNumber)), s.data.SpentHostNumbers+1) }

// checkNode is fleet.CheckNode, and also demands the fields that the node's role requires.
func checkNode(n *api.Node) error {
	if err := fleet.CheckNode(n); err != nil {
		return err
	}
	if len(n.PublicKey) != ed25519.PublicKeySize {
		return errors.New("the public key is not an Ed25519 key")
	}
	if n.Role == api.Role_ROLE_HOST || isServer(n.Role) {
		return errors.Join(fleet.CheckName("the region", n.Region), fleet.CheckAddress(n.Address))
	}
	return nil
}

func (s *State) moveNode(moved *api.Node) error {
	n := proto.CloneOf(s.byName[moved.GetName()])
	if n == nil {
		return reject(NotFound, "no node is called %s", moved.GetName())
	}
	if err := fleet.CheckAddress(moved.Address); err != nil {
		return reject(Invalid, "%v", err)
	}
	n.Address = moved.Address
	s.putNode(n)
	return nil
}

func (s *State) changeNode(by string, change *api.ChangeNodeRequest) error {
	n := proto.CloneOf(s.byName[change.Name])
	counting := change.Action == api.ChangeNodeRequest_ACTION_EXCLUDE || change.Action == api.ChangeNodeRequest_ACTION_INCLUDE
	switch {
	case n == nil:
		return reject(NotFound, "no node is called %s: `fleetwave hosts` lists them", change.Name)
	case n.Role == api.Role_ROLE_CONTROLLER:
		return reject(Invalid, "%s is a controller: change those with `fleetwave controllers`", n.Name)
	case counting && n.Role != api.Role_ROLE_HOST:
		return reject(Invalid, "%s is a %s, and only hosts are counted", n.Name, fleet.RoleName(n.Role))
	case change.Action >= api.ChangeNodeRequest_ACTION_LABEL && (n.Role != api.Role_ROLE_HOST || n.Retired):
		return reject(Invalid, "%s is not a host of the fleet", n.Name)
	case n.Name == by:
		return reject(Invalid, "this would lock you out: have another admin do it")
	}

	var did string
	switch change.Action {
	case api.ChangeNodeRequest_ACTION_EXCLUDE:
		if change.Reason == "" {
			return reject(Invalid, "taking a host out of the count needs a reason")
		}
		did, n.ExcludedBecause = "excluded", change.Reason
	case api.ChangeNodeRequest_ACTION_INCLUDE:
		did, n.ExcludedBecause = "included", ""
	case api.ChangeNodeRequest_ACTION_RETIRE:
		if err := s.checkNoLastCopy(n); err != nil {
			return err
		}
		did, n.Retired = "retired", true
		s.revoke(n)
	case api.ChangeNodeRequest_ACTION_REVOKE:
		if s.mayHaveALostKey(n) {
			return reject(Conflict, "the key that is on record for %s is revoked already. If it got another that a restore has forgotten, "+
				"revoke that once the host has connected, or rotate the fleet's keys", n.Name)
		}
		did = "revoked the key of"
		s.revoke(n)
		s.endTokensOf(n, true)
	case api.ChangeNodeRequest_ACTION_LABEL:
		return s.relabel(by, n, change)
	case api.ChangeNodeRequest_ACTION_ALLOW_LEAVE:
		did, n.MayLeave = "gave the right to leave to", true
	default:
		return reject(Invalid, "say what to do with %s: exclude, include, retire or revoke", n.Name)
	}
	s.putNode(n)
	if change.Action == api.ChangeNodeRequest_ACTION_RETIRE || change.Action == api.ChangeNodeRequest_ACTION_EXCLUDE {
		for _, svc := range s.Services() {
			s.uncount(svc, n.Number)
		}
	} else if change.Action == api.ChangeNodeRequest_ACTION_INCLUDE {
		s.recount(n.Number)
	}
	s.record(by, "%s %s%s", did, n.Name, suffix(": ", change.Reason))
	return nil
}

func (s *State) setLimits(by string, limits *api.Limits) error {
	if err := fleet.CheckCapsNamed(limits); err != nil {
		return reject(Invalid, "%v", err)
	}
	limits = fleet.ChangeCaps(s.data.MemberList.GetLimits(), limits)
	rates := []float64{limits.GetHostMbit(), limits.GetWanMbit()}
	for _, link := range limits.GetWanOverrides() {
		rates = append(rates, link.Mbit)
		// A cap that is stored already must not keep the others from being changed.
		stored := slices.ContainsFunc(s.data.MemberList.GetLimits().GetWanOverrides(), func(l *api.WanLimit) bool { return proto.Equal(l, link) })
		if err := cmp.Or(fleet.CheckName("region", link.RegionA), fleet.CheckName("region", link.RegionB)); err != nil && !stored {
			return reject(Invalid, "%v", err)
		}
	}
	if !(slices.Min(rates) >= 0) {
		return reject(Invalid, "a limit must be a rate in Mbit/s, or 0 for none")
	}
	s.reissueMemberList(func(r *api.MemberList) { r.Limits = limits })
	s.record(by, "limited hosts to %g Mbit/s and WAN links to %g, with %d exceptions (0 is no limit)",
		rates[0], rates[1], len(limits.GetWanOverrides()))
	return nil
}

func (s *State) putNode(n *api.Node) {
	s.data.Serial++
	n.Version = s.data.Serial
	s.put(n)
	if n.Role == api.Role_ROLE_ADMIN {
		s.listAdmins()
	}
	if isServer(n.Role) {
		s.reissueMemberList(func(r *api.MemberList) {
			r.Servers = slices.DeleteFunc(r.Servers, func(old *api.Node) bool { return old.Name == n.Name })
			if !n.Retired {
				r.Servers = append(r.Servers, n)
			}
		})
	}
}

// listAdmins brings the member list's admins up to date.
func (s *State) listAdmins() {
	var admins []*api.Node
	for _, n := range s.byName {
		if n.Role == api.Role_ROLE_ADMIN && !s.Revoked(n.PublicKey) {
			admins = append(admins, &api.Node{PublicKey: n.PublicKey, KeySerial: n.KeySerial})
		}
	}
	slices.SortFunc(admins, func(a, b *api.Node) int {
		return cmp.Or(cmp.Compare(a.KeySerial, b.KeySerial), bytes.Compare(a.PublicKey, b.PublicKey))
	})
	if !slices.EqualFunc(admins, s.data.MemberList.Admins, func(a, b *api.Node) bool { return proto.Equal(a, b) }) {
		s.reissueMemberList(func(r *api.MemberList) { r.Admins = admins })
	}
}

func (s *State) reissueMemberList(change func(*api.MemberList)) {
	memberList := proto.CloneOf(s.data.MemberList)
	change(memberList)
	memberList.Version = s.data.Serial
	s.data.MemberList = memberList
}

// suffix returns leadIn followed by text, or the empty string if text is empty.
func suffix(leadIn, text string) string {
	if text == "" {
		return ""
	}
	return leadIn + text
}
