package servicefile

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ReadAccess parses the access file at path.
func ReadAccess(path string) (*api.Access, error) {
	text, err := load(path)
	if err != nil {
		return nil, err
	}
	return ParseAccess(path, text)
}

// ParseAccess reads an access file, which says who may sign in. docs/REFERENCE.md is the reference. Each error names its line.
//
// A grant that lacks a key is wider than one that has it. So a key with nothing under it is refused, and never taken to be missing.
func ParseAccess(filename string, text []byte) (*api.Access, error) {
	r := &reader{lines: map[string]int{}}
	access := &api.Access{}
	switch documents := r.documents(text); {
	case len(documents) > 1:
		r.note(documents[1].line, "the file must be one YAML document: remove the line with --- above this one")
	case len(documents) == 1:
		documents[0].fields(accessFields(access))
	}
	// A failed template or a cut-off copy looks like this, and would lock everybody out.
	if len(r.problems) == 0 && r.lines["providers"] == 0 {
		r.note(1, "the file has no providers, so nobody could sign in: if that is meant, write `providers: []`")
	} else if len(r.problems) == 0 && len(access.Providers) > 0 && r.lines["grants"] == 0 {
		r.note(1, "the file has no grants, so nobody could sign in: if that is meant, write `grants: []`")
	}
	if len(r.problems) > 0 {
		return nil, r.errorIn(filename)
	}

	note := func(list string, index int, err error) {
		if err != nil {
			r.note(r.lines[fmt.Sprintf("%s[%d]", list, index)], "%v", err)
		}
	}
	fleet.FillAccessDefaults(access)
	for i := range access.Providers {
		note("providers", i, fleet.CheckProvider(access, i))
	}
	for i, grant := range access.Grants {
		note("grants", i, fleet.CheckGrant(access, grant))
	}
	return access, r.errorIn(filename)
}

func accessFields(a *api.Access) fields {
	return fields{
		// A list of OpenID Connect providers.
		"providers": unlessEmpty(sections(&a.Providers, providerFields)),
		// A list of rules that give roles. Leaving a key out widens a grant, so an empty key is refused.
		"grants": unlessEmpty(sections(&a.Grants, grantFields)),
	}
}

func providerFields(p *api.Provider) fields {
	return fields{
		// What grants call it.
		"name": text(&p.Name),
		// Its URL, exactly as in its tokens. The controllers must reach it.
		"issuer": text(&p.Issuer),
		// The client with which people sign in.
		"client_id": text(&p.ClientId),
		// What a token's `aud` must name. Default: `client_id`.
		"audience": text(&p.Audience),
		// Some providers need `groups` too. Default: `[openid, email, profile]`.
		"scopes": func(v value) { p.Scopes = v.texts() },
		// The claim that names the caller. `email` counts only with `email_verified`. Default: `email`, or `sub` without a `client_id`.
		"user_claim": text(&p.UserClaim),
		// The claim that lists the caller's groups. Default: `groups`.
		"groups_claim": text(&p.GroupsClaim),
		// How long a sign-in lasts; `24h` at most. Default: `10h`, or `1h` without a `client_id`.
		"session": positiveMillis(&p.SessionMs),
		// How often the provider is asked about a person, with a refresh token. If it gives none, make this as long as `session`. Default: `5m`.
		"recheck": positiveMillis(&p.RecheckMs),
		// The root certificates of its server, in PEM. Default: the system's.
		"ca": text(&p.Ca),
	}
}

func grantFields(g *api.RoleGrant) fields {
	return fields{
		// Whose tokens it applies to. Default: the only one.
		"provider": text(&g.Provider),
		// The caller must be one of these, or in one of `groups`.
		"users": func(v value) { g.Users = v.texts() },
		// See `users`.
		"groups": func(v value) { g.Groups = v.texts() },
		// The services that the role is for. Default: all.
		"services": func(v value) { g.Services = v.texts() },
		// `view`, `deploy` or `admin`. A caller has the highest that any grant gives.
		"role": func(v value) { g.Role, _ = fleet.ParseRole(v.text()) }, // CheckGrant reports a wrong one.
		// The token must have all of these, with exactly these values.
		"claims": func(v value) {
			if v.isEmpty() {
				v.complain("is empty: name a claim, or leave it out")
			}
			g.Claims = map[string]string{}
			for claim, entry := range v.entries() {
				g.Claims[claim] = entry.text()
			}
		},
	}
}

// unlessEmpty is for a list that may be empty, if it is written as [].
func unlessEmpty(read func(value)) func(value) {
	return func(v value) {
		if v.isNull() {
			v.complain("has nothing under it, so nobody could sign in: if that is meant, write `%s: []`", v.path)
		} else if !v.isList() || !v.isEmpty() {
			read(v)
		}
	}
}
