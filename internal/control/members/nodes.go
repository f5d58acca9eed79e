package members

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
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
func (m *Registry) MemberList() *api.MemberList { return m.data.MemberList }

func isServer(role api.Role) bool {
	return role == api.Role_ROLE_CONTROLLER || role == api.Role_ROLE_RELAY || role == api.Role_ROLE_STORE
}

// EnrolAll answers each of some enrolments.
func (m Editor) EnrolAll(enrolments []*api.Enrolment) []Enrolled {
	results := make([]Enrolled, len(enrolments))
	for i, e := range enrolments {
		n, err := m.CheckEnrolment(e)
		if err != nil {
			results[i].Err = err
			continue
		}
		isNew := m.byName[n.Name] == nil
		results[i].Node = m.enrol(n)
		token, _ := m.Token(e.TokenHash)
		if token.Name != "" {
			token.UsedBy = n.PublicKey
		}
		if isNew {
			m.countAgainst(token, n)
			m.countName(token, n)
		}
	}
	return results
}

// CheckEnrolment returns the node that an enrolment asks for, with the token's role, or why it cannot be.
func (m *Registry) CheckEnrolment(e *api.Enrolment) (*api.Node, error) {
	token, err := m.Token(e.TokenHash)
	if err != nil {
		return nil, err
	}
	asked := e.Node
	n := &api.Node{
		Name: asked.GetName(), Role: token.Role, Region: asked.GetRegion(), Rack: asked.GetRack(), Processor: asked.GetProcessor(),
		Address: asked.GetAddress(), Labels: asked.GetLabels(), PublicKey: asked.GetPublicKey(), MayLeave: token.MayLeave,
	}
	if len(token.Services) > 0 {
		n.Role = api.Role_ROLE_UNSPECIFIED
		fleet.GiveRole(n, token.Role, token.Services)
	}
	if token.Unmerged {
		fleet.AllowUnmerged(n, token.Services)
	}
	if asked.GetRole() != api.Role_ROLE_UNSPECIFIED && asked.GetRole() != token.Role {
		return nil, rejection.Denied.Errorf("the token is for a %s: make one with `fleetwave token create --role %s`",
			fleet.RoleName(token.Role), fleet.RoleName(asked.GetRole()))
	}
	if err := checkNode(n); err != nil {
		return nil, rejection.Invalid.Errorf("%v", err)
	}

	old := m.byName[n.Name]
	switch {
	case m.Revoked(n.PublicKey):
		return nil, rejection.Denied.Errorf("this key has been revoked: empty the identity folder and enrol again")
	case token.Name != "" && token.Name != n.Name:
		return nil, rejection.Denied.Errorf("the token is for %s, not for %s", token.Name, n.Name)
	case token.Labels != nil && !fleet.SelectsExactly(token.Labels, n):
		return nil, rejection.Denied.Errorf("the token is only for nodes with %s and no other labels", fleet.DescribeSelector(token.Labels))
	case token.UsedBy != nil && !bytes.Equal(token.UsedBy, n.PublicKey):
		return nil, rejection.Denied.Errorf("the token has been used: make another with `fleetwave token create --name %s`", n.Name)
	case old == nil && strings.Contains(n.Name, "@"):
		return nil, rejection.Invalid.Errorf("the name %s has an @, which is kept for people who sign in: choose another", n.Name)
	case old == nil && n.Name == orders.ByTrain:
		return nil, rejection.Invalid.Errorf("the audit record calls Fleetwave itself %s: choose another name", n.Name)
	case old != nil && old.Role != n.Role:
		return nil, rejection.Conflict.Errorf("the name %s belongs to a %s: choose another", n.Name, fleet.RoleName(old.Role))
	case (old != nil || n.Name == firstAdmin) && token.Name == "" && !bytes.Equal(old.GetPublicKey(), n.PublicKey):
		return nil, rejection.Conflict.Errorf(
			"the name %[1]s is taken: to replace its key, use a token from `fleetwave token create --name %[1]s`", n.Name)
	case m.nextNumber() > fleet.MaxHostNumber:
		return nil, rejection.Conflict.Errorf("the fleet has used all %d host numbers", fleet.MaxHostNumber)
	}
	if n.Role == api.Role_ROLE_HOST && !bytes.Equal(old.GetPublicKey(), n.PublicKey) {
		if err := cmp.Or(m.checkRoomOn(token), m.checkChosenLabels(token, n)); err != nil {
			return nil, err
		}
	}
	if old == nil {
		if err := m.checkRoomForName(token); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// enrol records a node, and revokes any other key that its name had. A host that enrols again keeps its number, so it
// is never counted twice.
func (m Editor) enrol(n *api.Node) *api.Node {
	switch old := m.byName[n.Name]; {
	case old != nil && bytes.Equal(old.PublicKey, n.PublicKey):
		return old
	case old != nil:
		m.revoke(old)
		n.Number, n.KeySerial = old.Number, m.nextKeySerial()
		n.ExcludedBecause, n.ExcludedUntilBack, n.Drain = old.ExcludedBecause, old.ExcludedUntilBack, old.Drain
		m.audit.Record(n.Name, "enrolled again with a new key")
	case n.Role == api.Role_ROLE_HOST:
		n.Number = m.nextNumber()
		if n.Number > m.data.MemberList.HostNumberLimit {
			m.data.Serial++
			m.reissueMemberList(func(r *api.MemberList) {
				r.HostNumberLimit = n.Number + min(max(n.Number/8, minNumberStep), maxNumberStep)
			})
		}
		m.audit.RecordRoutine(n.Name, "enrolled as host in %s", n.Region)
	case n.Role == api.Role_ROLE_ADMIN || n.Role == api.Role_ROLE_BUILDER:
		n.KeySerial = m.nextKeySerial()
		m.audit.Record(n.Name, "enrolled as %s", fleet.RoleName(n.Role))
	default: // One token can enrol very many of these, and they are not trusted.
		n.KeySerial = m.nextKeySerial()
		m.audit.RecordRoutine(n.Name, "enrolled as %s", fleet.RoleName(n.Role))
	}
	m.putNode(n)
	return n
}

func (m *Registry) nextNumber() uint32 {
	return max(uint32(len(m.byNumber)), m.data.SpentHostNumbers+1)
}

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

// SetLimits replaces the limits on the rates of transfers.
func (m Editor) SetLimits(by string, limits *api.Limits) error {
	rates := []float64{limits.GetHostMbit(), limits.GetWanMbit()}
	for _, link := range limits.GetWanOverrides() {
		rates = append(rates, link.Mbit)
	}
	if !(slices.Min(rates) >= 0) {
		return rejection.Invalid.Errorf("a limit must be a rate in Mbit/s, or 0 for none")
	}
	m.reissueMemberList(func(r *api.MemberList) { r.Limits = limits })
	m.audit.Record(by, "limited hosts to %g Mbit/s and WAN links to %g, with %d exceptions (0 is no limit)",
		rates[0], rates[1], len(limits.GetWanOverrides()))
	return nil
}

func (m Editor) putNode(n *api.Node) {
	m.data.Serial++
	n.Version = m.data.Serial
	firstOfItsKind := n.Role == api.Role_ROLE_HOST && n.Processor != "" && !m.hasProcessor(n.Processor)
	if m.put(n); firstOfItsKind {
		m.services.ProcessorAdded()
	}
	if n.Role == api.Role_ROLE_ADMIN {
		m.ListAdmins()
	}
	if isServer(n.Role) {
		m.reissueMemberList(func(r *api.MemberList) {
			r.Servers = slices.DeleteFunc(r.Servers, func(old *api.Node) bool { return old.Name == n.Name })
			if !n.Retired {
				r.Servers = append(r.Servers, n)
			}
		})
	}
}

// ListAdmins brings the member list's admins up to date.
func (m Editor) ListAdmins() {
	var admins []*api.Node
	for _, n := range m.byName {
		if n.Role == api.Role_ROLE_ADMIN && !m.Revoked(n.PublicKey) {
			admins = append(admins, &api.Node{PublicKey: n.PublicKey, KeySerial: n.KeySerial})
		}
	}
	slices.SortFunc(admins, func(a, b *api.Node) int {
		return cmp.Or(cmp.Compare(a.KeySerial, b.KeySerial), bytes.Compare(a.PublicKey, b.PublicKey))
	})
	if !slices.EqualFunc(admins, m.data.MemberList.Admins, func(a, b *api.Node) bool { return proto.Equal(a, b) }) {
		m.reissueMemberList(func(r *api.MemberList) { r.Admins = admins })
	}
}

func (m Editor) reissueMemberList(change func(*api.MemberList)) {
	memberList := proto.CloneOf(m.data.MemberList)
	change(memberList)
	memberList.Version = m.data.Serial
	m.data.MemberList = memberList
}
