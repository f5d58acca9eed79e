package members

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Access returns the fleet's identity providers and grants. It is nil until an admin sets some.
func (m *Registry) Access() *api.Access { return m.data.Access }

// SetAccess replaces the providers and grants. A session's certificate carries the roles that it was issued with, so a
// change that may take a role away ends every session.
func (m Editor) SetAccess(by string, req *api.SetAccessRequest) error {
	access := &api.Access{}
	proto.Merge(access, req.GetAccess())
	fleet.FillAccessDefaults(access)
	if err := fleet.CheckAccess(access); err != nil {
		return rejection.Invalid.Errorf("%v", err)
	}
	old := m.data.Access
	m.data.Access = access
	m.audit.Record(by, "set the fleet's access to %d identity providers and %d grants", len(access.Providers), len(access.Grants))
	if req.SignOut || !keepsAll(old.GetProviders(), access.Providers) || !grantsCover(access.Grants, old.GetGrants()) {
		m.reissueMemberList(func(r *api.MemberList) { r.SignOuts++ })
		m.audit.Record(by, "ended every session")
	}
	return nil
}

func keepsAll(old, next []*api.Provider) bool {
	return !slices.ContainsFunc(old, func(p *api.Provider) bool {
		return !slices.ContainsFunc(next, func(q *api.Provider) bool { return proto.Equal(p, q) })
	})
}

// grantsCover reports whether each old grant is still there, perhaps for more users, groups or services.
func grantsCover(next, old []*api.RoleGrant) bool {
	for _, before := range old {
		covers := func(after *api.RoleGrant) bool {
			return after.Provider == before.Provider && after.Role >= before.Role && (after.Unmerged || !before.Unmerged) &&
				proto.Equal(&api.RoleGrant{Claims: after.Claims}, &api.RoleGrant{Claims: before.Claims}) &&
				fleet.Includes(after.Users, before.Users) && fleet.Includes(after.Groups, before.Groups) &&
				(len(after.Users)+len(after.Groups) == 0) == (len(before.Users)+len(before.Groups) == 0) &&
				(len(after.Services) == 0 || len(before.Services) > 0 && fleet.Includes(after.Services, before.Services))
		}
		if !slices.ContainsFunc(next, covers) {
			return false
		}
	}
	return true
}

// SignIn returns the operator that a verified account signs in as, or why it may not.
func (m *Registry) SignIn(account fleet.Account, publicKey []byte) (*api.Node, error) {
	n := account.Operator(m.data.Access)
	n.PublicKey, n.Session = publicKey, &api.Session{SignOuts: m.data.MemberList.SignOuts}
	switch {
	case n.Role == api.Role_ROLE_UNSPECIFIED:
		return nil, rejection.Denied.Errorf("%s knows you as %.200q, in the groups %.1000q, and no grant of this fleet matches that: "+
			"ask an admin to add one with `fleetwave access apply`", account.Provider, account.User, account.Groups)
	case m.byName[n.Name] != nil && !m.byName[n.Name].Retired:
		return nil, rejection.Conflict.Errorf("the name %[1]s belongs to a key file: an admin can free it with `fleetwave hosts retire %[1]s`", n.Name)
	}
	return n, nil
}
