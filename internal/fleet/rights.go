package fleet

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// A session is how long the certificate from one sign-in lasts. A person's lasts a working day, and a CI job's an hour.
	personSession, jobSession = 10 * time.Hour, time.Hour
	maxSession                = 24 * time.Hour

	maxProviders = 16
	// maxScopedServices keeps a certificate small enough for a handshake.
	maxScopedServices = 100
)

// RoleFor returns the role that a node has for one service or, if service is empty, for the fleet as a whole. The
// operators' roles are numbered in order of power.
func RoleFor(n *api.Node, service string) api.Role {
	if n.GetScope() == nil {
		return n.GetRole()
	}
	return max(n.Scope.Everywhere, n.Scope.Services[service])
}

// GiveRole adds a role for some services, or for all if none is named, to those that an operator has.
func GiveRole(n *api.Node, role api.Role, services []string) {
	if n.Scope == nil {
		n.Scope = &api.Scope{Everywhere: n.Role, Services: map[string]api.Role{}}
	}
	if len(services) == 0 {
		n.Scope.Everywhere = max(n.Scope.Everywhere, role)
	}
	for _, service := range services {
		n.Scope.Services[service] = max(n.Scope.Services[service], role)
	}
	maps.DeleteFunc(n.Scope.Services, func(_ string, r api.Role) bool { return r <= n.Scope.Everywhere })
	n.Role = max(n.Role, role)
	if len(n.Scope.Services) == 0 {
		n.Scope = nil
	}
}

// DescribeRights says what an operator may do, as in "deploy for search; view for every service".
func DescribeRights(n *api.Node) string {
	var parts []string
	for _, role := range []api.Role{api.Role_ROLE_DEPLOY, api.Role_ROLE_VIEW} {
		services := slices.Sorted(maps.Keys(n.GetScope().GetServices()))
		services = slices.DeleteFunc(services, func(service string) bool { return n.Scope.Services[service] != role })
		if len(services) > 0 {
			parts = append(parts, RoleName(role)+" for "+strings.Join(services, ", "))
		}
	}
	if role := RoleFor(n, ""); role != api.Role_ROLE_UNSPECIFIED {
		parts = append(parts, RoleName(role)+" for every service")
	}
	return strings.Join(parts, "; ")
}

// CheckScope reports why a role cannot be limited to these services.
func CheckScope(role api.Role, services []string) error {
	switch {
	case len(services) == 0:
		return nil
	case role != api.Role_ROLE_VIEW && role != api.Role_ROLE_DEPLOY:
		// An admin writes service files, and a service file can run a program as root on any host.
		return errors.New("only the roles view and deploy can be limited to services")
	case len(services) > maxScopedServices:
		return fmt.Errorf("a role can be limited to %d services at most", maxScopedServices)
	}
	var problems []error
	for _, service := range services {
		problems = append(problems, CheckName("service", service))
	}
	return errors.Join(problems...)
}

// defaultRecheck is how long a person keeps their roles after the identity provider has last vouched for them.
const defaultRecheck = 5 * time.Minute

// Recheck returns how often a provider's sessions must be renewed, or false if they need not be. A CI job has nothing to renew one with.
func Recheck(p *api.Provider) (time.Duration, bool) {
	every := defaultRecheck
	if p.RecheckMs != 0 {
		every = Millis(p.RecheckMs)
	}
	return every, p.ClientId != "" && every < Millis(p.SessionMs)
}

// FillAccessDefaults fills in what an access file may leave out.
func FillAccessDefaults(access *api.Access) {
	for _, p := range access.Providers {
		session, userClaim := jobSession, "sub"
		if p.ClientId != "" {
			session, userClaim = personSession, "email"
		}
		setDefault(&p.Audience, p.ClientId)
		setDefault(&p.UserClaim, userClaim)
		setDefault(&p.GroupsClaim, "groups")
		setDefault(&p.SessionMs, session.Milliseconds())
		if len(p.Scopes) == 0 && p.ClientId != "" {
			p.Scopes = []string{"openid", "email", "profile"}
		}
	}
	if len(access.Providers) == 1 {
		for _, grant := range access.Grants {
			setDefault(&grant.Provider, access.Providers[0].Name)
		}
	}
}

func setDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

// CheckAccess reports every mistake in an access file whose defaults have been filled in.
func CheckAccess(access *api.Access) error {
	if len(access.Providers) > maxProviders {
		return fmt.Errorf("a fleet may have %d providers at most", maxProviders)
	}
	var problems []error
	for i := range access.Providers {
		if err := CheckProvider(access, i); err != nil {
			problems = append(problems, fmt.Errorf("provider %d: %w", i+1, err))
		}
	}
	for i, grant := range access.Grants {
		if err := CheckGrant(access, grant); err != nil {
			problems = append(problems, fmt.Errorf("grant %d: %w", i+1, err))
		}
	}
	return errors.Join(problems...)
}

// CheckProvider reports the first mistake in the provider with that index.
func CheckProvider(access *api.Access, index int) error {
	p := access.Providers[index]
	clashes := func(other *api.Provider) bool {
		return other.Name == p.Name || (other.Issuer == p.Issuer && other.Audience == p.Audience)
	}
	switch {
	case !isSafeIssuer(p.Issuer):
		return fmt.Errorf("issuer %q must be an https URL (http is allowed only on loopback)", p.Issuer)
	case p.Audience == "":
		return errors.New("give client_id for a provider of people, or audience for one of CI jobs")
	case p.Ca != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(p.Ca)):
		return errors.New("ca must be the certificates themselves, in PEM, and not the name of a file")
	case p.RecheckMs != 0 && p.ClientId == "":
		return errors.New("recheck needs a client_id, since a CI job's session cannot be renewed")
	case p.RecheckMs != 0 && (p.RecheckMs < 2000 || p.RecheckMs > maxSession.Milliseconds()):
		return fmt.Errorf("recheck must be from 2s to %v", maxSession)
	case p.SessionMs < 1000 || Millis(p.SessionMs) > maxSession:
		return fmt.Errorf("session must be from 1s to %v", maxSession)
	case slices.ContainsFunc(access.Providers[:index], clashes):
		return errors.New("an earlier provider has the same name, or the same issuer and audience")
	}
	return CheckName("name", p.Name)
}

func isSafeIssuer(issuer string) bool {
	u, err := url.Parse(issuer)
	if err != nil || u.Host == "" {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (u.Hostname() == "localhost" || ip.IsLoopback())
}

// CheckGrant reports the first mistake in a grant.
func CheckGrant(access *api.Access, grant *api.RoleGrant) error {
	switch {
	case !slices.ContainsFunc(access.Providers, func(p *api.Provider) bool { return p.Name == grant.Provider }):
		return fmt.Errorf("provider %q is not among the providers", grant.Provider)
	case !IsOperator(grant.Role):
		return errors.New("role must be view, deploy or admin")
	case len(grant.Users)+len(grant.Groups)+len(grant.Claims) == 0:
		// Anybody on the internet can get a token from a public provider.
		return errors.New("name the users, groups or claims that get the role")
	}
	return CheckScope(grant.Role, grant.Services)
}

// An Account is what a verified ID token says about its holder.
type Account struct {
	Provider, User string
	Groups         []string
	Claims         map[string]string
	// WhyNoGroups is set if the token does not say which groups its holder is in.
	WhyNoGroups string
}

// MayLackGroups reports whether some grant of the account's provider goes by groups, and the token says nothing of those.
func (a Account) MayLackGroups(access *api.Access) bool {
	return a.WhyNoGroups != "" && slices.ContainsFunc(access.GetGrants(), func(grant *api.RoleGrant) bool {
		return grant.Provider == a.Provider && len(grant.Groups) > 0
	})
}

// Operator returns the node that an account signs in as, with the roles that the grants give it. Its role is
// unspecified if they give none.
func (a Account) Operator(access *api.Access) *api.Node {
	n := &api.Node{Name: a.nodeName(access)}
	for _, grant := range access.GetGrants() {
		if a.matches(grant) {
			GiveRole(n, grant.Role, grant.Services)
		}
	}
	return n
}

func (a Account) matches(grant *api.RoleGrant) bool {
	for claim, want := range grant.Claims {
		if got, ok := a.Claims[claim]; !ok || got != want {
			return false
		}
	}
	named := slices.Contains(grant.Users, a.User) ||
		slices.ContainsFunc(a.Groups, func(group string) bool { return slices.Contains(grant.Groups, group) })
	return grant.Provider == a.Provider && (named || len(grant.Users)+len(grant.Groups) == 0)
}

// nodeName is how the account appears in the record of orders. No two accounts have the same name, and each name has an @,
// which those of key files have not. There are three forms:
//
//   - ann@example.com, for an address from the fleet's first provider of people. Another provider could claim any address.
//   - ann@ci, for a plain user name. There is no dot after the @, so it is nobody's address.
//   - repo-search-ref-main@ci@0123456789abcdef, for any other. It ends in a hash of the account, after a second @.
func (a Account) nodeName(access *api.Access) string {
	providers := access.GetProviders()
	first := slices.IndexFunc(providers, func(p *api.Provider) bool { return p.ClientId != "" })
	name, isAddress := a.User, strings.Contains(a.User, "@")
	if !isAddress {
		name += "@" + a.Provider
	}
	_, domain, _ := strings.Cut(name, "@")
	if CheckName("", name) == nil && !strings.Contains(domain, "@") && strings.Contains(domain, ".") == isAddress &&
		(!isAddress || first >= 0 && providers[first].Name == a.Provider) {
		return name
	}

	user, domain, _ := strings.Cut(strings.Map(func(r rune) rune {
		if CheckName("", "a"+string(r)) != nil {
			return '-'
		}
		return r
	}, name), "@")
	hash := sha256.Sum256([]byte(a.Provider + " " + a.User))
	return fmt.Sprintf("%.78s@%.31s@%x", cmp.Or(strings.TrimLeft(user, "._-"), "user"), domain, hash[:8])
}

// NeedsRecord reports whether a certificate's holder has rights only while the controllers have its key on record. Other nodes
// cannot give orders, and outlast a restore.
func NeedsRecord(n *api.Node) bool {
	return n.GetSession() == nil && (IsOperator(n.GetRole()) || n.GetRole() == api.Role_ROLE_BUILDER)
}

// IsForgotten reports whether a member list shows that a restore has lost the record which a certificate's holder needs.
func IsForgotten(list *api.MemberList, n *api.Node) bool {
	return NeedsRecord(n) && HasForgottenKey(list, n)
}

// LastRestore returns a number that rises whenever a member list shows that the controllers have lost records. It is zero until then.
func LastRestore(list *api.MemberList) (last uint64) {
	for _, lost := range list.GetForgottenSerials() {
		last = max(last, lost.Last)
	}
	return last
}

// HasForgottenKey reports whether a node got its key in entries that a restore has lost.
func HasForgottenKey(list *api.MemberList, n *api.Node) bool {
	return slices.ContainsFunc(list.GetForgottenSerials(), func(r *api.SerialRange) bool {
		return r.First <= n.KeySerial && n.KeySerial <= r.Last
	})
}
