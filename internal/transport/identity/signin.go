package identity

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// ErrSignedOut means that the certificate from a sign-in is no longer good.
var ErrSignedOut = errors.New("sign in again with `fleetwave login`")

// NewSignInRequest asks for a certificate for this key, in exchange for an ID token. Like an enrolment it is signed, so
// that nobody can get a certificate for another's key.
func NewSignInRequest(idToken string, key ed25519.PrivateKey) *api.SignInRequest {
	return &api.SignInRequest{
		IdToken: idToken, PublicKey: key.Public().(ed25519.PublicKey), Signature: ed25519.Sign(key, signInText(idToken)),
	}
}

// SignedByItsKey reports whether the request is from the holder of the key that it names.
func SignedByItsKey(r *api.SignInRequest) bool {
	signed := func(key, signature []byte) bool {
		return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, signInText(r.IdToken+string(r.Renewal)), signature)
	}
	return signed(r.PublicKey, r.Signature) && (len(r.SecondKey) == 0 || signed(r.SecondKey, r.SecondSignature))
}

func signInText(idToken string) []byte { return []byte("fleetwave sign-in\x00" + idToken) }

// SessionCredentials is the answer to an operator who has signed in. The certificate expires after life.
func (a *Authority) SessionCredentials(n *api.Node, life time.Duration, memberList *api.Signed) (*api.Credentials, error) {
	der, err := a.issue(n, clock.Wall().Add(life))
	return &api.Credentials{Certificate: der, MemberList: memberList}, err
}

// CheckSession returns an error if the certificate comes from a sign-in, and that session has expired or been ended.
func (id *Identity) CheckSession(cert *x509.Certificate) error {
	switch session := sessionOf(cert); {
	case session == nil:
		return nil
	case clock.Wall().After(cert.NotAfter):
		return fmt.Errorf("the session of %s expired at %s: %w", cert.Subject.CommonName, cert.NotAfter.Format(time.RFC3339), ErrSignedOut)
	case session.SignOuts < id.MemberList().SignOuts || id.roots.Load().issuerOf(cert) < int(id.oldestTrusted()):
		return fmt.Errorf("an admin has ended the session of %s, by changing the fleet's access or its keys: %w",
			cert.Subject.CommonName, ErrSignedOut)
	}
	return nil
}

// AwaitSessionEnd waits until the session of a certificate has expired or been ended. It returns false if ctx ends first.
func (id *Identity) AwaitSessionEnd(ctx context.Context, cert *x509.Certificate) bool {
	for {
		changed := id.MemberListChanged()
		if id.CheckSession(cert) != nil {
			return true
		}
		// The wall clock may be set meanwhile, so it is read again every minute.
		if !wait.SleepUnless(ctx, min(cert.NotAfter.Sub(clock.Wall())+time.Millisecond, time.Minute), changed) {
			return false
		}
	}
}
