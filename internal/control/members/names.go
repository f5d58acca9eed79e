package members

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Every name stays in the state for good, even that of a host that has left. So that a stolen token cannot fill the controllers' memory,
// each token has a budget for the names that it adds. The budget is not the fleet's, or a thief could keep everybody else out.
const (
	namesBudget = 16 << 20
	// A token for hosts has enough to set up a large fleet, and more for each host that it is allowed.
	hostNamesBudget, budgetPerAllowedHost = 64 << 20, 1 << 10
	// minNameBytes is what the shortest name counts as, since it takes far more in memory than in a snapshot.
	minNameBytes = 160

	// MaxServersPerToken is small, since each relay or store is in every node's member list, and has a link to each controller.
	MaxServersPerToken = 32
)

// countName charges a new name to its token.
func (reg *Registry) countName(token *api.Token, n *api.Node) {
	token.EnrolledBytes += uint64(max(proto.Size(n), minNameBytes))
	if isServer(n.Role) {
		token.Servers = append(reg.serversOf(token), n.Name)
	}
}

// serversOf leaves out those that an admin has retired, which give their places back.
func (reg *Registry) serversOf(token *api.Token) []string {
	return slices.DeleteFunc(slices.Clone(token.Servers), func(name string) bool { return reg.byName[name].GetRetired() })
}

// checkRoomForName refuses a further name.
func (reg *Registry) checkRoomForName(token *api.Token) error {
	budget := uint64(namesBudget)
	if token.Role == api.Role_ROLE_HOST {
		budget = hostNamesBudget + budgetPerAllowedHost*uint64(token.MaxHosts)
	}
	if token.EnrolledBytes < budget && len(reg.serversOf(token)) < MaxServersPerToken {
		return nil
	}
	return rejection.Deniedf("the token has enrolled as many names as one may: make another with `fleetwave token create --role %s`",
		fleet.RoleName(token.Role))
}
