package controller

import (
	"context"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/transport/rights"
)

// GetFamily answers about all of a family or not at all, since a part would be taken for the whole.
func (control) GetFamily(ctx context.Context, req *api.GetFamilyRequest) (*api.GetFamilyResponse, error) {
	return read(ctx, func(t *term) (*api.GetFamilyResponse, uint64, error) {
		members := t.state.Family(req.Name)
		visible := slices.DeleteFunc(slices.Clone(members), func(member *state.Service) bool {
			return rights.Require(caller(ctx), api.Role_ROLE_VIEW, member.Name()) != nil
		})
		if len(visible) > 0 && len(visible) < len(members) {
			return nil, t.state.DecidedIndex(), rejection.New(rejection.Denied, "you have a role for only %d of the %d services of %s: "+
				"ask an admin for the others, or name each of yours without --each, as in %s", len(visible), len(members), req.Name, visible[0].Name())
		}
		described, err := t.state.DescribeFamily(visible, req)
		return described, restsOn(t, visible...), err
	})
}
