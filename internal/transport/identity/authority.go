package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const (
	// CertificateLife is long because revocation, not expiry, is what shuts a stolen key out.
	CertificateLife = 365 * 24 * time.Hour
	// RenewBefore is how long before expiry a certificate is renewed. It is long, so that a node can stay switched off
	// for months and still return.
	RenewBefore = CertificateLife * 3 / 4

	rootLife    = 30 * CertificateLife
	secretBytes = 32
)

// An Authority is the fleet's root key, which issues certificates and signs goals, and the fleet's secret, from which
// proof keys derive. Only controllers hold it.
type Authority struct {
	key    ed25519.PrivateKey
	secret []byte
	roots  rootChain  // the fleet's roots, up to and including this authority's own
	former *Authority // the authority before the last rotation, or nil
}

// NewAuthority founds a fleet, in memory.
func NewAuthority() *Authority { return newAuthority(nil) }

func newAuthority(former *Authority) *Authority {
	a := &Authority{key: NewKey(), secret: make([]byte, secretBytes)}
	rand.Read(a.secret)
	now := clock.Wall()
	template := &x509.Certificate{
		// Roots differ in name, so that other tools can tell which one issued a certificate.
		Subject:               pkix.Name{CommonName: "Fleetwave fleet " + rand.Text()[:8]},
		NotBefore:             now.Add(-CertificateLife),
		NotAfter:              now.Add(rootLife),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	if former != nil {
		a.roots, a.former = slices.Clip(former.roots), former
		template.URIs = []*url.URL{former.endorse(a.key.Public().(ed25519.PublicKey))}
		// Derive the dates from the earlier roots, in case the leader's clock is wrong.
		template.NotBefore, template.NotAfter = a.roots[0].NotBefore, a.roots.newest().NotAfter.Add(CertificateLife)
	}
	der := must(x509.CreateCertificate(rand.Reader, template, template, a.key.Public(), a.key))
	a.roots = append(a.roots, must(x509.ParseCertificate(der)))
	return a
}

// Generation counts the rotations before this authority.
func (a *Authority) Generation() uint32 { return a.roots.generation() }

// NewKey makes a node's private key.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The system's source of randomness does not fail.
	return key
}

// Secret is what fleet.ProofKey derives from.
func (a *Authority) Secret() []byte { return a.secret }

// Fingerprint names the fleet in its tokens.
func (a *Authority) Fingerprint() []byte { return Fingerprint(a.roots.newest()) }

// Fingerprint is the SHA-256 of a root certificate.
func Fingerprint(root *x509.Certificate) []byte {
	sum := sha256.Sum256(root.Raw)
	return sum[:]
}

// Issue returns a certificate, in DER, for the node and its public key.
func (a *Authority) Issue(n *api.Node) ([]byte, error) { return a.IssueAt(n, clock.Wall()) }

// IssueAt is Issue as of another time.
func (a *Authority) IssueAt(n *api.Node, now time.Time) ([]byte, error) {
	return a.issue(n, now.Add(CertificateLife))
}

// MaxCertificateBytes bounds a certificate, so that a server can bound what it reads in a handshake.
const MaxCertificateBytes = 24 << 10

func (a *Authority) issue(n *api.Node, expires time.Time) ([]byte, error) {
	if err := fleet.CheckNode(n); err != nil {
		return nil, err
	}
	if _, err := fleet.ParseRole(fleet.RoleName(n.Role)); err != nil {
		return nil, err
	}
	if len(n.PublicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the public key of %s is not an Ed25519 key", n.Name)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: n.Name, OrganizationalUnit: []string{fleet.RoleName(n.Role)}},
		URIs:    []*url.URL{describe(n)},
		// Backdate the certificate. Otherwise an issuer whose clock ran ahead would lock the node out.
		NotBefore:   a.roots[0].NotBefore,
		NotAfter:    expires,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	// curl and browsers check the address and not the role. Only controllers' certificates name an address for them,
	// because other nodes choose their own addresses and could claim a controller's.
	if host, _, err := net.SplitHostPort(n.Address); err == nil && n.Role == api.Role_ROLE_CONTROLLER {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = []net.IP{ip}
		} else {
			template.DNSNames = []string{host}
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.roots.newest(), ed25519.PublicKey(n.PublicKey), a.key)
	if len(der) > MaxCertificateBytes {
		return nil, fmt.Errorf("the roles of %s name too many services to fit in a certificate: grant one for every service", n.Name)
	}
	return der, err
}

// Credentials is the answer to a node that enrols or renews.
func (a *Authority) Credentials(n *api.Node, memberList *api.Signed) (*api.Credentials, error) {
	der, err := a.Issue(n)
	if err != nil {
		return nil, err
	}
	c := &api.Credentials{Certificate: der, MemberList: memberList}
	if n.Role == api.Role_ROLE_HOST {
		c.ProofKey = fleet.ProofKey(a.secret, n)
	}
	return c, nil
}

// NewIdentity makes a key and credentials for the node, and keeps them in memory only. The member list may be nil.
func (a *Authority) NewIdentity(n *api.Node, memberList *api.Signed) (*Identity, error) {
	key := NewKey()
	n = proto.CloneOf(n)
	n.PublicKey = key.Public().(ed25519.PublicKey)
	credentials, err := a.Credentials(n, memberList)
	if err != nil {
		return nil, err
	}
	id, err := New(key, a.roots, credentials)
	if err == nil && n.Role == api.Role_ROLE_CONTROLLER {
		id.authority.CompareAndSwap(nil, a)
	}
	return id, err
}

// Sign puts the fleet's signature on a message.
func (a *Authority) Sign(m proto.Message) *api.Signed {
	body := must(proto.MarshalOptions{Deterministic: true}.Marshal(m))
	signed := &api.Signed{Body: body, Signature: ed25519.Sign(a.key, signedText(m, body))}
	switch m.(type) {
	case *api.Goal, *api.Grant, *api.Mark: // These go out often and always after the member list, so they need not carry the roots.
	default:
		if a.Generation() > 0 {
			signed.Roots = a.roots.newestFirst()
		}
	}
	return signed
}

// SignWebhook returns the webhook-signature header of the Standard Webhooks convention. The signed text starts with the
// id, so it cannot be mistaken for a signed message or a certificate.
func (a *Authority) SignWebhook(id string, unixSeconds int64, body []byte) string {
	text := append(fmt.Appendf(nil, "%s.%d.", id, unixSeconds), body...)
	return "v1a," + base64.StdEncoding.EncodeToString(ed25519.Sign(a.key, text))
}

// ErrForged means that a message does not bear this fleet's signature.
var ErrForged = errors.New("not signed by this fleet")

// Open checks the fleet's signature on a message of into's type, and parses it.
func (id *Identity) Open(s *api.Signed, into proto.Message) error {
	_, err := id.open(s, into, id.oldestTrusted())
	return err
}

// Recall is like Open, but also accepts retired keys. Use it only for messages that may have been signed long ago and
// cannot cause an activation: a goal on the host's own disk, the signature of a build that a goal names, a store's
// mark.
func (id *Identity) Recall(s *api.Signed, into proto.Message) error {
	_, err := id.open(s, into, 0)
	return err
}

func (id *Identity) open(s *api.Signed, into proto.Message, oldest uint32) (generation uint32, err error) {
	id.learnEncoded(s.GetRoots()...)
	text := signedText(into, s.GetBody())
	for i, root := range slices.Backward(*id.roots.Load()) {
		if key := publicKey(root); uint32(i) >= oldest && key != nil && ed25519.Verify(key, text, s.GetSignature()) {
			return uint32(i), proto.Unmarshal(s.GetBody(), into)
		}
	}
	return 0, fmt.Errorf("%s: %w", proto.MessageName(into).Name(), ErrForged)
}

// signedText returns the bytes that are signed. They start with the message's type name, so that a signature cannot be
// reused for another type of message or for a certificate.
func signedText(m proto.Message, body []byte) []byte {
	return append([]byte(proto.MessageName(m)+"\x00"), body...)
}

// must panics on an error. It is only for encoding values that this package has just made, which cannot fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic("identity: " + err.Error())
	}
	return value
}
