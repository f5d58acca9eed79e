package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A Token is all that a node needs to join: where the controllers are, how to know them, and what to tell them.
type Token struct {
	Secret      []byte
	Fingerprint []byte
	// Controllers are addresses.
	Controllers []string
}

const (
	tokenPrefix   = "fw1"
	checksumBytes = 3
)

var tokenEncoding = base64.RawURLEncoding

// String is one word, safe in a shell. It ends in a checksum, so that a bad paste is not taken for a wrong fleet.
func (t Token) String() string {
	text := tokenPrefix
	for _, field := range [][]byte{t.Secret, t.Fingerprint, []byte(strings.Join(t.Controllers, ","))} {
		text += "." + tokenEncoding.EncodeToString(field)
	}
	sum := sha256.Sum256([]byte(text))
	return text + "." + tokenEncoding.EncodeToString(sum[:checksumBytes])
}

// FleetAddress returns a token without a secret. It says where this identity's fleet is, and how to recognise it.
func (id *Identity) FleetAddress() Token {
	address := Token{Fingerprint: Fingerprint(id.roots.Load().newest())}
	for _, n := range id.Servers(api.Role_ROLE_CONTROLLER) {
		address.Controllers = append(address.Controllers, n.Address)
	}
	return address
}

// SameFleet reports whether two identities are of one fleet, however often its keys have been rotated in between.
func (id *Identity) SameFleet(other *Identity) bool {
	return (*id.roots.Load())[0].Equal((*other.roots.Load())[0])
}

// HasRoot reports whether a fingerprint is that of a root which this identity's fleet is known to have had.
func (id *Identity) HasRoot(fingerprint []byte) bool {
	return slices.ContainsFunc(*id.roots.Load(), func(root *x509.Certificate) bool { return bytes.Equal(Fingerprint(root), fingerprint) })
}

// ParseToken is the inverse of String.
func ParseToken(text string) (Token, error) {
	text = strings.TrimSpace(text)
	if fields := strings.Split(text, "."); len(fields) == 5 {
		// Whatever does not decode fails the comparison below.
		decode := func(i int) []byte { b, _ := tokenEncoding.DecodeString(fields[i]); return b }
		t := Token{Secret: decode(1), Fingerprint: decode(2), Controllers: strings.Split(string(decode(3)), ",")}
		if t.String() == text {
			return t, nil
		}
	}
	return Token{}, errors.New(
		"the token is cut short or mistyped: copy the whole line that `fleetwave token create` printed")
}

// VerifyController checks that a chain is that of a controller of the token's fleet, under the token's root or a later
// one. It returns the fleet's roots, oldest first.
func (t Token) VerifyController(chain []*x509.Certificate) ([]*x509.Certificate, error) {
	if len(chain) < 2 || len(chain) > 1+fleet.MaxRoots {
		return nil, ErrStranger
	}
	var ders [][]byte
	for _, root := range chain[1:] {
		ders = append(ders, root.Raw)
	}
	roots, _ := parseRootChain(ders)
	pinned := slices.IndexFunc(roots, func(root *x509.Certificate) bool { return bytes.Equal(Fingerprint(root), t.Fingerprint) })
	if pinned < 0 {
		return nil, ErrStranger
	}
	node, err := issuedBy(roots[pinned:], chain[0])
	if err != nil {
		return nil, err
	}
	if node.Role != api.Role_ROLE_CONTROLLER {
		return nil, errors.New(node.Name + " is not a controller")
	}
	return roots, inDate(chain[0], clock.Wall())
}

// Enrolment asks for a certificate for the node and this key. Public keys are no secret, so the request is signed:
// otherwise the token's holder could ask for another node's credentials, or tie its key to a name that gets revoked.
func (t Token) Enrolment(node *api.Node, key ed25519.PrivateKey) *api.EnrolRequest {
	node = proto.CloneOf(node)
	node.PublicKey = key.Public().(ed25519.PublicKey)
	return &api.EnrolRequest{TokenSecret: t.Secret, Node: node, Signature: ed25519.Sign(key, enrolmentText(t.Secret))}
}

// HoldsKey reports whether the request is from the holder of the key that it names.
func HoldsKey(r *api.EnrolRequest) bool {
	key := r.GetNode().GetPublicKey()
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, enrolmentText(r.TokenSecret), r.Signature)
}

func enrolmentText(secret []byte) []byte { return append([]byte("fleetwave enrolment\x00"), secret...) }
