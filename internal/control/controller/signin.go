package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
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

// SignIn issues a short-lived certificate for an ID token, or renews one. It adds nothing to the log, so that thousands of sign-ins a day
// do not push the orders out of the audit record. Each order that follows is recorded under the operator's name.
func (m membership) SignIn(ctx context.Context, req *api.SignInRequest) (*api.Credentials, error) {
	if !identity.SignedByItsKey(req) {
		return nil, wire.Refusal(connect.CodePermissionDenied, errors.New("the request is not signed by the key that it names"))
	}
	access, err := readAccess(ctx)
	if err != nil {
		return nil, err
	}
	account, provider, session, err := m.askProvider(ctx, access, req)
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
		if len(req.Renewal) > 0 && session.SignOuts != t.state.MemberList().SignOuts {
			return nil, 0, errAccessChanged
		}
		n, err := t.state.SignIn(account, req.PublicKey)
		return n, t.state.DecidedIndex(), err
	})
	if err != nil {
		return nil, err
	}
	if len(req.Renewal) == 0 {
		m.Log.Info("signed in", "name", n.Name, "provider", provider.Name, "rights", fleet.DescribeRights(n))
	}
	if n.Session.VouchedUntilUnixS, err = vouchedUntil(provider, account); err != nil {
		return nil, wire.Refusal(connect.CodeUnauthenticated, err)
	}
	life := fleet.Millis(provider.SessionMs)
	if len(req.Renewal) > 0 {
		life = time.Unix(session.EndsUnixS, 0).Sub(clock.Wall())
	}
	credentials, err := authority.SessionCredentials(n, life, m.Identity.SignedMemberList())
	if err != nil {
		return nil, err
	}
	if session.SignOuts = n.Session.SignOuts; session.RefreshToken != "" && n.Session.VouchedUntilUnixS != 0 {
		credentials.Renewal = authority.SealRenewal(session)
	}
	if len(req.SecondKey) > 0 {
		n.PublicKey = req.SecondKey
		second, err := authority.SessionCredentials(n, life, nil)
		credentials.SecondCertificate = second.GetCertificate()
		return credentials, err
	}
	return credentials, nil
}

// askProvider returns the account that a sign-in or a renewal is for, as its provider has it now, and what the next renewal needs.
func (m membership) askProvider(ctx context.Context, access *api.Access, req *api.SignInRequest) (
	account fleet.Account, provider *api.Provider, session *api.SessionRenewal, err error,
) {
	if len(req.Renewal) == 0 {
		account, provider, err = m.idTokens.Verify(ctx, access.GetProviders(), req.IdToken)
		ends := clock.Wall().Add(fleet.Millis(provider.GetSessionMs()))
		return account, provider, &api.SessionRenewal{
			Provider: provider.GetName(), User: account.User, RefreshToken: req.RefreshToken, EndsUnixS: ends.Unix(),
		}, err
	}
	if session, err = m.Identity.Authority().OpenRenewal(req.Renewal, m.Identity.MemberList()); err != nil {
		return account, nil, nil, err
	}
	i := slices.IndexFunc(access.GetProviders(), func(p *api.Provider) bool { return p.Name == session.Provider })
	if i < 0 {
		return account, nil, nil, fmt.Errorf("%s is no longer a provider of this fleet", session.Provider)
	}
	tokens, err := oidc.Refresh(ctx, access.Providers[i], session.RefreshToken)
	if err != nil {
		return account, nil, nil, err
	}
	session.RefreshToken = tokens.Refresh
	if tokens.Account != nil {
		account, provider = *tokens.Account, access.Providers[i]
	} else {
		account, provider, err = m.idTokens.Verify(ctx, access.Providers[i:i+1], tokens.ID)
	}
	if err == nil && account.User != session.User {
		err = fmt.Errorf("%s now knows this session as %.200q", provider.Name, account.User)
	}
	return account, provider, session, err
}

// providerClockSlack is how far a provider's clock may be behind the leader's without shortening a session.
const providerClockSlack = time.Minute

// vouchedUntil returns when a session must have been renewed, or zero. That goes by when the ID token was issued, or somebody who has
// been removed could sign in again with an old one.
func vouchedUntil(provider *api.Provider, account fleet.Account) (unixSeconds int64, err error) {
	every, renewed := fleet.Recheck(provider)
	if !renewed {
		return 0, nil
	}
	now := clock.Wall().Unix()
	asked := now
	if issued, err := strconv.ParseFloat(account.Claims["iat"], 64); err == nil {
		asked = min(now, int64(issued+providerClockSlack.Seconds()))
	}
	if until := asked + int64(every.Seconds()); until > now {
		return until, nil
	}
	return 0, fmt.Errorf("the ID token was issued over %v ago: get a new one", every)
}

var errAccessChanged = &rejection.Error{Kind: rejection.Conflict, Message: "the fleet's access changed during the sign-in: try again"}
