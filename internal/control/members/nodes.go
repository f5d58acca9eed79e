package members

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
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
func (reg *Registry) MemberList() *api.MemberList { return reg.Data().MemberList }

func isServer(role api.Role) bool {
	return role == api.Role_ROLE_CONTROLLER || role == api.Role_ROLE_RELAY || role == api.Role_ROLE_STORE
}

// CheckFounded returns an error until an admin has begun to enrol nodes, as every first installation does. Until then the controllers may
// as well be those of an old fleet, with empty disks and their first identity folders.
func (reg *Registry) CheckFounded() error {
	for name, n := range reg.byName {
		if name != firstAdmin && n.Role != api.Role_ROLE_CONTROLLER {
			return nil
		}
	}
	if len(reg.Data().Tokens) > 0 {
		return nil
	}
	return rejection.Conflictf("the controllers have started with no data, and know of no other node. If this fleet is new, begin with " +
		"`fleetwave token create`. If it has run before, stop them, and bring back their data folders, or empty those and restore a backup")
}

// EnrolAll carries out or refuses each enrolment by itself, and returns the answers in the same order.
func (reg Editor) EnrolAll(enrolments []*api.Enrolment) []Enrolled {
	results := make([]Enrolled, len(enrolments))
	for i, e := range enrolments {
		n, err := reg.CheckEnrolment(e)
		if err != nil {
			results[i].Err = err
			continue
		}
		isNew := reg.byName[n.Name] == nil
		token, _ := reg.Token(e.TokenHash)
		if token.Name != "" {
			token.UsedBy = n.PublicKey
		}
		results[i].Node = reg.enrol(n)
		if isNew {
			reg.countAgainst(token, n)
			reg.countName(token, n)
		}
	}
	return results
}

// CheckEnrolment returns the node that an enrolment asks for, with the token's role, or why it cannot be.
func (reg *Registry) CheckEnrolment(e *api.Enrolment) (*api.Node, error) {
	token, err := reg.Token(e.TokenHash)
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
		return nil, rejection.Deniedf("the token is for a %s: make one with `fleetwave token create --role %s`",
			fleet.RoleName(token.Role), fleet.RoleName(asked.GetRole()))
	}
	if err := checkNode(n); err != nil {
		return nil, rejection.Invalidf("%v", err)
	}

	old := reg.byName[n.Name]
	switch {
	case reg.Revoked(n.PublicKey):
		return nil, rejection.Deniedf("this key has been revoked: empty the identity folder and enrol again")
	case token.Name != "" && token.Name != n.Name:
		return nil, rejection.Deniedf("the token is for %s, not for %s", token.Name, n.Name)
	case token.Labels != nil && !fleet.SelectsExactly(token.Labels, n):
		return nil, rejection.Deniedf("the token is only for nodes with %s and no other labels", fleet.DescribeSelector(token.Labels))
	case token.UsedBy != nil && !bytes.Equal(token.UsedBy, n.PublicKey):
		return nil, rejection.Deniedf("the token has been used: make another with `fleetwave token create --name %s`", n.Name)
	case old == nil && strings.Contains(n.Name, "@"):
		return nil, rejection.Invalidf("the name %s has an @, which is kept for people who sign in: choose another", n.Name)
	case old == nil && n.Name == orders.ByTrain:
		return nil, rejection.Invalidf("the audit record calls Fleetwave itself %s: choose another name", n.Name)
	case old != nil && old.Role != n.Role:
		return nil, rejection.Conflictf("the name %s belongs to a %s: choose another", n.Name, fleet.RoleName(old.Role))
	case (old != nil || n.Name == firstAdmin) && token.Name == "" && !bytes.Equal(old.GetPublicKey(), n.PublicKey):
		return nil, rejection.Conflictf("the name %[1]s is taken: to replace its key, use a token from `fleetwave token create --name %[1]s`", n.Name)
	case reg.nextNumber() > fleet.MaxHostNumber:
		return nil, rejection.Conflictf("the fleet has used all %d host numbers", fleet.MaxHostNumber)
	}
	if n.Role == api.Role_ROLE_HOST && !bytes.Equal(old.GetPublicKey(), n.PublicKey) {
		if old != nil && !old.Retired && !maps.Equal(old.Labels, n.Labels) && reg.wasRelabelled(old) {
			return nil, rejection.Conflictf("an operator has given %s the labels {%s}, and it asks for {%s}: correct its --label flags, "+
				"or first change those on record with `fleetwave hosts label`", n.Name, describeLabels(old.Labels), describeLabels(n.Labels))
		}
		if old != nil {
			moved := proto.CloneOf(n)
			moved.Number = old.Number
			if err := reg.services.CheckLabels(moved); err != nil {
				return nil, err
			}
		}
		if err := cmp.Or(reg.checkRoomOn(token), reg.checkChosenLabels(token, n)); err != nil {
			return nil, err
		}
	}
	if old == nil {
		if err := reg.checkRoomForName(token); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// enrol records a node, and revokes any other key that its name had. A host that enrols again keeps its number, so it
// is never counted twice.
func (reg Editor) enrol(n *api.Node) *api.Node {
	switch old := reg.byName[n.Name]; {
	case old != nil && bytes.Equal(old.PublicKey, n.PublicKey):
		return old
	case old != nil:
		reg.revoke(old)
		n.Number, n.KeySerial = old.Number, reg.nextKeySerial()
		n.ExcludedBecause, n.ExclusionEnds, n.Drain = old.ExcludedBecause, old.ExclusionEnds, old.Drain
		n.ExcludedBy, n.Exclusions = old.ExcludedBy, old.Exclusions
		if maps.Equal(old.Labels, n.Labels) {
			n.LabelsVersion = old.LabelsVersion
		}
		reg.Record(n.Name, "enrolled again with a new key")
	case n.Role == api.Role_ROLE_HOST:
		n.Number = reg.nextNumber()
		if n.Number > reg.MemberList().HostNumberLimit {
			reg.Data().Serial++
			reg.ReissueMemberList(func(r *api.MemberList) {
				r.HostNumberLimit = n.Number + min(max(n.Number/8, minNumberStep), maxNumberStep)
			})
		}
		reg.RecordRoutine(n.Name, "enrolled as host in %s", n.Region)
	case n.Role == api.Role_ROLE_ADMIN || n.Role == api.Role_ROLE_BUILDER:
		n.KeySerial = reg.nextKeySerial()
		reg.Record(n.Name, "enrolled as %s", fleet.RoleName(n.Role))
	default: // One token can enrol very many of these, and they are not trusted.
		n.KeySerial = reg.nextKeySerial()
		reg.RecordRoutine(n.Name, "enrolled as %s", fleet.RoleName(n.Role))
	}
	reg.putNode(n)
	return n
}

func (reg *Registry) nextNumber() uint32 {
	return max(uint32(len(reg.byNumber)), reg.Data().SpentHostNumbers+1)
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

func (reg Editor) moveNode(moved *api.Node) error {
	n := proto.CloneOf(reg.byName[moved.GetName()])
	if n == nil {
		return rejection.NotFoundf("no node is called %s", moved.GetName())
	}
	if err := cmp.Or(fleet.CheckAddress(moved.Address), fleet.CheckBind(moved.Bind)); err != nil {
		return rejection.Invalidf("%v", err)
	}
	n.Address, n.Bind = moved.Address, moved.Bind
	reg.putNode(n)
	return nil
}

func (reg Editor) changeNode(by string, change *api.ChangeNodeRequest) error {
	n := proto.CloneOf(reg.byName[change.Name])
	excludes := change.Action == api.ChangeNodeRequest_ACTION_EXCLUDE
	switch {
	case !excludes && (change.UntilIncluded || change.Confirmed):
		return rejection.Invalidf("only an exclusion takes until_included and confirmed")
	case change.Action != api.ChangeNodeRequest_ACTION_DRAIN && (change.ForMs != 0 || change.AllowStop):
		return rejection.Invalidf("only a drain takes for_ms and allow_stop")
	case change.Action == api.ChangeNodeRequest_ACTION_DRAIN || change.Action == api.ChangeNodeRequest_ACTION_UNDRAIN:
		return reg.changeDrain(by, change)
	case excludes || change.Action == api.ChangeNodeRequest_ACTION_INCLUDE:
		return reg.changeCount(by, change)
	case change.Hosts != nil:
		return rejection.Invalidf("only exclude and include take a selector: name one node")
	case n == nil:
		return rejection.NotFoundf("no node is called %s: `fleetwave hosts` lists them", change.Name)
	case n.Role == api.Role_ROLE_CONTROLLER:
		return rejection.Invalidf("%s is a controller: change those with `fleetwave controllers`", n.Name)
	case change.Action >= api.ChangeNodeRequest_ACTION_LABEL && (n.Role != api.Role_ROLE_HOST || n.Retired):
		return rejection.Invalidf("%s is not a host of the fleet", n.Name)
	case n.Name == by:
		return rejection.Invalidf("this would lock you out: have another admin do it")
	}

	var did string
	switch change.Action {
	case api.ChangeNodeRequest_ACTION_RETIRE:
		if err := reg.services.CheckNoLastCopy(n); err != nil {
			return err
		}
		did, n.Retired = "retired", true
		reg.revoke(n)
	case api.ChangeNodeRequest_ACTION_REVOKE:
		if reg.mayHaveALostKey(n) {
			return rejection.Conflictf("the key that is on record for %s is revoked already. If it got another that a restore has forgotten, "+
				"revoke that once the host has connected, or rotate the fleet's keys", n.Name)
		}
		did = "revoked the key of"
		reg.revoke(n)
		reg.endTokensOf(n, true)
	case api.ChangeNodeRequest_ACTION_LABEL:
		return reg.relabel(by, n, change)
	case api.ChangeNodeRequest_ACTION_ALLOW_LEAVE:
		did, n.MayLeave = "gave the right to leave to", true
	default:
		return rejection.Invalidf("say what to do with %s: exclude, include, retire or revoke", n.Name)
	}
	reg.putNode(n)
	if change.Action == api.ChangeNodeRequest_ACTION_RETIRE {
		reg.services.Uncount(roaring.BitmapOf(n.Number))
	}
	reg.Record(by, "%s %s%s", did, n.Name, fleet.Suffix(": ", change.Reason))
	return nil
}

func (reg Editor) setLimits(by string, limits *api.Limits) error {
	if err := fleet.CheckCapsNamed(limits); err != nil {
		return rejection.Invalidf("%v", err)
	}
	limits = fleet.ChangeCaps(reg.MemberList().GetLimits(), limits)
	rates := []float64{limits.GetHostMbit(), limits.GetWanMbit()}
	for _, link := range limits.GetWanOverrides() {
		rates = append(rates, link.Mbit)
		// A cap that is stored already must not keep the others from being changed.
		stored := slices.ContainsFunc(reg.MemberList().GetLimits().GetWanOverrides(), func(l *api.WanLimit) bool { return proto.Equal(l, link) })
		if err := cmp.Or(fleet.CheckName("region", link.RegionA), fleet.CheckName("region", link.RegionB)); err != nil && !stored {
			return rejection.Invalidf("%v", err)
		}
	}
	if !(slices.Min(rates) >= 0) {
		return rejection.Invalidf("a limit must be a rate in Mbit/s, or 0 for none")
	}
	reg.ReissueMemberList(func(r *api.MemberList) { r.Limits = limits })
	reg.Record(by, "limited hosts to %g Mbit/s and WAN links to %g, with %d exceptions (0 is no limit)",
		rates[0], rates[1], len(limits.GetWanOverrides()))
	return nil
}

func (reg Editor) putNode(n *api.Node) {
	reg.Data().Serial++
	n.Version = reg.Serial()
	reg.put(n)
	if n.Role == api.Role_ROLE_ADMIN {
		reg.ListAdmins()
	}
	if isServer(n.Role) {
		reg.ReissueMemberList(func(r *api.MemberList) {
			r.Servers = slices.DeleteFunc(r.Servers, func(old *api.Node) bool { return old.Name == n.Name })
			if !n.Retired {
				r.Servers = append(r.Servers, n)
			}
		})
	}
}

// ListAdmins brings the member list's admins up to date.
func (reg Editor) ListAdmins() {
	var admins []*api.Node
	for _, n := range reg.byName {
		if n.Role == api.Role_ROLE_ADMIN && !reg.Revoked(n.PublicKey) {
			admins = append(admins, &api.Node{PublicKey: n.PublicKey, KeySerial: n.KeySerial})
		}
	}
	slices.SortFunc(admins, func(a, b *api.Node) int {
		return cmp.Or(cmp.Compare(a.KeySerial, b.KeySerial), bytes.Compare(a.PublicKey, b.PublicKey))
	})
	if !slices.EqualFunc(admins, reg.MemberList().Admins, func(a, b *api.Node) bool { return proto.Equal(a, b) }) {
		reg.ReissueMemberList(func(r *api.MemberList) { r.Admins = admins })
	}
}

// ReissueMemberList replaces the member list by a changed copy, with a new version.
func (reg Editor) ReissueMemberList(change func(*api.MemberList)) {
	memberList := proto.CloneOf(reg.MemberList())
	change(memberList)
	memberList.Version = reg.Serial()
	reg.Data().MemberList = memberList
}

// StoreRegions returns the regions that the named stores are in.
func (reg *Registry) StoreRegions(stores []string) []string {
	var regions []string
	for _, name := range stores {
		if n := reg.byName[name]; n.GetRole() == api.Role_ROLE_STORE && !n.Retired && !reg.Revoked(n.PublicKey) {
			regions = append(regions, n.Region)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}
