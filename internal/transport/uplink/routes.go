package uplink

import (
	"slices"
	"sync"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// routes has the links over which a controller has been heard.
type routes struct {
	// detouring is held for the life of a detour, since a controller carries only one for each node.
	detouring wait.Mutex

	mu    sync.Mutex
	links []*link
}

func (r *routes) add(l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.links = append(r.links, l)
}

func (r *routes) remove(l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.links = slices.DeleteFunc(r.links, func(other *link) bool { return other == l })
}

// detours returns the controllers by way of which to look for the leader: those that are in reach, or none if a leader is heard already.
func (r *routes) detours() (via []*api.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.links {
		if l.leads.Load() {
			return nil
		} else if l.via == nil {
			via = append(via, l.controller)
		}
	}
	return via
}
