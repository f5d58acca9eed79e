package client

import (
	"context"
	"log/slog"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// AnnounceProcessor returns once a node's certificate names its processor, or the context ends. It has work to do only for a node that
// enrolled without saying, or on another machine. A whole fleet may be upgraded at once, so the renewals are spread out.
func AnnounceProcessor(ctx context.Context, id *identity.Identity, processor string) {
	for try, gap := 0, fleet.RenewalDelay(id.Node().Number); id.Node().Processor != processor && wait.Sleep(ctx, gap); try++ {
		c := New(id)
		credentials, err := c.Renew(ctx, &api.RenewRequest{Processor: processor})
		if c.Close(); err == nil {
			err = id.AdoptCredentials(credentials)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("could not tell the controllers this node's processor; will keep trying", "error", err)
		}
		gap = backoff.Doubled(firstRenewalPause, try, maxRenewalPause)
	}
}
