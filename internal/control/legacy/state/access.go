// Code generated from version 0.1.0, by leaving out what applying an entry does not need. DO NOT EDIT.

package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/legacy/fleet"
)

// Access returns the fleet's identity providers and grants. It is nil until an admin sets some.
func (s *State) Access() *api.Access { return s.data.Access }

// setAccess replaces the providers and grants. A session's certificate carries the roles that it was issued with, so a
// change that may take a role away ends every session.
func (s *State) setAccess(by string, req *api.SetAccessRequest) error {
	access := &api.Access{}
	proto.Merge(access, req.GetAccess())
	fleet.FillAccessDefaults(access)
	if err := fleet.CheckAccess(access); err != nil {
		return reject(Invalid, "%v", err)
	}
	old := s.data.Access
	s.data.Access = access
	s.record(by, "set the fleet's access to %d identity providers and %d grants", len(access.Providers), len(access.Grants))
	if req.SignOut || !keepsAll(old.GetProviders(), access.Providers) || !grantsCover(access.Grants, old.GetGrants()) {
		s.reissueMemberList(func(r *api.MemberList) { r.SignOuts++ })
		s.record(by, "ended every session")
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
				includes(after.Users, before.Users) && includes(after.Groups, before.Groups) &&
				(len(after.Users)+len(after.Groups) == 0) == (len(before.Users)+len(before.Groups) == 0) &&
				(len(after.Services) == 0 || len(before.Services) > 0 && includes(after.Services, before.Services))
		}
		if !slices.ContainsFunc(next, covers) {
			return false
		}
	}
	return true
}

func includes(all, some []string) bool {
	return !slices.ContainsFunc(some, func(s string) bool { return !slices.Contains(all, s) })
}
