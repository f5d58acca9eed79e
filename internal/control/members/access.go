package members

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// Access returns the fleet's identity providers and grants. It is nil until an admin sets some.
func (reg *Registry) Access() *api.Access { return reg.Data().Access }

// setAccess replaces the providers and grants. A session's certificate carries the roles that it was issued with, so a
// change that may take a role away ends every session.
func (reg Editor) setAccess(by string, req *api.SetAccessRequest) error {
	access := &api.Access{}
	proto.Merge(access, req.GetAccess())
	fleet.FillAccessDefaults(access)
	if err := fleet.CheckAccess(access); err != nil {
		return rejection.Invalidf("%v", err)
	}
	old := reg.Data().Access
	if err := checkPlainNames(peopleProviders(old), peopleProviders(access)); err != nil {
		return err
	}
	reg.Data().Access = access
	reg.Record(by, "set the fleet's access to %d identity providers and %d grants", len(access.Providers), len(access.Grants))
	if req.SignOut || !keepsAll(old.GetProviders(), access.Providers) || !grantsCover(access.Grants, old.GetGrants()) {
		reg.ReissueMemberList(func(r *api.MemberList) { r.SignOuts++ })
		reg.Record(by, "ended every session")
		reg.endTokensOfSessions(by, req.SignOut)
	}
	return nil
}

// endTokensOfSessions keeps an admin who has lost the role from getting it back with a token. Those for machines may be in daily use,
// so they end only if everybody is signed out on purpose.
func (reg Editor) endTokensOfSessions(by string, forMachinesToo bool) {
	before := len(reg.Data().Tokens)
	reg.Data().Tokens = slices.DeleteFunc(reg.Data().Tokens, func(t *api.Token) bool { return t.BySession && (forMachinesToo || fleet.IsOperator(t.Role)) })
	if ended := before - len(reg.Data().Tokens); ended > 0 {
		reg.Record(by, "revoked %d tokens that were made in those sessions", ended)
	}
}

func peopleProviders(access *api.Access) []*api.Provider {
	return slices.DeleteFunc(slices.Clone(access.GetProviders()), func(p *api.Provider) bool { return p.ClientId == "" })
}

// checkPlainNames keeps the first provider's names from going to one that has stood, or is to stand, beside it. A new provider may replace it.
func checkPlainNames(before, after []*api.Provider) error {
	if len(before) == 0 || len(after) == 0 {
		return nil
	}
	place := func(p *api.Provider, list []*api.Provider) int {
		if i := slices.IndexFunc(list, func(q *api.Provider) bool { return p.Issuer == q.Issuer && p.ClientId == q.ClientId }); i >= 0 {
			return i
		}
		return slices.IndexFunc(list, func(q *api.Provider) bool { return p.Name == q.Name })
	}
	if place(before[0], after) > 0 || place(after[0], before) > 0 {
		return rejection.Invalidf("the first provider of people names them by their plain addresses, so accounts of %s would get the names "+
			"that those of %s have had: keep %[2]s first, if need be with no grant. If they are the same people, apply a file without %[1]s, "+
			"and then one that has it in place of %[2]s", after[0].Name, before[0].Name)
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
			return after.Provider == before.Provider && after.Role >= before.Role &&
				proto.Equal(&api.RoleGrant{Claims: after.Claims}, &api.RoleGrant{Claims: before.Claims}) &&
				lists.Includes(after.Users, before.Users) && lists.Includes(after.Groups, before.Groups) &&
				(len(after.Users)+len(after.Groups) == 0) == (len(before.Users)+len(before.Groups) == 0) &&
				(len(after.Services) == 0 || len(before.Services) > 0 && lists.Includes(after.Services, before.Services))
		}
		if !slices.ContainsFunc(next, covers) {
			return false
		}
	}
	return true
}

// SignIn returns the operator that a verified account signs in as, or why it may not.
func (reg *Registry) SignIn(account fleet.Account, publicKey []byte) (*api.Node, error) {
	n := account.Operator(reg.Data().Access)
	n.PublicKey, n.Session = publicKey, &api.Session{SignOuts: reg.MemberList().SignOuts}
	switch {
	case n.Role == api.Role_ROLE_UNSPECIFIED:
		return nil, rejection.Deniedf("%s knows you as %.200q, in the groups %.1000q, and no grant of this fleet matches that: "+
			"ask an admin to add one with `fleetwave access apply`", account.Provider, account.User, account.Groups)
	case reg.byName[n.Name] != nil && !reg.byName[n.Name].Retired:
		return nil, rejection.Conflictf("the name %[1]s belongs to a key file: an admin can free it with `fleetwave hosts retire %[1]s`", n.Name)
	}
	return n, nil
}
