package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const probeTimeout = 3 * time.Second

func (c control) RotateKeys(ctx context.Context, req *api.KeysRequest) (*api.Done, error) {
	authority := c.Identity.Authority()
	if authority.Generation() < c.Identity.Generation() {
		// Two different roots would follow the same one, and split the fleet.
		return nil, wire.Refusal(connect.CodeUnavailable, errors.New("the fleet has newer keys than its leader has"))
	}
	keys, err := authority.Rotate(c.Identity.Servers(api.Role_ROLE_CONTROLLER))
	if err != nil {
		return nil, wire.Refusal(connect.CodeFailedPrecondition, err)
	}
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_RotateKeys{RotateKeys: keys}})
}

// RetireKeys waits for servers, and not for hosts. A node that is late needs a leader to renew it, and the election of
// that leader may need the late controller's vote or the late store's mark.
func (c control) RetireKeys(ctx context.Context, req *api.KeysRequest) (*api.Done, error) {
	memberList := c.Identity.MemberList()
	generation := memberList.GetKeys().GetGeneration()
	if memberList.GetKeys().GetOldestTrusted() < generation {
		late := make([]error, len(memberList.Servers))
		var probes sync.WaitGroup
		for i, n := range memberList.Servers {
			probes.Go(func() { late[i] = c.checkRenewed(ctx, n, generation) })
		}
		probes.Wait()
		if err := errors.Join(late...); err != nil {
			return nil, wire.Refusal(connect.CodeFailedPrecondition,
				fmt.Errorf("every server must have the new keys first; try again in a few seconds, "+
					"and start or remove any that is down:\n%w", err))
		}
		// The log would give a key that came too early the same refusal for ever.
		_, err := peek(ctx, func(t *term) (*api.Done, uint64, error) {
			return nil, 0, t.state.CheckRenewalsOver(t.machine.now())
		})
		if err != nil {
			return nil, err
		}
	}
	return done(ctx, &api.Command{Key: req.Key, Kind: &api.Command_RetireKeys{RetireKeys: generation}})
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

// secrets are those under which a host's proof of health counts.
func (c *controller) secrets() (present, former []byte) {
	if a := c.Identity.Former(); a != nil {
		former = a.Secret()
	}
	return c.Identity.Authority().Secret(), former
}
