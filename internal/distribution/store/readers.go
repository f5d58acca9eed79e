package store

import (
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// updateReaders tells the swarm which hosts may fetch each build. It goes by what the store saves, so that one which restarts
// serves its hosts without a leader. The caller holds s.mu.
func (s *store) updateReaders() {
	for service, encoded := range s.retention.seen.Hosts {
		if hosts := new(api.Selector); proto.Unmarshal(encoded, hosts) == nil {
			s.swarm.SetHosts(service, hosts)
		}
	}
	s.swarm.SetServices(s.retention.toSave().Services)
}

// noteHosts remembers the hosts of the catalogue's services. Those of other services stay, for the builds that a restore has forgotten.
func (s *seen) noteHosts(c *api.Catalogue) {
	if s.Hosts == nil {
		s.Hosts = map[string][]byte{}
	}
	for _, entry := range c.Builds {
		s.Hosts[entry.Service], _ = proto.MarshalOptions{Deterministic: true}.Marshal(c.Hosts[entry.Service]) // It was parsed.
	}
}
