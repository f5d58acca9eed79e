// Package members has the rules for who belongs to the fleet: nodes, tokens, keys, revocations and people's access.
//
// A name has one key, a host keeps its number, a revocation never ends, and every different member list has a higher version.
// Nodes and member lists are replaced, and never changed.
package members

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/schema"
)

// Services is all that these rules ask of the fleet's services, or tell them.
type Services interface {
	// MoreSecretsOn reports whether some service gives a host a secret that it does not give the other.
	MoreSecretsOn(host, other *api.Node) bool
	// HostsUncounted says that an operator has excluded or retired some hosts, and HostsIncluded that one has ended their exclusion.
	HostsUncounted(hosts *roaring.Bitmap)
	HostsIncluded(hosts *roaring.Bitmap)
	// HostsReturned says that the exclusion of some hosts has ended by itself.
	HostsReturned(hosts *roaring.Bitmap)
	// HostsUndrained says that some hosts are no longer to be drained.
	HostsUndrained(hosts *roaring.Bitmap)
	HostRelabelled(number uint32)
	// ProcessorAdded says that a host has a processor which none of the others has.
	ProcessorAdded()
	StoreRevoked(name string)
	KeysRotated()
}

// A Registry answers questions about the members.
type Registry struct {
	data     *api.Snapshot
	services Services

	*directory
	revoked *revocations
}

// An Editor changes a Registry. A method that returns an error has changed nothing.
type Editor struct {
	*Registry
	audit *orders.Book
}

// Load takes over the parts of a snapshot that are about members, and moves the nodes out of it.
func Load(data *api.Snapshot, services Services) *Registry {
	m := &Registry{data: data, services: services, directory: newDirectory(data.Nodes), revoked: newRevocations(data)}
	data.Nodes = nil
	return m
}

// Fork returns a registry for a copy of the snapshot, which can be edited without affecting the original.
func Fork(m *Registry, data *api.Snapshot, services Services) *Registry {
	return &Registry{data: data, services: services, directory: m.directory.clone(), revoked: newRevocations(data)}
}

// Edit returns an editor that records what it does in a book.
func Edit(m *Registry, audit *orders.Book) Editor { return Editor{m, audit} }

// Follow takes up the changes that a leader has made.
func (m Editor) Follow(changed schema.Changed) {
	for _, n := range changed.Nodes {
		m.put(n)
	}
	if slices.Contains(changed.Fleet, "member_list") || slices.Contains(changed.Fleet, "key_records") {
		m.revoked = newRevocations(m.data)
	}
}
