package controller

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// This file gives the repeat of an order the first answer.

func (control) GetKeyUse(ctx context.Context, req *api.GetKeyUseRequest) (*api.GetKeyUseResponse, error) {
	if req.OrderKey == "" && req.Service != "" && fleet.RoleFor(caller(ctx), req.Service) >= api.Role_ROLE_DEPLOY {
		// A ship is beginning. A restart sets the clock back to the log's last entry, and later orders must not then seem earlier.
		tick := new(api.Command)
		if out := termOf(ctx).submit(tick); out.Err != nil {
			return nil, refusal(out.Err)
		}
		return &api.GetKeyUseResponse{FleetMs: tick.At.FleetMs}, nil
	}
	by := caller(ctx).GetName()
	counts := func(r *api.OrderReceipt) bool { return r.By == by || r.Applied != nil && r.Service == req.Service }
	return read(ctx, func(t *term) (*api.GetKeyUseResponse, uint64, error) {
		if req.OrderKey == "" {
			return &api.GetKeyUseResponse{FleetMs: t.machine.now().FleetMs}, 0, nil
		}
		used := slices.ContainsFunc(t.state.Receipts(by, req.OrderKey), counts)
		return &api.GetKeyUseResponse{Used: used, FleetMs: t.machine.now().FleetMs}, t.state.DecidedIndex(), nil
	})
}

// orderForReceipt carries out an order whose answer is kept in its receipt.
func orderForReceipt(ctx context.Context, cmd *api.Command) (*api.OrderReceipt, error) {
	asked := proto.CloneOf(cmd) // Carrying it out may fill in defaults.
	asked.By = caller(ctx).GetName()
	return orderThenRead(ctx, cmd, func(t *term, _ state.Result) (*api.OrderReceipt, uint64, error) {
		return t.state.AnswerTo(asked), 0, nil
	})
}

// A seed is what a token or a secret's id is derived from. The order's receipt has all of it but the fleet's key.
type seed struct {
	fleetKey identity.SeedKey
	by       string
	salt     []byte
}

func (s seed) derive(text string) []byte {
	mac := hmac.New(sha256.New, s.fleetKey.Key)
	mac.Write([]byte(text))
	mac.Write(s.salt)
	return mac.Sum(nil)
}

// orderWithSeed gives an order whose command depends on a seed. It tries a new seed, so a key that has been forgotten never makes
// the same token again. If the key turns out to be taken, it looks for the seed with which this order is a repeat.
func orderWithSeed[T any](ctx context.Context, c control, command func(seed) *api.Command, give func(seed) (*T, error)) (*T, error) {
	authority, by := c.Identity.Authority(), caller(ctx).GetName()
	fleetKeys, err := authority.SeedKeys(c.Identity.MemberList().GetKeys())
	if err != nil {
		return nil, wire.Refusal(connect.CodeUnavailable, err)
	}
	fresh := seed{fleetKeys[len(fleetKeys)-1], by, []byte(rand.Text())}
	answer, err := give(fresh)
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return answer, err
	}
	var first *seed
	t := termOf(ctx)
	t.locked(func() {
		for _, receipt := range t.state.Receipts(by, command(fresh).Key) {
			for _, fleetKey := range fleetKeys {
				earlier := seed{fleetKey, receipt.By, receipt.Salt}
				cmd := command(earlier)
				cmd.By = by
				if _, repeats := t.state.Receipt(cmd); repeats {
					first = &earlier
				}
			}
		}
	})
	if first == nil {
		return nil, err
	}
	return give(*first)
}
