package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const hotfixPoll = 300 * time.Millisecond

func (a *app) hotfixCommand() *cobra.Command {
	var detach bool
	order := &api.HotfixRequest{}
	c := a.order("hotfix SERVICE [REF]", "Build a branch or a tag, roll it out even in a freeze, and keep it until it is merged",
		func(ctx context.Context, key string, args []string) error {
			if order.Key, order.Service, order.Ref = key, args[0], optional(args[1:]); (order.Ref != "") == order.End {
				return usageError("give either REF or --end")
			}
			done, err := a.client.Hotfix(ctx, order)
			switch {
			case err != nil:
				return orderError(err, key)
			case order.End:
				return a.showf(done, "Ended the hotfix of %s. Hosts keep what they run until the next commit ships.", order.Service)
			case detach:
				return a.showf(done, "Ordered the hotfix. See `fleetwave status %s`.", order.Service)
			}
			rollout, err := a.awaitHotfix(ctx, order)
			if err != nil {
				return err
			}
			return a.watchRollout(ctx, rollout)
		})
	c.Flags().BoolVar(&order.End, "end", false, "call the hotfix off or, if it has shipped, let commits replace it although they may lack its change")
	c.Flags().BoolVarP(&detach, "detach", "d", false, "return once it has been ordered, without waiting for its build and its rollout")
	reasonFlag(c, &order.Reason)
	return a.onService(c)
}

// awaitHotfix waits for a hotfix to be built, and returns its rollout. It outlasts a change of leader.
func (a *app) awaitHotfix(ctx context.Context, order *api.HotfixRequest) (*api.Rollout, error) {
	view := a.newProgress()
	defer view.close()
	view.line("Waiting for a builder to build %s.", order.Ref)
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = hotfixPoll {
		service := a.fetchService(ctx, order.Service)
		switch i := slices.IndexFunc(service.GetHotfixes(), func(h *api.Hotfix) bool { return h.Id == fleet.HotfixID(order.Key) }); {
		case service == nil:
		case i < 0:
			return nil, errors.New("another order has replaced or ended this hotfix")
		case service.Hotfixes[i].Failure != "":
			return nil, fmt.Errorf("the hotfix has not shipped: %s", printable(service.Hotfixes[i].Failure))
		case service.Hotfixes[i].Rollout != "":
			if rollout, err := a.findRollout(ctx, service.Hotfixes[i].Rollout); err == nil {
				return rollout, nil
			}
		}
	}
	return nil, &exitError{ExitUnknown, fmt.Errorf("interrupted, and the hotfix goes on: see `fleetwave status %s`", order.Service)}
}
