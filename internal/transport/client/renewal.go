package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A session is renewed once half of the time that it had left has passed. The pause is bounded, since the wall clock may jump, as when a
// laptop wakes.
const minSessionPause, maxSessionPause = 250 * time.Millisecond, 2 * time.Second

// RenewSession has the leader ask the identity provider again. second, which may be nil, is another identity of the same session.
func RenewSession(ctx context.Context, id, second *identity.Identity) error {
	if !id.Renewable() {
		return identity.CheckVouched(id.Node())
	}
	anonymous := NewAnonymous(id.FleetAddress())
	defer anonymous.Close()
	err := id.RenewSession(second, func(request *api.SignInRequest) (*api.Credentials, error) {
		// The provider may accept the refresh token only once, so the answer is awaited even if the command has finished.
		return anonymous.SignIn(context.WithoutCancel(ctx), request)
	})
	if code := connect.CodeOf(err); code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied {
		return fmt.Errorf("%s: %w", Message(err), identity.ErrSignedOut)
	} else if err != nil {
		return fmt.Errorf("the session cannot be renewed now: %s", Message(err))
	}
	return nil
}

// KeepSessionRenewed renews a session in good time, until the context ends or a renewal is refused. It calls renewed after each one.
func KeepSessionRenewed(ctx context.Context, id, second *identity.Identity, renewed func()) error {
	for {
		until, expires := identity.VouchedUntil(id.Node())
		if !expires {
			return nil
		}
		due := clock.Wall().Add(max(minSessionPause, until.Sub(clock.Wall())/2))
		if until.Before(clock.Wall()) {
			due = clock.Wall().Add(maxSessionPause)
		}
		for left := due.Sub(clock.Wall()); left > 0; left = due.Sub(clock.Wall()) {
			if !wait.Sleep(ctx, min(left, maxSessionPause)) {
				return nil
			}
		}
		if err := RenewSession(ctx, id, second); errors.Is(err, identity.ErrSignedOut) {
			return err
		} else if err == nil {
			renewed()
		}
	}
}
