// Package identitytest makes real credentials, in memory, for tests.
package identitytest

import (
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A Fleet is an authority, and the identities that it has made. It is safe for concurrent use.
type Fleet struct {
	*identity.Authority
	t testing.TB

	mu         sync.Mutex
	memberList *api.MemberList
	members    []*identity.Identity
}

// NewFleet founds a fleet whose member list is empty.
func NewFleet(t testing.TB) *Fleet {
	return &Fleet{Authority: identity.NewAuthority(), t: t, memberList: &api.MemberList{}}
}

// Identity makes a key and a certificate for the node, with the present member list.
func (f *Fleet) Identity(n *api.Node) *identity.Identity {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	id, err := f.NewIdentity(n, f.Sign(f.memberList))
	if err != nil {
		f.t.Fatal(err)
	}
	f.members = append(f.members, id)
	return id
}

// SetServers gives every identity a new member list with these servers. Their addresses need not be those in their
// certificates, so a test can listen on port 0 first.
func (f *Fleet) SetServers(servers ...*api.Node) {
	f.ChangeMemberList(func(r *api.MemberList) { r.Servers = servers })
}

// Revoke gives every identity a new member list that revokes this one.
func (f *Fleet) Revoke(id *identity.Identity) {
	f.ChangeMemberList(func(r *api.MemberList) { r.RevokedKeys = append(r.RevokedKeys, id.Node().PublicKey) })
}

// ChangeMemberList gives every identity the next version of the member list.
func (f *Fleet) ChangeMemberList(change func(*api.MemberList)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.memberList.Version++
	change(f.memberList)
	signed := f.Sign(f.memberList)
	for _, id := range f.members {
		if err := id.AdoptMemberList(signed); err != nil {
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
