package client

import (
	"context"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ApplyService takes a bake of zero beside waves at its word, as fleet.FillDefaults does, and says so in the request.
func (c *Client) ApplyService(ctx context.Context, request *api.ApplyServiceRequest) (*api.ApplyServiceResponse, error) {
	request.NoBake = fleet.LacksBake(request.GetService().GetPolicy())
	return c.ControlClient.ApplyService(ctx, request)
}
