package members

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that a thief has made up with a stolen token looks like any other. So a token is limited in how many hosts it can add,
// and in what those can get by saying where they are.

// DefaultMaxHosts is the most hosts that can never outvote a real one: with that one, a success can do without none of them.
const DefaultMaxHosts = 198

// countAgainst uses up one of a token's places for a new host.
func (reg Editor) countAgainst(token *api.Token, host *api.Node) {
	if host.Role != api.Role_ROLE_HOST {
		return
	}
	hosts := fleet.Hosts(token.Hosts)
	hosts.Add(host.Number)
	token.Hosts = fleet.EncodeHosts(hosts)
	if token.Name == "" && reg.checkRoomOn(token) != nil {
		reg.RecordRoutine(host.Name, "took the last of its token's %d places", token.MaxHosts)
	}
}

// checkRoomOn refuses a further host. One that has left, or been retired, has given its place back.
func (reg *Registry) checkRoomOn(token *api.Token) error {
	hosts, most := fleet.Hosts(token.Hosts), uint64(token.MaxHosts)
	if hosts.GetCardinality() >= most && hosts.AndCardinality(reg.AllHosts()) >= most {
		return rejection.Deniedf("the token has enrolled all of its %d hosts: make another with `fleetwave token create --role host --hosts N`", most)
	}
	return nil
}

// checkChosenLabels refuses a host that would get a secret only by a region, rack or name that its token leaves it to choose. A token
// without labels is meant for any host.
func (reg *Registry) checkChosenLabels(token *api.Token, host *api.Node) error {
	if len(token.Labels.GetLabels()) == 0 {
		return nil
	}
	named := &api.Node{Name: token.Name, Labels: host.Labels}
	if token.Labels.Labels["name"] != nil {
		named.Name = host.Name
	}
	if token.Labels.Labels["region"] != nil {
		named.Region = host.Region
	}
	if token.Labels.Labels["rack"] != nil {
		named.Rack = host.Rack
	}
	if reg.services.GivesMoreSecrets(host, named) {
		return rejection.Deniedf("this host would get a secret by its region, rack or name, and the token is only for %s: "+
			"make one that names those too, such as with --label region=%s", fleet.DescribeSelector(token.Labels), host.Region)
	}
	return nil
}
