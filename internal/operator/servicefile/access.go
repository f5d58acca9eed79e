package servicefile

import (
	"errors"
	"fmt"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/parser"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// accessFile is the YAML that docs/ACCESS.md describes.
type accessFile struct {
	Providers []struct {
		Name        string        `yaml:"name"`
		Issuer      string        `yaml:"issuer"`
		ClientID    string        `yaml:"client_id"`
		Audience    string        `yaml:"audience"`
		Scopes      []string      `yaml:"scopes"`
		UserClaim   string        `yaml:"user_claim"`
		GroupsClaim string        `yaml:"groups_claim"`
		Session     time.Duration `yaml:"session"`
		CA          string        `yaml:"ca"`
	} `yaml:"providers"`
	Grants []struct {
		Provider string            `yaml:"provider"`
		Users    []string          `yaml:"users"`
		Groups   []string          `yaml:"groups"`
		Claims   map[string]string `yaml:"claims"`
		Role     string            `yaml:"role"`
		Services *[]string         `yaml:"services"`
	} `yaml:"grants"`
}

// ParseAccess reads an access file, which says who may sign in. Each error names its line.
func ParseAccess(name string, text []byte) (*api.Access, error) {
	var file accessFile
	if err := yaml.UnmarshalWithOptions(text, &file, yaml.Strict()); err != nil {
		if located, ok := errors.AsType[yaml.Error](err); ok {
			return nil, fmt.Errorf("%s:%d: %s", name, located.GetToken().Position.Line, located.GetMessage())
		}
		return nil, fmt.Errorf("%s: %w", name, err)
	}

	var problems []error
	note := func(list string, index int, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("%s:%d: %w", name, lineOfEntry(text, list, index), err))
		}
	}
	access := &api.Access{}
	for _, p := range file.Providers {
		access.Providers = append(access.Providers, &api.Provider{
			Name: p.Name, Issuer: p.Issuer, ClientId: p.ClientID, Audience: p.Audience, Scopes: p.Scopes,
			UserClaim: p.UserClaim, GroupsClaim: p.GroupsClaim, SessionMs: p.Session.Milliseconds(), Ca: p.CA,
		})
	}
	for i, g := range file.Grants {
		role, _ := fleet.ParseRole(g.Role) // CheckGrant reports a wrong one.
		grant := &api.RoleGrant{Provider: g.Provider, Users: g.Users, Groups: g.Groups, Claims: g.Claims, Role: role}
		if g.Services != nil {
			if grant.Services = *g.Services; len(grant.Services) == 0 {
				note("grants", i, errors.New("services is empty: name some, or leave the key out to mean every service"))
			}
		}
		access.Grants = append(access.Grants, grant)
	}
	fleet.FillAccessDefaults(access)
	for i := range access.Providers {
		note("providers", i, fleet.CheckProvider(access, i))
	}
	for i, grant := range access.Grants {
		note("grants", i, fleet.CheckGrant(access, grant))
	}
	return access, errors.Join(problems...)
}

func lineOfEntry(text []byte, list string, index int) int {
	file, err := parser.ParseBytes(text, 0)
	if err != nil {
		return 1
	}
	entry, err := new(yaml.PathBuilder).Root().Child(list).Index(uint(index)).Build().FilterFile(file)
	if err != nil {
		return 1
	}
	return entry.GetToken().Position.Line
}
