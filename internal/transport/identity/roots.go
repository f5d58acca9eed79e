package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"net/url"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A rootChain is the root certificates that a fleet has had, oldest first. A root's place in it is its generation.
//
// Each root after the first carries an endorsement by the one before. So whoever knows one root can be shown the later
// ones by anybody, and a node that slept through a rotation catches up in its first handshake.
type rootChain []*x509.Certificate

// certificateWrapBytes is the size of an Ed25519 certificate apart from its signed part: the DER header, the algorithm
// and the signature.
const certificateWrapBytes = 4 + 7 + 3 + ed25519.SignatureSize

var (
	// ErrStranger means that a certificate was not issued by this fleet.
	ErrStranger = errors.New("the certificate is another fleet's")
	// ErrRetired means that a certificate's root is no longer trusted. Its key may still be good.
	ErrRetired = errors.New("issued under keys that the fleet has retired")
)

func (l rootChain) generation() uint32        { return uint32(len(l) - 1) }
func (l rootChain) newest() *x509.Certificate { return l[len(l)-1] }

// newestFirst returns the roots in DER, in the order in which they are sent and stored.
func (l rootChain) newestFirst() (ders [][]byte) {
	for _, root := range slices.Backward(l) {
		ders = append(ders, root.Raw)
	}
	return ders
}

// parseRootChain is the inverse of newestFirst.
func parseRootChain(ders [][]byte) (l rootChain, err error) {
	for _, der := range slices.Backward(ders) {
		root, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		if len(l) > 0 && !follows(root, l.newest()) {
			return nil, errors.New("its roots are not of one fleet")
		}
		l = append(l, root)
	}
	if len(l) == 0 {
		return nil, errors.New("it holds no root")
	}
	return l, nil
}

func publicKey(cert *x509.Certificate) ed25519.PublicKey {
	key, _ := cert.PublicKey.(ed25519.PublicKey)
	return key
}

func endorsedText(next ed25519.PublicKey) []byte {
	return append([]byte("fleetwave root\x00"), next...)
}

// endorse returns the URI by which a root says that it follows this authority's.
func (a *Authority) endorse(next ed25519.PublicKey) *url.URL {
	return &url.URL{Scheme: uriScheme, Opaque: "root", RawQuery: url.Values{
		"follows":     {hex.EncodeToString(publicKey(a.roots.newest()))},
		"endorsement": {hex.EncodeToString(ed25519.Sign(a.key, endorsedText(next)))},
	}.Encode()}
}

// follows reports whether root is endorsed by the root before it. It accepts only one encoding of a root, because
// tokens identify a root by its hash.
func follows(root, before *x509.Certificate) bool {
	if len(root.URIs) != 1 || publicKey(root) == nil || publicKey(before) == nil ||
		len(root.Raw) != len(root.RawTBSCertificate)+certificateWrapBytes {
		return false
	}
	query := root.URIs[0].Query()
	endorsement, _ := hex.DecodeString(query.Get("endorsement"))
	return query.Get("follows") == hex.EncodeToString(publicKey(before)) &&
		ed25519.Verify(publicKey(before), endorsedText(publicKey(root)), endorsement) &&
		root.CheckSignatureFrom(root) == nil
}

// issuerOf returns the generation that a certificate names as its issuer, or -1.
func (l rootChain) issuerOf(cert *x509.Certificate) int {
	return slices.IndexFunc(l, func(root *x509.Certificate) bool { return bytes.Equal(root.RawSubject, cert.RawIssuer) })
}

// Learn adopts any of the offered roots (newest first) that extend the chain of endorsements. The sender need not be
// trusted.
func (id *Identity) Learn(offered []*x509.Certificate) {
	if len(offered) > fleet.MaxRoots {
		return
	}
	for _, root := range slices.Backward(offered) {
		known := id.roots.Load()
		if !follows(root, known.newest()) {
			continue
		}
		if longer := append(slices.Clip(*known), root); id.roots.CompareAndSwap(known, &longer) {
			_ = id.write(id.saveRoots) // A failure is harmless: they are saved again before any certificate that needs them.
			wait.Nudge(id.learnt)
		}
	}
}

func (id *Identity) learnEncoded(ders ...[]byte) {
	if len(ders) == 0 || len(ders) > fleet.MaxRoots || bytes.Equal(ders[0], id.roots.Load().newest().Raw) {
		return
	}
	var offered []*x509.Certificate
	for _, der := range ders {
		if root, err := x509.ParseCertificate(der); err == nil {
			offered = append(offered, root)
		}
	}
	id.Learn(offered)
}

// Generation counts the rotations that this node has heard of.
func (id *Identity) Generation() uint32 { return id.roots.Load().generation() }

// Learnt signals one reader when Generation rises.
func (id *Identity) Learnt() <-chan struct{} { return id.learnt }

// Superseded reports whether the fleet has a newer root than the one that issued this node's certificate.
func (id *Identity) Superseded() bool { return id.Node().Generation < id.Generation() }

// FleetFingerprint returns the fingerprint of the fleet's first root, which no rotation changes.
func (id *Identity) FleetFingerprint() []byte { return Fingerprint((*id.roots.Load())[0]) }

// FleetAge returns for how long the fleet's first keys have certainly existed, if the clocks are right.
func (id *Identity) FleetAge() time.Duration {
	created := (*id.roots.Load())[0].NotBefore.Add(CertificateLife)
	return clock.Wall().Sub(created) - time.Second // Certificates have whole seconds.
}

func (id *Identity) oldestTrusted() uint32 { return id.MemberList().GetKeys().GetOldestTrusted() }
