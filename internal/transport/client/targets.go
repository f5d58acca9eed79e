package client

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// Aim gives an order its present target, unless it names one. So an order that is aimed before each try is looked up only once.
// Any failure is a refusal, since an order without a target is never carried out.
func (c *Client) Aim(ctx context.Context, order proto.Message) error {
	if fleet.MissingTarget(order) == "" {
		return nil
	}
	found, err := c.FindTarget(ctx, fleet.AskForTarget(order))
	if failed, ok := err.(*connect.Error); ok {
		return wire.Refusal(failed.Code(), failed.Unwrap())
	}
	fleet.FillTarget(order, found.GetTarget())
	return err
}
