package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// checkEnrolledAsAsked is for a node that was given a token only to enrol. That may be repeated, but earlier credentials must not pass
// for the new ones that were asked for.
func checkEnrolledAsAsked(ctx context.Context, id *identity.Identity, asked *api.Node, tokenText string) error {
	token, err := identity.ParseToken(tokenText)
	if err != nil {
		return err
	}
	const remedy = "to enrol again, stop the node and remove the .pem files there"
	if is := id.Node(); cmp.Or(asked.Region, is.Region) != is.Region || cmp.Or(asked.Rack, is.Rack) != is.Rack {
		return fmt.Errorf("the token was not used, since %s holds credentials for region %q and rack %q: %s", id.Dir(), is.Region, is.Rack, remedy)
	}
	c := client.New(id)
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := c.RefreshMemberList(ctx); err != nil && strings.Contains(err.Error(), identity.ErrRevoked.Error()) {
		return fmt.Errorf("the token was not used, since %s holds credentials, and those have been revoked: %s", id.Dir(), remedy)
	}
	if !id.HasRoot(token.Fingerprint) { // That call has taught it any newer roots of its own fleet.
		return fmt.Errorf("the token was not used, since %s holds credentials of another fleet: %s", id.Dir(), remedy)
	}
	return nil
}
