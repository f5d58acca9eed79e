package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// checkExpiryEvery is also about how long a failed renewal waits for the next.
	checkExpiryEvery = 10 * time.Minute
	// memberListEvery is for builders, which have no standing connection to bring them the member list.
	memberListEvery = 5 * time.Second
	// After a rotation, an expiry or a move, a failed renewal is repeated sooner. The pause doubles from the first of these to the second.
	firstRenewalPause, maxRenewalPause = time.Second, time.Minute
	// announceEvery is how often a relay or a store tries to announce a new address. No host can find it meanwhile.
	announceEvery = 2 * time.Second
	// memberListWait is how long to wait, after learning of a new root, for the member list that announces it.
	memberListWait = 100 * time.Millisecond
)

// Enrol joins the fleet that made the token, and keeps the credentials in dir, or in memory only if dir is empty. It
// waits for as long as there is no majority, and is safe to repeat: it asks again for the same key.
func Enrol(ctx context.Context, dir, token string, node *api.Node) (*identity.Identity, error) {
	t, err := identity.ParseToken(token)
	if err != nil {
		return nil, err
	}
	if err := fleet.CheckNode(node); err != nil {
		return nil, err
	}
	key := identity.NewKey()
	if dir != "" {
		if key, err = identity.KeepKey(dir); err != nil {
			return nil, err
		}
	}
	request := t.Enrolment(node, key)

	c := NewAnonymous(t)
	defer c.Close()

	for {
		credentials, err := c.Enrol(ctx, request)
		switch {
		case err == nil:
			id, err := identity.New(key, *c.roots.Load(), credentials)
			if err == nil && dir != "" {
				err = id.SaveTo(dir)
			}
			return id, err
		case errors.Is(err, identity.ErrStranger) && c.roots.Load() == nil:
			return nil, fmt.Errorf(
				"the controllers at %v are not of the fleet that made this token: create a new token", t.Controllers)
		case connect.CodeOf(err) != connect.CodeUnavailable || ctx.Err() != nil:
			return nil, fmt.Errorf("enrolling %s: %w", node.Name, err)
		}
		slog.Warn("waiting to enrol", "name", node.Name, "because", Message(err))
	}
}

// RefreshMemberList asks the controllers for the member list, and adopts it.
func (c *Client) RefreshMemberList(ctx context.Context) error {
	memberList, err := c.GetRoster(ctx, &api.GetRosterRequest{})
	if err != nil {
		return err
	}
	err = c.id.AdoptMemberList(memberList)
	if _, unsaved := errors.AsType[*fs.PathError](err); unsaved {
		return nil // It is in force all the same, and a CI job's credentials are often read-only.
	}
	return err
}

// RenewNow gets and adopts a new certificate for the same key. An empty address means the present one.
func (c *Client) RenewNow(ctx context.Context, address string) error {
	credentials, err := c.Renew(ctx, &api.RenewRequest{Address: address, Bind: c.id.BindToTell()})
	if err != nil {
		return err
	}
	return c.id.AdoptCredentials(credentials)
}

// RenewalDue reports whether enough of a certificate's life has passed, the fleet has newer keys, or the node has moved.
// A session is never renewed.
func RenewalDue(id *identity.Identity) bool {
	return id.Node().Session == nil && (id.Superseded() || id.HasMoved() || id.Expires().Sub(clock.Wall()) < identity.RenewBefore)
}

// KeepRenewed renews the certificate whenever that is due, until the context ends. A controller needs nobody's help, so
// its certificate cannot lapse for want of a majority.
//
// It also keeps a builder's member list current, and now and then fetches a host's: a stolen relay would not pass on its own
// revocation, and could keep its hosts for ever.
func KeepRenewed(ctx context.Context, id *identity.Identity) {
	if id.Node().Role == api.Role_ROLE_HOST {
		go renewAfterRestores(ctx, id)
	}
	if id.Node().Role == api.Role_ROLE_BUILDER {
		keepRenewed(ctx, id, memberListEvery)
	} else {
		keepRenewed(ctx, id, checkExpiryEvery)
	}
}

func keepRenewed(ctx context.Context, id *identity.Identity, every time.Duration) {
	c, role := New(id), id.Node().Role
	defer c.Close()
	// A host skips the refresh on the first pass, because thousands of hosts may start at the same moment.
	for retry, again := firstRenewalPause, false; ctx.Err() == nil; {
		if role == api.Role_ROLE_BUILDER {
			c.RefreshMemberList(ctx) // The builder's own calls report an outage.
		} else if role == api.Role_ROLE_HOST && again {
			c.RefreshMemberList(ctx)
			c.Close()
		}
		if RenewalDue(id) {
			if err := c.renew(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("could not renew the certificate", "expires", id.Expires(), "error", err)
			}
			c.Close()
		}
		gap := every/2 + rand.N(every)
		if id.MovedTo() != "" && role != api.Role_ROLE_HOST {
			gap = announceEvery
		} else if id.Superseded() || id.Expired() || id.HasMoved() {
			gap, retry = retry/2+rand.N(retry), backoff.Doubled(retry, 1, maxRenewalPause)
		}
		select {
		case <-ctx.Done():
		case <-time.After(gap):
			again = !id.Superseded()
		case <-id.Learnt():
			retry, again = firstRenewalPause, false
			awaitRenewalDelay(ctx, id)
		}
	}
}

// renewAfterRestores shows a host's certificate to the controllers after each restore, since they may have forgotten the host. A process
// cannot know whether an earlier one got that far, so in a fleet that has been restored each does so once.
func renewAfterRestores(ctx context.Context, id *identity.Identity) {
	var shownAfter uint64
	for retry := firstRenewalPause; ctx.Err() == nil; {
		changed, restore := id.MemberListChanged(), fleet.LastRestore(id.MemberList())
		if restore == shownAfter {
			wait.For(ctx, changed)
			continue
		}
		if !fleet.HasForgottenKey(id.MemberList(), id.Node()) { // One that was is counted nowhere until it has called, and a rotation would shut it out.
			wait.Sleep(ctx, fleet.RenewalDelay(id.Node().Number))
		}
		c := New(id)
		c.Patience = 0
		err := c.renew(ctx)
		c.Close()
		if err == nil {
			shownAfter, retry = restore, firstRenewalPause
			continue
		}
		// Even a refusal may pass, once a relay has brought the controllers the lost member list.
		wait.SleepUnless(ctx, retry/2+rand.N(retry), changed)
		retry = backoff.Doubled(retry, 1, checkExpiryEvery)
	}
}

// awaitRenewalDelay spreads out the renewals that follow a key rotation. A host that learnt of the new root from a handshake,
// and not from the member list, has been away and may be locked out until it renews, so it does not wait.
func awaitRenewalDelay(ctx context.Context, id *identity.Identity) {
	pause(ctx, memberListWait)
	if id.MemberList().GetKeys().GetGeneration() == id.Generation() {
		wait.Sleep(ctx, fleet.RenewalDelay(id.Node().Number))
	}
}

func (c *Client) renew(ctx context.Context) error {
	if self := c.id.Node(); self.Role == api.Role_ROLE_HOST { // A restore may have brought its former address back.
		return c.RenewNow(ctx, cmp.Or(c.id.MovedTo(), self.Address))
	}
	authority := c.id.Authority()
	if authority == nil || authority.Generation() < c.id.Generation() {
		return c.RenewNow(ctx, c.id.MovedTo())
	}
	credentials, err := authority.Credentials(c.id.Node(), nil)
	if err != nil {
		return err
	}
	return c.id.AdoptCredentials(credentials)
}
