package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The authority never postdates a certificate, so this one is signed by hand.
func TestACertificateThatIsNotYetGoodIsRefused(t *testing.T) {
	a := NewAuthority()
	id := must(a.NewIdentity(&api.Node{Name: "ann", Role: api.Role_ROLE_ADMIN}, a.Sign(&api.MemberList{})))
	for start, good := range map[time.Duration]bool{-time.Hour: true, time.Hour: false} {
		cert := must(x509.ParseCertificate(id.Certificate().Certificate[0]))
		cert.NotBefore = time.Now().Add(start)
		der := must(x509.CreateCertificate(rand.Reader, cert, a.roots.newest(), ed25519.PublicKey(id.Node().PublicKey), a.key))
		_, err := id.Verify(must(x509.ParseCertificate(der)))
		if (err == nil) != good || !good && !strings.Contains(err.Error(), "correct the clock") {
			t.Errorf("good from %v after now: %v", start, err)
		}
	}
}
