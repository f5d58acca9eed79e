package oidc_test

import (
	"errors"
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
