package client

import (
	"context"
	"crypto/x509"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// An Anonymous client has no certificate. It can enrol, list the identity providers, and sign in.
type Anonymous struct {
	*Client
	// roots are the fleet's, once a controller has proved that it belongs to the fleet.
	roots atomic.Pointer[[]*x509.Certificate]
}

// NewAnonymous returns a client of the fleet that a token names. The token need have no secret.
func NewAnonymous(token identity.Token) *Anonymous {
	var controllers []*api.Node
	for _, address := range token.Controllers {
		controllers = append(controllers, &api.Node{Address: address})
	}
	a := &Anonymous{}
	a.Client = newClient(wire.EnrolmentClient(token, a.roots.Store), func() []*api.Node { return controllers })
	a.Patience = DefaultPatience
	return a
}

// StartSession exchanges an ID token for a short-lived identity, which lives in memory until it is saved.
func (a *Anonymous) StartSession(ctx context.Context, idToken string) (*identity.Identity, error) {
	return a.StartRenewableSession(ctx, idToken, "")
}

// StartRenewableSession is StartSession for an ID token that has come with a refresh token.
func (a *Anonymous) StartRenewableSession(ctx context.Context, idToken, refreshToken string) (*identity.Identity, error) {
	key := identity.NewKey()
	request := identity.NewSignInRequest(idToken, key)
	request.RefreshToken = refreshToken
	credentials, err := a.SignIn(ctx, request)
	if err != nil && len(idToken) > fleet.MaxSmallRequestBytes && connect.CodeOf(err) == connect.CodeResourceExhausted {
		return nil, fmt.Errorf("%w: the ID token has %d bytes, so have the provider put fewer groups in it", err, len(idToken))
	} else if err != nil {
		return nil, err
	}
	return identity.New(key, *a.roots.Load(), credentials)
}
