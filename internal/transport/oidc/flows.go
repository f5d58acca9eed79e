package oidc

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Tokens are what a sign-in yields. Refresh is empty if the provider gave none.
type Tokens struct {
	ID, Refresh string
	// Account is set in place of ID if a refresh has brought no ID token. It is what the provider itself has just said of the person.
	Account *fleet.Account
}

// A Flow is one person's sign-in through a browser: the authorisation code flow with PKCE, for a client with no secret.
type Flow struct {
	// Link is where to send the browser. The provider sends it back to the redirect URL, with State in the query.
	Link, State string

	provider            *api.Provider
	redirectURL         string
	codeVerifier, nonce string
}

// A Site begins the sign-ins that return to one redirect URL. It has the provider's details, so beginning one costs no request.
type Site struct {
	provider    *api.Provider
	found       *gooidc.Provider
	redirectURL string
}

// NewSite asks a provider for its details.
func NewSite(ctx context.Context, provider *api.Provider, redirectURL string) (*Site, error) {
	found, _, err := discover(ctx, provider)
	return &Site{provider, found, redirectURL}, err
}

// Flow returns the sign-in with this state. All else about it follows from the state and a secret key, so a server can make it
// again when the browser comes back, and need keep nothing meanwhile.
func (s *Site) Flow(state string, key []byte) *Flow {
	derive := func(purpose string) string {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(purpose + " " + state))
		return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
	}
	f := &Flow{State: state, provider: s.provider, redirectURL: s.redirectURL, codeVerifier: derive("verifier"), nonce: derive("nonce")}
	f.Link = clientConfig(s.provider, s.found, s.redirectURL).AuthCodeURL(state,
		append(refreshOptions(s.provider, s.found), oauth2.S256ChallengeOption(f.codeVerifier), gooidc.Nonce(f.nonce))...)
	return f
}

// Finish takes the query with which the browser came back, and returns the person's tokens.
func (f *Flow) Finish(ctx context.Context, query url.Values) (Tokens, error) {
	if query.Get("state") != f.State {
		return Tokens{}, errors.New("this answer belongs to another sign-in: start again")
	}
	if query.Has("error") {
		return Tokens{}, fmt.Errorf("%s refused the sign-in: %.300s", f.provider.Name, cmp.Or(query.Get("error_description"), query.Get("error")))
	}
	found, ctx, err := discover(ctx, f.provider)
	if err != nil {
		return Tokens{}, err
	}
	config := clientConfig(f.provider, found, f.redirectURL)
	tokens, err := tokensIn(config.Exchange(ctx, query.Get("code"), oauth2.VerifierOption(f.codeVerifier)))
	if err != nil {
		return Tokens{}, err
	}
	// The leader verifies the token again, but only this process knows the nonce.
	token, err := found.Verifier(&gooidc.Config{ClientID: f.provider.ClientId}).Verify(ctx, tokens.ID)
	if err != nil {
		return Tokens{}, explain(f.provider, err)
	}
	if token.Nonce != f.nonce {
		return Tokens{}, errors.New("the ID token was issued for another sign-in: start again")
	}
	return tokens, nil
}

// ByBrowser signs in through a browser on this machine, which returns to a port on loopback. It passes open the link to visit.
func ByBrowser(ctx context.Context, provider *api.Provider, open func(link string)) (Tokens, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return Tokens{}, err
	}
	defer listener.Close()
	site, err := NewSite(ctx, provider, "http://"+listener.Addr().String()+"/callback")
	if err != nil {
		return Tokens{}, err
	}
	flow := site.Flow(rand.Text(), []byte(rand.Text()))

	answers := make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: requestTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != flow.State {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintln(w, "You can close this page, and return to the terminal.")
		select {
		case answers <- r.URL.Query():
		default:
		}
	})}
	go server.Serve(listener)
	open(flow.Link)
	select {
	case query := <-answers:
		return flow.Finish(ctx, query)
	case <-ctx.Done():
		return Tokens{}, ctx.Err()
	}
}

// ByDeviceCode signs in where there is no browser. It passes show a link and a code to enter there, on any other device.
func ByDeviceCode(ctx context.Context, provider *api.Provider, show func(link, code string)) (Tokens, error) {
	found, ctx, err := discover(ctx, provider)
	if err != nil {
		return Tokens{}, err
	}
	config := clientConfig(provider, found, "")
	if config.Endpoint.DeviceAuthURL == "" {
		return Tokens{}, fmt.Errorf("%s does not offer device codes: sign in on a machine that has a browser", provider.Name)
	}
	// Some providers demand PKCE of device codes too. The others must ignore parameters that they do not know.
	verifier := oauth2.GenerateVerifier()
	device, err := config.DeviceAuth(ctx, oauth2.S256ChallengeOption(verifier))
	if err != nil {
		return Tokens{}, fmt.Errorf("asking %s for a device code: %w", provider.Name, err)
	}
	show(cmp.Or(device.VerificationURIComplete, device.VerificationURI), device.UserCode)
	return tokensIn(config.DeviceAccessToken(ctx, device, oauth2.VerifierOption(verifier)))
}

func clientConfig(provider *api.Provider, found *gooidc.Provider, redirectURL string) *oauth2.Config {
	endpoint := found.Endpoint()
	endpoint.AuthStyle = oauth2.AuthStyleInParams
	scopes := provider.Scopes
	if addsOfflineAccess(provider, found) {
		scopes = append(slices.Clip(scopes), gooidc.ScopeOfflineAccess)
	}
	return &oauth2.Config{ClientID: provider.ClientId, Endpoint: endpoint, RedirectURL: redirectURL, Scopes: scopes}
}

func tokensIn(answer *oauth2.Token, err error) (Tokens, error) {
	if err != nil {
		return Tokens{}, fmt.Errorf("the identity provider gave no token: %w", err)
	}
	if idToken, ok := answer.Extra("id_token").(string); ok {
		return Tokens{ID: idToken, Refresh: answer.RefreshToken}, nil
	}
	return Tokens{}, errors.New("the identity provider gave no ID token: its scopes must include openid")
}
