package fleet

import (
	"errors"
	"fmt"

	"github.com/fleetwave/fleetwave/api"
)

// NeedsOwnToken reports whether each node of a role needs a token with its name. Every relay and store has a link to each controller
// and a place in the member list, and two of them can vouch for each other.
func NeedsOwnToken(role api.Role) bool {
	return role == api.Role_ROLE_RELAY || role == api.Role_ROLE_STORE
}

// CheckTokenRequest refuses a token that would give a thief more than its maker has asked for in so many words.
func CheckTokenRequest(r *api.CreateTokenRequest) error {
	forHosts, hasLabels := r.Role == api.Role_ROLE_HOST, len(r.Labels.GetLabels()) > 0
	switch {
	case r.AnyHost && !forHosts:
		return errors.New("--any-host is only for the role host")
	case r.AnyHost && hasLabels:
		return errors.New("give --label or --any-host, but not both")
	case forHosts && !r.AnyHost && !hasLabels:
		return errors.New("say which hosts the token is for, as in --label region=us-east --label tier=web, " +
			"or give --any-host: its holder can then get every service's builds and secrets")
	case NeedsOwnToken(r.Role) && r.Name == "":
		return fmt.Errorf("each %s needs a token of its own: give --name, with the name under which it is to enrol", RoleName(r.Role))
	}
	return CheckSelector("--label", r.Labels)
}

// TokenRequestFor asks for the widest token with which a node can enrol, for a fleet that is made all at once and holds nothing of
// value. Unless the role needs its own tokens, it serves the role's other nodes too, and that many hosts.
func TokenRequestFor(role api.Role, name string, hosts int) *api.CreateTokenRequest {
	request := &api.CreateTokenRequest{Role: role}
	if role == api.Role_ROLE_HOST {
		request.AnyHost, request.MaxHosts = true, uint32(hosts)
	} else if NeedsOwnToken(role) {
		request.Name = name
	}
	return request
}
