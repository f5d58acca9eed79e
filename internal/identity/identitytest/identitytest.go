// Package identitytest makes real credentials, in memory, for tests.
package identitytest

import (
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/identity"
)

// A Fleet is an authority, and the identities that it has made. It is safe for concurrent use.
type Fleet struct {
	*identity.Authority
	t testing.TB

	mu      sync.Mutex
	roster  *api.Roster
	members []*identity.Identity
}

// NewFleet founds a fleet whose roster is empty.
func NewFleet(t testing.TB) *Fleet {
	return &Fleet{Authority: identity.NewAuthority(), t: t, roster: &api.Roster{}}
}

// Identity makes a key and a certificate for the node, with the present roster.
func (f *Fleet) Identity(n *api.Node) *identity.Identity {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	id, err := f.NewIdentity(n, f.Sign(f.roster))
	if err != nil {
		f.t.Fatal(err)
	}
	f.members = append(f.members, id)
	return id
}

// SetServers gives every identity a new roster with these servers. Their addresses need not be those in their
// certificates, so a test can listen on port 0 first.
func (f *Fleet) SetServers(servers ...*api.Node) {
	f.ChangeRoster(func(r *api.Roster) { r.Servers = servers })
}

// Revoke gives every identity a new roster that revokes this one.
func (f *Fleet) Revoke(id *identity.Identity) {
	f.ChangeRoster(func(r *api.Roster) { r.RevokedKeys = append(r.RevokedKeys, id.Node().PublicKey) })
}

// ChangeRoster gives every identity the next version of the roster.
func (f *Fleet) ChangeRoster(change func(*api.Roster)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.roster.Version++
	change(f.roster)
	signed := f.Sign(f.roster)
	for _, id := range f.members {
		if err := id.AdoptRoster(signed); err != nil {
			f.t.Error(err)
		}
	}
}

// At returns the identity's node as it is reached at an address.
func At(id *identity.Identity, address string) *api.Node {
	n := proto.CloneOf(id.Node())
	n.Address = address
	return n
}
