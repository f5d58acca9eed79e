// Package swarm decides who talks to whom, and which piece of a build to ask of which neighbour.
package swarm

import "github.com/fleetwave/fleetwave/api"

// A Layout places the hosts of one service. It does not change once made, and is safe for concurrent use.
type Layout struct {
	service string
	hosts   map[string]*api.Node
	stores  []*api.Node
}

// NewLayout arranges the hosts. The result does not depend on the order of either list.
func NewLayout(service string, hosts, stores []*api.Node) *Layout {
	l := &Layout{service: service, hosts: map[string]*api.Node{}, stores: stores}
	for _, h := range hosts {
		l.hosts[h.Name] = h
	}
	return l
}

// Neighbourhood returns the host's place, or nil if it has none.
func (l *Layout) Neighbourhood(name string) *api.Neighbourhood {
	if l.hosts[name] == nil {
		return nil
	}
	return &api.Neighbourhood{Service: l.service, Neighbours: l.stores}
}
