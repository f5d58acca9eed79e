package controller

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/oidc"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func (control) SetAccess(ctx context.Context, req *api.SetAccessRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_SetAccess{SetAccess: req}})
}

func (c control) GetAccess(ctx context.Context, _ *api.GetAccessRequest) (*api.GetAccessResponse, error) {
	access, err := readAccess(ctx)
	return &api.GetAccessResponse{Access: access, Fleet: c.Identity.FleetAddress().String()}, err
}

func readAccess(ctx context.Context) (*api.Access, error) {
	return read(ctx, func(t *term) (*api.Access, uint64, error) {
		return proto.CloneOf(t.state.Access()), t.state.DecidedIndex(), nil
	})
}

func (membership) ListProviders(ctx context.Context, _ *api.ListProvidersRequest) (*api.ListProvidersResponse, error) {
	access, err := readAccess(ctx)
	return &api.ListProvidersResponse{Providers: access.GetProviders()}, err
}

// SignIn issues a short-lived certificate for an ID token. It adds nothing to the log, so that thousands of sign-ins a day
// do not push the orders out of the audit record. Each order that follows is recorded under the operator's name.
func (m membership) SignIn(ctx context.Context, req *api.SignInRequest) (*api.Credentials, error) {
	if !identity.SignedByItsKey(req) {
		return nil, wire.Refusal(connect.CodePermissionDenied, errors.New("the request is not signed by the key that it names"))
	}
	access, err := readAccess(ctx)
	if err != nil {
		return nil, err
	}
	account, provider, err := m.idTokens.Verify(ctx, access.GetProviders(), req.IdToken)
	if errors.Is(err, oidc.ErrProviderDown) {
		// Another controller would only pass the call to this one, so the client is not told to try again.
		return nil, wire.Refusal(connect.CodeFailedPrecondition, err)
	} else if err != nil {
		return nil, wire.Refusal(connect.CodeUnauthenticated, err)
	}

	if account.MayLackGroups(access) && account.Operator(access).Role == api.Role_ROLE_UNSPECIFIED {
		return nil, wire.Refusal(connect.CodePermissionDenied, fmt.Errorf("%s knows you as %.200q, and no grant of this fleet matches that: %s",
			provider.Name, account.User, account.WhyNoGroups))
	}

	authority := m.Identity.Authority()
	n, err := read(ctx, func(t *term) (*api.Node, uint64, error) {
		if !proto.Equal(t.state.Access(), access) {
			return nil, 0, errAccessChanged
		}
		n, err := t.state.SignIn(account, req.PublicKey)
		return n, t.state.DecidedIndex(), err
	})
	if err != nil {
		return nil, err
	}
	m.Log.Info("signed in", "name", n.Name, "provider", provider.Name, "rights", fleet.DescribeRights(n))
	return authority.SessionCredentials(n, fleet.Millis(provider.SessionMs), m.Identity.SignedMemberList())
}

var errAccessChanged = &state.Rejection{Kind: state.Conflict, Message: "the fleet's access changed during the sign-in: try again"}
