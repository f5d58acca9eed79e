// Package oidc speaks OpenID Connect to identity providers. The command line and the dashboard use it to get a person's
// ID token, and the leader to verify one. Nothing else in Fleetwave depends on a provider, so one that is down stops only
// sign-ins and their renewals.
package oidc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const (
	// requestTimeout bounds one request to a provider. A sign-in makes two at most.
	requestTimeout = 5 * time.Second
	// keysLife is how long a provider's signing keys are cached. It bounds how long a key that it has withdrawn is accepted.
	keysLife = 15 * time.Minute
	// maxClaimDepth is how many parts the name of a nested claim may have.
	maxClaimDepth = 4
)

// ErrProviderDown means that a token could not be checked, and may well be good.
var ErrProviderDown = errors.New("the identity provider cannot be reached")

// A Verifier checks ID tokens. It is safe for concurrent use, and its zero value is ready.
type Verifier struct {
	mu    sync.Mutex
	known map[string]*discovered // by issuer
}

type discovered struct {
	verifier *gooidc.IDTokenVerifier
	ca       string
	at       time.Time
}

// Verify returns the account that an ID token belongs to, and its provider. The error tells the token's holder what is wrong.
func (v *Verifier) Verify(ctx context.Context, providers []*api.Provider, idToken string) (fleet.Account, *api.Provider, error) {
	provider, err := claimedProvider(providers, idToken)
	if err != nil {
		return fleet.Account{}, nil, err
	}
	verifier, err := v.verifierFor(ctx, provider)
	if err != nil {
		return fleet.Account{}, nil, err
	}
	token, err := verifier.Verify(ctx, idToken)
	if err != nil {
		return fleet.Account{}, nil, explain(provider, err)
	}
	if !slices.Contains(token.Audience, provider.Audience) {
		return fleet.Account{}, nil, errors.New("the ID token is damaged: its audience can be read in two ways")
	}
	account, err := accountOf(provider, token)
	// A token may name this fleet as an audience although the person signed in to another product, which then has it too.
	if party, named := account.Claims["azp"]; err == nil && provider.ClientId != "" && party != provider.ClientId &&
		(named || len(token.Audience) > 1) {
		err = fmt.Errorf("the ID token's claim azp is %.200q, so it was not issued to this fleet's client %q: sign in with `fleetwave login`",
			party, provider.ClientId)
	}
	return account, provider, err
}

// claimedProvider reads a token's issuer without verifying it, to learn whose keys to verify it with. Providers that share an issuer
// are told apart by the audience, and then by the client that the token was issued to.
func claimedProvider(providers []*api.Provider, idToken string) (*api.Provider, error) {
	var claims struct {
		Iss, Azp string
		Aud      json.RawMessage
	}
	parts := strings.Split(idToken, ".")
	if len(parts) != 3 {
		return nil, errors.New("that is not an ID token, which has three parts separated by dots")
	}
	payload, _ := base64.RawURLEncoding.DecodeString(parts[1])
	if json.Unmarshal(payload, &claims) != nil {
		return nil, errors.New("the ID token is damaged: its claims cannot be read")
	}
	var wanted []string
	audience := texts(claims.Aud)
	for _, provider := range providers {
		if provider.Issuer == claims.Iss && slices.Contains(audience, provider.Audience) && claims.Azp != "" && claims.Azp == provider.ClientId {
			return provider, nil
		}
	}
	for _, provider := range providers {
		if provider.Issuer != claims.Iss {
			continue
		}
		if slices.Contains(audience, provider.Audience) {
			return provider, nil
		}
		wanted = append(wanted, strconv.Quote(provider.Audience))
	}
	if len(wanted) > 0 {
		return nil, fmt.Errorf("the ID token is for the audience %.200q, and this fleet is %s: ask for one with that audience",
			strings.Join(audience, ", "), strings.Join(wanted, " or "))
	}
	return nil, fmt.Errorf("the ID token is from %.200q, which is not a provider of this fleet: see `fleetwave access`", claims.Iss)
}

// texts reads a claim that is a list, or a single value.
func texts(claim json.RawMessage) (list []string) {
	var items []json.RawMessage
	if len(claim) > 0 && json.Unmarshal(claim, &items) != nil {
		return []string{text(claim)}
	}
	for _, item := range items {
		list = append(list, text(item))
	}
	return list
}

// text reads a claim that is a string. A number or a truth value is taken as it is written.
func text(claim json.RawMessage) string {
	text := string(claim)
	_ = json.Unmarshal(claim, &text)
	return text
}

// addNested gives each member of a claim that is an object a name of its own, such as realm_access.roles. A claim that really has
// such a name keeps it.
func addNested(claims map[string]json.RawMessage, prefix string, object map[string]json.RawMessage, depth int) {
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if _, taken := claims[prefix+key]; !taken {
			claims[prefix+key] = object[key]
		}
		var members map[string]json.RawMessage
		if depth < maxClaimDepth && json.Unmarshal(object[key], &members) == nil {
			addNested(claims, prefix+key+".", members, depth+1)
		}
	}
}

// whyNoGroups explains a token that lacks the provider's groups claim.
func whyNoGroups(provider *api.Provider, claims map[string]json.RawMessage) string {
	if claims["_claim_names."+provider.GroupsClaim] != nil || claims["hasgroups"] != nil {
		return "you are in too many groups for the ID token, so the provider has left them all out: " +
			"an admin must have it send only the groups that are assigned to this client, or name you under users"
	}
	return fmt.Sprintf("the ID token has no claim %q, so an admin may have to change the provider's scopes or groups_claim; its claims are %.1000s",
		provider.GroupsClaim, strings.Join(slices.Sorted(maps.Keys(claims)), ", "))
}

func (v *Verifier) verifierFor(ctx context.Context, provider *api.Provider) (*gooidc.IDTokenVerifier, error) {
	v.mu.Lock()
	known := v.known[provider.Issuer]
	v.mu.Unlock()
	if known != nil && known.ca == provider.Ca && time.Since(known.at) < keysLife {
		return known.verifier, nil
	}

	found, _, err := discover(ctx, provider)
	if err != nil {
		return nil, err
	}
	// Verify checks the audience itself, since several providers may share the issuer.
	verifier := found.Verifier(&gooidc.Config{SkipClientIDCheck: true, Now: clock.Wall})
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.known == nil {
		v.known = map[string]*discovered{}
	}
	v.known[provider.Issuer] = &discovered{verifier: verifier, ca: provider.Ca, at: time.Now()}
	return verifier, nil
}

// discover fetches a provider's configuration. Requests made with the context that it returns trust the provider's roots.
func discover(ctx context.Context, provider *api.Provider) (*gooidc.Provider, context.Context, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true
	if provider.Ca != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(provider.Ca))
	}
	ctx = gooidc.ClientContext(ctx, &http.Client{Transport: transport, Timeout: requestTimeout})
	found, err := gooidc.NewProvider(ctx, provider.Issuer)
	if err != nil {
		return nil, nil, providerDown(provider, err)
	}
	return found, ctx, nil
}

func providerDown(provider *api.Provider, cause error) error {
	return fmt.Errorf("%w (%s: %.300v); rollouts and key files are not affected", ErrProviderDown, provider.Name, cause)
}

// explain turns the library's reason for rejecting a token into advice.
func explain(provider *api.Provider, err error) error {
	if expired, ok := errors.AsType[*gooidc.TokenExpiredError](err); ok {
		return fmt.Errorf("the ID token expired at %s: get a new one", expired.Expiry.UTC().Format(time.RFC3339))
	}
	// The library has no error types for these two.
	switch text := err.Error(); {
	case strings.Contains(text, "fetching keys"):
		return providerDown(provider, err)
	case strings.Contains(text, "signature"):
		return fmt.Errorf("the ID token does not bear the signature of %s: it is forged or damaged", provider.Name)
	}
	return fmt.Errorf("the ID token is not valid: %.300v", err)
}

func accountOf(provider *api.Provider, token interface{ Claims(into any) error }) (fleet.Account, error) {
	var claims map[string]json.RawMessage
	if err := token.Claims(&claims); err != nil {
		return fleet.Account{}, fmt.Errorf("reading the ID token's claims: %w", err)
	}
	account := fleet.Account{Provider: provider.Name, Claims: map[string]string{}}
	addNested(claims, "", maps.Clone(claims), 1)
	for name, raw := range claims {
		account.Claims[name] = text(raw)
	}
	if groups, ok := claims[provider.GroupsClaim]; ok {
		account.Groups = texts(groups)
	} else {
		account.WhyNoGroups = whyNoGroups(provider, claims)
	}

	// Many providers let people type in any address. One that is not verified must match no grant, as a user or as a claim.
	if address, ok := account.Claims["email"]; ok && account.Claims["email_verified"] != "true" {
		if provider.UserClaim == "email" {
			return account, fmt.Errorf("%s has not verified the address %.200q: if it never sends email_verified, "+
				"an admin must choose another user_claim", provider.Name, address)
		}
		delete(account.Claims, "email")
	}
	if account.User = account.Claims[provider.UserClaim]; account.User == "" || account.User == "null" {
		return account, fmt.Errorf("the ID token has no claim %q: an admin must change the provider's scopes or user_claim",
			provider.UserClaim)
	}
	return account, nil
}
