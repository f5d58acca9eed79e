package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const probeTimeout = 3 * time.Second

func (c control) RotateKeys(ctx context.Context, req *api.KeysRequest) (*api.Done, error) {
	authority := c.Identity.Authority()
	if authority.Generation() < c.Identity.Generation() {
		// Rotating from old keys would create a second successor to them, and split the fleet between the two.
		return nil, wire.Refusal(connect.CodeUnavailable, errors.New("the fleet has newer keys than its leader has"))
	}
	keys, err := authority.Rotate(c.Identity.Servers(api.Role_ROLE_CONTROLLER), c.Identity.MemberList().GetKeys())
	if err != nil {
		return nil, wire.Refusal(connect.CodeFailedPrecondition, err)
	}
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_RotateKeys{RotateKeys: keys}})
}

// RetireKeys stops trusting the previous keys, once every server has a certificate under the new ones. Hosts can renew
// later, but servers cannot: renewal needs a leader, and electing one may need that very controller or store.
func (c control) RetireKeys(ctx context.Context, req *api.KeysRequest) (*api.Done, error) {
	memberList := c.Identity.MemberList()
	generation := memberList.GetKeys().GetGeneration()
	cmd := &api.Command{By: caller(ctx).GetName(), Key: req.Key, Kind: &api.Command_RetireKeys{RetireKeys: generation}}
	t, repeats := termOf(ctx), false
	t.locked(func() { _, repeats = t.state.Receipt(cmd) })
	if !repeats && memberList.GetKeys().GetOldestTrusted() < generation {
		late := make([]error, len(memberList.Servers))
		var probes sync.WaitGroup
		for i, n := range memberList.Servers {
			if !c.Identity.Revokes(n) {
				probes.Go(func() { late[i] = c.checkRenewed(ctx, n, generation) })
			}
		}
		probes.Wait()
		if err := errors.Join(late...); err != nil {
			return nil, wire.Refusal(connect.CodeFailedPrecondition,
				fmt.Errorf("every server must have the new keys first; try again in a few seconds, "+
					"and start or remove any that is down:\n%w", err))
		}
		// Check before proposing. The log remembers each order's answer by its key, so an order that it refused for
		// coming too early could never be retried with the same key.
		_, err := readUnconfirmed(ctx, func(t *term) (*api.Done, uint64, error) {
			if lost := t.leader.LostServices(); len(lost) > 0 {
				return nil, 0, &rejection.Error{Kind: rejection.Conflict, Message: fmt.Sprintf("a restore has forgotten the service %s, "+
					"whose goal only the former keys have signed: apply its file, and run `fleetwave keep`", lost[0])}
			}
			return nil, 0, t.state.CheckRenewalsOver(t.machine.now())
		})
		if err != nil {
			return nil, err
		}
	}
	return done(ctx, cmd)
}

func (c control) checkRenewed(ctx context.Context, server *api.Node, generation uint32) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := wire.Dial(ctx, c.Identity, server, "http/1.1")
	if err != nil {
		return err
	}
	defer conn.Close()
	if conn.Peer().Generation < generation {
		return fmt.Errorf("%s %s has not renewed its certificate yet", fleet.RoleName(server.Role), server.Name)
	}
	return nil
}

// secrets returns the keys against which hosts' proofs of health are checked. During a rotation there are two.
func (c *controller) secrets() (present, former []byte) {
	if a := c.Identity.Former(); a != nil {
		former = a.Secret()
	}
	return c.Identity.Authority().Secret(), former
}
