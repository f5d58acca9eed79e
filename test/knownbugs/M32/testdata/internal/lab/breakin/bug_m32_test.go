package breakin

import (
	"crypto/rand"
	"crypto/rsa"
	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"net/http/httptest"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestBugM32ASessionOutlivesItsProvider(t *testing.T) {
	f := newTarget(t)
	key := must(rsa.GenerateKey(rand.Reader, 2048))(t)
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(keys)
	keys.SetIssuer(server.URL)
	people := provider{f, &api.Provider{Name: "people", ClientId: "fleetwave", Issuer: server.URL}, key}
	f.setAccess([]*api.Provider{people.Provider}, &api.RoleGrant{Provider: "people", Groups: []string{"all"}, Role: deploy})
	id := must(people.signIn(`"sub": "1", "email": "a@example.com", "email_verified": true, "groups": "all"`))(t)
	server.Close() // It vouches for nobody from now on.
	if _, err := client.New(id).Freeze(t.Context(), &api.ServiceOrder{Service: service, Reason: "why"}); err == nil {
		t.Error("the order is accepted")
	}
}
