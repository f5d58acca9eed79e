package oidc_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	. "github.com/fleetwave/fleetwave/internal/transport/oidc"
	"github.com/fleetwave/fleetwave/internal/transport/oidc/oidctest"
)

func TestBothFlowsBringARefreshTokenThatCanBeSpentForAnother(t *testing.T) {
	p := oidctest.Start(t)
	provider := &api.Provider{Name: "test", Issuer: p.Issuer, ClientId: "fleetwave"}
	fleet.FillAccessDefaults(&api.Access{Providers: []*api.Provider{provider}})
	for name, signIn := range map[string]func() (Tokens, error){
		"browser": func() (Tokens, error) {
			return ByBrowser(t.Context(), provider, func(link string) { p.Browse(link, "ann") })
		},
		"device": func() (Tokens, error) {
			return ByDeviceCode(t.Context(), provider, func(link, _ string) { p.Browse(link, "ann") })
		},
	} {
		tokens, err := signIn()
		for i := 0; i < 2 && err == nil; i++ {
			tokens, err = Refresh(t.Context(), provider, tokens.Refresh)
		}
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if account, _, err := new(Verifier).Verify(t.Context(), []*api.Provider{provider}, tokens.ID); err != nil || account.User != "ann@example.com" {
			t.Errorf("%s: the renewed token is that of %q: %v", name, account.User, err)
		}
	}
	if _, err := Refresh(t.Context(), provider, "made up"); err == nil || errors.Is(err, ErrProviderDown) {
		t.Errorf("a token that it does not know: %v", err)
	}
	p.Stop()
	if _, err := Refresh(t.Context(), provider, "any"); !errors.Is(err, ErrProviderDown) {
		t.Errorf("while it is down: %v", err)
	}
}

func TestARefreshWithoutAnIDTokenAsksForTheUserInfo(t *testing.T) {
	var site *httptest.Server
	site = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.URL.Path == "/token" && r.FormValue("refresh_token") == "lost by a proxy":
			w.WriteHeader(http.StatusNotFound)
		case r.URL.Path == "/token":
			fmt.Fprint(w, `{"access_token": "fresh", "token_type": "Bearer", "refresh_token": "next"}`)
		case r.URL.Path == "/userinfo" && r.Header.Get("Authorization") == "Bearer fresh":
			fmt.Fprint(w, `{"sub": "1", "email": "ann@example.com", "email_verified": true, "groups": ["search"]}`)
		default:
			fmt.Fprintf(w, `{"issuer": "%[1]s", "token_endpoint": "%[1]s/token", "userinfo_endpoint": "%[1]s/userinfo"}`, site.URL)
		}
	}))
	defer site.Close()
	provider := &api.Provider{Name: "test", Issuer: site.URL, ClientId: "fleetwave"}
	fleet.FillAccessDefaults(&api.Access{Providers: []*api.Provider{provider}})
	tokens, err := Refresh(t.Context(), provider, "first")
	if err != nil || tokens.Refresh != "next" || tokens.Account.User != "ann@example.com" || !slices.Equal(tokens.Account.Groups, []string{"search"}) {
		t.Errorf("the refresh gives %+v, %v", tokens, err)
	}
	if _, err := Refresh(t.Context(), provider, "lost by a proxy"); !errors.Is(err, ErrProviderDown) {
		t.Errorf("an answer that is no OAuth error gives %v", err)
	}
}
