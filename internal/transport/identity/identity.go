// Package identity holds a node's credentials and what it trusts: its key and certificate, the fleet's root
// certificates, the signed member list with its revoked keys, and the tokens with which nodes join.
//
// A node's certificate describes it fully (role, name, region, rack, labels, number, address), so a peer learns all of
// that from the TLS handshake.
package identity

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// An Identity is one node's credentials. It is safe for concurrent use. The messages that it returns are shared, and
// must not be changed.
type Identity struct {
	dir string // empty if it lives in memory only
	key ed25519.PrivateKey

	roots      atomic.Pointer[rootChain]
	learnt     chan struct{}             // signalled when roots grows
	authority  atomic.Pointer[Authority] // nil unless this is a controller
	holder     atomic.Pointer[holder]
	memberList atomic.Pointer[memberList]
	address    atomic.Pointer[string] // as given to Advertise, or nil
	bind       atomic.Pointer[string] // as given to AdvertiseBind, or nil

	adopting sync.Mutex // orders the changes to the member list
	saving   sync.Mutex // orders the writes to the folder
	// savedList is the member list that a restart would find. resaving is set during and just after a further try to save a newer one.
	savedList atomic.Pointer[memberList]
	resaving  atomic.Bool

	mu      sync.Mutex
	watches map[*revocationWatch]struct{} // the calls of AfterRevoked that have neither fired nor been stopped
}

// A holder is the part of an identity that a renewal replaces: the certificate and what comes with it.
type holder struct {
	node     *api.Node
	chain    *tls.Certificate
	expires  time.Time
	proofKey []byte
	renewal  []byte
}

// New returns an identity that lives in memory only. The roots are oldest first.
func New(key ed25519.PrivateKey, roots []*x509.Certificate, c *api.Credentials) (*Identity, error) {
	id := &Identity{key: key, learnt: make(chan struct{}, 1)}
	id.roots.Store(new(rootChain(roots)))
	id.memberList.Store(&memberList{MemberList: &api.MemberList{}, replaced: make(chan struct{})})
	id.savedList.Store(id.memberList.Load())
	return id, id.AdoptCredentials(c)
}

// Node describes this node, as its certificate does.
func (id *Identity) Node() *api.Node { return id.holder.Load().node }

// Advertise says at which address this node is to be reached from now on.
func (id *Identity) Advertise(address string) { id.address.Store(&address) }

// AdvertiseBind says what this host's Node.bind is to be from now on.
func (id *Identity) AdvertiseBind(ip string) { id.bind.Store(&ip) }

// BindToTell returns the Node.bind that a renewal is to name, or nil if this node neither has one nor is to get one.
func (id *Identity) BindToTell() *string {
	if bind := id.bind.Load(); bind != nil && *bind+id.Node().Bind != "" {
		return bind
	}
	return nil
}

// HasMoved reports whether the certificate lacks an address that has been advertised.
func (id *Identity) HasMoved() bool {
	bind := id.BindToTell()
	return id.MovedTo() != "" || bind != nil && *bind != id.Node().Bind
}

// MovedTo returns the advertised address until the node has a certificate for it, and otherwise "".
func (id *Identity) MovedTo() string {
	if address := id.address.Load(); address != nil && *address != id.Node().Address {
		return *address
	}
	return ""
}

// ProofKey is what a host proves its health with.
func (id *Identity) ProofKey() []byte { return id.holder.Load().proofKey }

// Certificate is what the node presents in a handshake.
func (id *Identity) Certificate() *tls.Certificate { return id.holder.Load().chain }

// Expires returns the end of the certificate's validity.
func (id *Identity) Expires() time.Time { return id.holder.Load().expires }

// Expired reports whether the certificate is past its end.
func (id *Identity) Expired() bool { return clock.Wall().After(id.Expires()) }

// AsAdmin returns an admin's credentials, in memory, for the holder of a controller's identity. That has the fleet's key, so this
// gives nothing away. They have the controller's name and key, so its removal revokes them too.
func (id *Identity) AsAdmin() (*Identity, error) {
	admin := &api.Node{Name: id.Node().Name, Role: api.Role_ROLE_ADMIN, PublicKey: id.Node().PublicKey}
	credentials, err := id.Authority().Credentials(admin, id.SignedMemberList())
	if err != nil {
		return nil, err
	}
	return New(id.key, *id.roots.Load(), credentials)
}

// Authority is nil unless this is a controller. A rotation replaces it.
func (id *Identity) Authority() *Authority { return id.authority.Load() }

// Dir is the folder in which the credentials are kept, if any.
func (id *Identity) Dir() string { return id.dir }

// AdoptCredentials takes a new certificate for the same key. Later handshakes use it, even if it cannot be saved.
func (id *Identity) AdoptCredentials(c *api.Credentials) error {
	cert, err := x509.ParseCertificate(c.GetCertificate())
	if err != nil {
		return fmt.Errorf("reading the certificate: %w", err)
	}
	var unsaved error
	if c.MemberList != nil {
		unsaved = id.AdoptMemberList(c.MemberList)
		if _, ok := errors.AsType[*fs.PathError](unsaved); unsaved != nil && !ok {
			return unsaved
		}
	}
	// Do not check the dates here. A node with a wrong clock must still start, so that its peers can tell it what is
	// wrong.
	roots := *id.roots.Load()
	node, err := issuedBy(roots, cert)
	if err != nil {
		return err
	}
	if !id.key.Public().(ed25519.PublicKey).Equal(cert.PublicKey) {
		return fmt.Errorf("the certificate of %s is for another key", node.Name)
	}
	h := &holder{node: node, expires: cert.NotAfter, proofKey: c.ProofKey, renewal: c.Renewal}
	h.chain = &tls.Certificate{Certificate: [][]byte{cert.Raw}, PrivateKey: id.key, Leaf: cert}
	// Servers send the roots with their certificate. A node that enrols knows the root only by its fingerprint, and one
	// that has been away may not know the newest.
	if node.Role == api.Role_ROLE_CONTROLLER ||
		len(roots) > 1 && (node.Role == api.Role_ROLE_RELAY || node.Role == api.Role_ROLE_STORE) {
		h.chain.Certificate = append(h.chain.Certificate, roots.newestFirst()...)
	}

	unsaved = errors.Join(unsaved, id.write(func() error { return id.saveHolder(h) }))
	id.holder.Store(h)
	return unsaved
}

// Verify returns the holder of a certificate that this fleet issued, under a root that it still trusts, that
// is in date and that is not revoked.
func (id *Identity) Verify(cert *x509.Certificate) (*api.Node, error) {
	node, err := issuedBy(*id.roots.Load(), cert)
	if err == nil {
		err = id.StillGood(cert)
	}
	if err != nil {
		return nil, err
	}
	return node, nil
}

// StillGood repeats the checks whose answers can change, for a certificate that has been verified.
func (id *Identity) StillGood(cert *x509.Certificate) error {
	holder, err := PeerOf(cert)
	if err != nil {
		return err
	}
	if fleet.IsForgotten(id.MemberList(), holder) {
		return fmt.Errorf("the key of %s is %w, since the fleet has been restored from before it enrolled: "+
			"it must enrol again, with a new token", cert.Subject.CommonName, ErrRevoked)
	}
	if id.Revokes(holder) {
		return fmt.Errorf("the key of %s is %w: it must enrol again, with a new token", cert.Subject.CommonName, ErrRevoked)
	}
	if err := cmp.Or(id.CheckSession(cert), CheckVouched(holder)); err != nil {
		return err
	}
	if err := inDate(cert, id.today()); err != nil && !id.worksWith(holder) {
		return err
	}
	if id.roots.Load().issuerOf(cert) >= int(id.oldestTrusted()) {
		return nil
	}
	return fmt.Errorf("the certificate of %s was %w: a node renews it by itself, and an operator with `fleetwave keys`",
		cert.Subject.CommonName, ErrRetired)
}

// ErrOutOfDate means that today is outside a certificate's dates. Its key may still be good.
var ErrOutOfDate = errors.New("out of date")

// worksWith reports whether this node is a controller, and its member list names the peer's key as a server's. Such a peer's dates are
// ignored, so that a wrong clock stops no rollback. They protect nothing, since a key on record can renew a lapsed certificate.
func (id *Identity) worksWith(peer *api.Node) bool {
	return id.Node().Role == api.Role_ROLE_CONTROLLER && slices.ContainsFunc(id.MemberList().GetServers(), func(server *api.Node) bool {
		return server.Name == peer.Name && server.Role == peer.Role && slices.Equal(server.PublicKey, peer.PublicKey)
	})
}

// today returns the date by which to judge a peer's certificate. A node whose clock is right has renewed its own in time, so the
// nodes that bring a rollback to hosts believe their clocks only that far. Otherwise a wrong one would make them refuse every peer.
// Controllers, which take the orders, judge operators and hosts by their clocks alone.
func (id *Identity) today() time.Time {
	now, own := clock.Wall(), id.Certificate().Leaf
	switch role, due := id.Node().Role, own.NotAfter.Add(-RenewBefore); {
	case role != api.Role_ROLE_HOST && role != api.Role_ROLE_RELAY && role != api.Role_ROLE_STORE:
	case now.Before(own.NotBefore) || due.Before(own.NotBefore):
		return own.NotBefore
	case now.After(due):
		return due
	}
	return now
}

func inDate(cert *x509.Certificate, now time.Time) error {
	if now.Before(cert.NotBefore) || now.After(cert.NotAfter) {
		return fmt.Errorf("the certificate of %s is %w. It is good from %s to %s, and today is %s: correct the clock, renew it, or enrol again",
			cert.Subject.CommonName, ErrOutOfDate, cert.NotBefore.Format(time.DateOnly), cert.NotAfter.Format(time.DateOnly),
			now.Format(time.DateOnly))
	}
	return nil
}

// issuedBy checks that one of the roots signed the certificate, and returns its holder. There are no intermediate
// certificates, so no path has to be built.
func issuedBy(roots rootChain, cert *x509.Certificate) (*api.Node, error) {
	i := roots.issuerOf(cert)
	if i < 0 || cert.CheckSignatureFrom(roots[i]) != nil {
		return nil, ErrStranger
	}
	node, err := PeerOf(cert)
	if err == nil {
		node.Generation = uint32(i)
	}
	return node, err
}
