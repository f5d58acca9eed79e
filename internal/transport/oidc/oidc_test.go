package oidc

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

type object = map[string]any

// An issuer signs whatever claims a test gives it, and demands PKCE of device codes.
type issuer struct {
	url string
	key *rsa.PrivateKey
}

func startIssuer(t *testing.T) *issuer {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	is := &issuer{server.URL, key}
	answer := func(path string, with func(*http.Request) object) {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(with(r))
		})
	}
	var challenge atomic.Value
	mux.Handle("/keys", &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: gooidc.RS256}}})
	answer("/.well-known/openid-configuration", func(*http.Request) object {
		return object{"issuer": is.url, "jwks_uri": is.url + "/keys", "token_endpoint": is.url + "/token", "device_authorization_endpoint": is.url + "/device"}
	})
	answer("/device", func(r *http.Request) object {
		challenge.Store(r.FormValue("code_challenge"))
		return object{"device_code": "d", "user_code": "U", "verification_uri": is.url, "interval": 1}
	})
	answer("/token", func(r *http.Request) object {
		if challenge.Load() != oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) {
			return object{"error": "invalid_grant"}
		}
		return object{"access_token": "a", "id_token": is.token(nil)}
	})
	return is
}

func (is *issuer) token(more object) string {
	claims := object{
		"iss": is.url, "aud": "fleetwave", "sub": "u1", "exp": time.Now().Add(time.Hour).Unix(), "email": "ann@example.com", "email_verified": true,
	}
	maps.Copy(claims, more)
	text, _ := json.Marshal(claims)
	return oidctest.SignIDToken(is.key, "k", gooidc.RS256, string(text))
}

func TestDeviceCodesComeWithAProofKey(t *testing.T) {
	t.Parallel()
	provider := &api.Provider{Name: "company", Issuer: startIssuer(t).url, ClientId: "fleetwave"}
	if _, err := ByDeviceCode(t.Context(), provider, func(_, _ string) {}); err != nil {
		t.Error(err)
	}
}

func TestProvidersWithOneIssuerAreToldApartByTheAudience(t *testing.T) {
	is := startIssuer(t)
	access := &api.Access{Providers: []*api.Provider{
		{Name: "people", Issuer: is.url, ClientId: "fleetwave"}, {Name: "ci", Issuer: is.url, Audience: "jobs"},
	}}
	fleet.FillAccessDefaults(access)
	if err := fleet.CheckAccess(access); err != nil {
		t.Fatal(err)
	}
	var v Verifier
	for audience, want := range map[string]string{"fleetwave": "people", "jobs": "ci", "other": ""} {
		account, _, err := v.Verify(t.Context(), access.Providers, is.token(object{"aud": []string{audience}}))
		if account.Provider != want || (err != nil) != (want == "") {
			t.Errorf("a token for %s is taken for one of %q (%v)", audience, account.Provider, err)
		}
	}

	both := is.token(object{"aud": []string{"jobs", "fleetwave"}, "azp": "fleetwave"})
	if account, _, err := v.Verify(t.Context(), []*api.Provider{access.Providers[1], access.Providers[0]}, both); account.Provider != "people" {
		t.Errorf("a person's token for both audiences is taken for one of %q (%v)", account.Provider, err)
	}

	access.Providers[1].Audience = "fleetwave"
	if fleet.CheckAccess(access) == nil {
		t.Error("two providers may have the same issuer and audience")
	}
}

func TestGroupsAreFoundOrTheirAbsenceIsExplained(t *testing.T) {
	is := startIssuer(t)
	for name, c := range map[string]struct {
		claim  string
		claims object
		groups []string
		why    string
	}{
		"nested":         {"realm.roles", object{"realm": object{"roles": []string{"ops"}}}, []string{"ops"}, ""},
		"a name with .":  {"a.b", object{"a": object{"b": "nested"}, "a.b": "real"}, []string{"real"}, ""},
		"numbers":        {"groups", object{"groups": []any{4711, "ops"}}, []string{"4711", "ops"}, ""},
		"in no group":    {"groups", object{"groups": []string{}}, nil, ""},
		"too many":       {"groups", object{"_claim_names": object{"groups": "src1"}, "_claim_sources": object{"src1": object{}}}, nil, "too many groups"},
		"somewhere else": {"groups", object{"realm": object{"roles": []string{"ops"}}}, nil, "realm.roles"},
	} {
		provider := &api.Provider{Name: "company", Issuer: is.url, Audience: "fleetwave", UserClaim: "sub", GroupsClaim: c.claim}
		account, _, err := new(Verifier).Verify(t.Context(), []*api.Provider{provider}, is.token(c.claims))
		explained := strings.Contains(account.WhyNoGroups, c.why) && (account.WhyNoGroups == "") == (c.why == "")
		if err != nil || !slices.Equal(account.Groups, c.groups) || !explained {
			t.Errorf("%s: the groups are %q, because %q (%v)", name, account.Groups, account.WhyNoGroups, err)
		}
	}
}
