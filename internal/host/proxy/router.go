// Package proxy passes a service's clients to whichever of its programs is serving.
//
// A Front is an address that clients connect to, a Backend is an address at which one program listens, and the Router
// says which backend gets new clients. A front can pass whole connections (tcp.go), pass single requests (http.go),
// have the kernel steer connections past it (steer.go), or let a program inherit a socket on the same address (group.go).
// Front.SetKind chooses among these, so a new kind begins there.
package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// retryEvery is how often a waiting client is offered to the backend again, if no switch wakes it sooner.
const retryEvery = 100 * time.Millisecond

// A Router sends new clients to one backend at a time, and keeps them waiting while there is none. It is safe for
// concurrent use.
type Router struct {
	*routes
	// address is that of the front which uses this router, and named says that it was opened for a named port.
	address string
	named   bool
	// portName is that of the port which the front has last served. It is empty for the main port, and nil until there has been one.
	portName atomic.Pointer[string]
	// closed is set when that front has closed. Its last clients wait only for a backend that is expected.
	closed atomic.Bool
	// parting is set while that front keeps no connection alive.
	parting atomic.Bool

	versions versions
}

// routes is what the routers of a service's fronts share, so that one switch moves all of its ports.
type routes struct {
	mu       sync.Mutex
	backend  *Backend      // nil while nothing serves
	switched chan struct{} // closed and replaced at each switch
	// expected is set from the removal of a backend until the next switch.
	expected bool
	// holdUntil is the boot time until which waiting does not count towards a client's limit. A switch clears it.
	holdUntil time.Duration
	// advertised has the path that the http fronts answer themselves, or is nil.
	advertised atomic.Pointer[api.Advertise]
}

// NewRouter returns a router that has no backend.
func NewRouter() *Router { return &Router{routes: &routes{switched: make(chan struct{})}} }

// For returns the router for the front at an address. If the serving program has no port for that address, the clients of
// a former main address go to its main port, and those of a named port to its port of that name, if it has one.
func (r *Router) For(address string, named bool) *Router {
	return &Router{routes: r.routes, address: address, named: named}
}

// offerTo offers a client to the right one of a program's ports.
func (r *Router) offerTo(program *Backend, offer func(*Backend) bool) bool {
	defer program.clients.Done()
	port := r.portOf(program)
	return port != nil && offer(port)
}

// portOf returns nil if the program has no port for this router's clients.
func (r *Router) portOf(program *Backend) *Backend {
	if port := program.byAddress[r.address]; port != nil {
		return port
	}
	switch name := r.portName.Load(); {
	case name == nil && r.named:
		return nil
	case name == nil || *name == "":
		return program
	default:
		return program.byName[*name]
	}
}

// Switch sends new clients to the backend, and reports whether it did. The process may be frozen at any point, so
// permitted is called after the change, which is undone if it returns false. No client can see the state in between.
func (r *Router) Switch(next *Backend, permitted func() bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	previous := r.backend
	r.backend = next
	if !permitted() {
		r.backend = previous
		return false
	}
	if next != nil {
		r.Advertise(next.run)
	}
	r.holdUntil, r.expected = 0, false
	close(r.switched)
	r.switched = make(chan struct{})
	return true
}

// Clear removes the backend. New clients wait for the next switch.
func (r *Router) Clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.backend, r.expected = nil, true
}

// End removes the backend for good. The last clients of closed fronts are turned away.
func (r *Router) End() { r.Switch(nil, func() bool { return true }) }

// HoldUntil lets clients wait until the given boot time, and then for fleet.HoldClients as usual.
func (r *Router) HoldUntil(until time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holdUntil = until
}

// route offers a client to the backend until one takes it, and reports whether one did. The client waits while there
// is no backend or the backend refuses, because a program that has crashed is usually replaced within moments.
func (r *Router) route(ctx context.Context, offer func(*Backend) (taken bool)) bool {
	for left := fleet.HoldClients; left > 0; {
		r.mu.Lock()
		backend, expected, switched := r.backend, r.expected, r.switched
		if backend != nil {
			backend.clients.Add(1) // under the lock, so that a drain which follows a switch counts this client
		}
		if backend != nil || clock.Boot() >= r.holdUntil {
			left -= retryEvery
		}
		r.mu.Unlock()

		if backend != nil && r.offerTo(backend, offer) {
			return true
		} else if r.closed.Load() && !expected && (backend == nil || r.portOf(backend) == nil) {
			return false
		}
		select {
		case <-switched:
		case <-time.After(retryEvery):
		case <-ctx.Done():
			return false
		}
	}
	return false
}
