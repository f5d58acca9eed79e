package identity

import (
	"crypto/x509"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHostWithAFastClockAcceptsItsRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAuthority()
		enrol := func(role api.Role) *Identity {
			return must(a.NewIdentity(&api.Node{Name: "n", Role: role}, a.Sign(&api.MemberList{})))
		}
		host, relay, controller := enrol(api.Role_ROLE_HOST), enrol(api.Role_ROLE_RELAY), enrol(api.Role_ROLE_CONTROLLER)
		lapsed := must(x509.ParseCertificate(must(a.IssueAt(relay.Node(), time.Now().Add(-CertificateLife-time.Hour)))))
		for range 4 {
			if _, err := host.Verify(relay.Certificate().Leaf); err != nil {
				t.Error(err)
			}
			if _, err := host.Verify(lapsed); !errors.Is(err, ErrOutOfDate) {
				t.Errorf("a certificate that had lapsed before the host got its own: %v", err)
			}
			time.Sleep(CertificateLife * 2 / 3)
		}
		if _, err := controller.Verify(relay.Certificate().Leaf); !errors.Is(err, ErrOutOfDate) {
			t.Errorf("a controller does not go by its clock: %v", err)
		}
	})
}

func TestAControllerWithAFastClockAcceptsTheServersOfItsMemberList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAuthority()
		enrol := func(role api.Role, servers ...*api.Node) *Identity {
			return must(a.NewIdentity(&api.Node{Name: "n", Role: role}, a.Sign(&api.MemberList{Servers: servers})))
		}
		relay, namesake := enrol(api.Role_ROLE_RELAY), enrol(api.Role_ROLE_RELAY)
		controller := enrol(api.Role_ROLE_CONTROLLER, relay.Node())
		time.Sleep(2 * CertificateLife)
		if _, err := controller.Verify(relay.Certificate().Leaf); err != nil {
			t.Error(err)
		}
		if _, err := controller.Verify(namesake.Certificate().Leaf); !errors.Is(err, ErrOutOfDate) {
			t.Errorf("a key that is not listed: %v", err)
		}
	})
}
