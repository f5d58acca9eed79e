package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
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
			if order.Key, order.Service, order.Ref = key, args[0], optional(args[1:]); order.Ref == "" && !order.End {
				return usageError("REF is missing: give the branch or the tag that has the fix")
			} else if order.End && (order.ReplaceLive || order.TakeAlong) {
				return usageError("--replace-live and --take-along are for shipping a hotfix, and not for --end")
			}
			done, err := a.client.Hotfix(ctx, order)
			switch {
			case err != nil:
				return orderError(err, key)
			case order.End:
				return a.showf(done, "%s", describeEnd(a.fetchService(ctx, order.Service), order))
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
	c.Flags().BoolVar(&order.ReplaceLive, "replace-live", false, "go ahead although the ref may lack a commit, a hotfix or a change by hand that hosts run")
	c.Flags().BoolVar(&order.TakeAlong, "take-along", false, "go ahead although the hotfix takes to later stages what a freeze or a doubt keeps in the first")
	c.Flags().BoolVarP(&detach, "detach", "d", false, "return once it has been ordered, without waiting for its build and its rollout")
	reasonFlag(c, &order.Reason)
	return a.onService(c)
}

// describeEnd says which hotfix an order has ended. The service is nil if it could not be read.
func describeEnd(service *api.GetServiceResponse, order *api.HotfixRequest) string {
	for _, h := range service.GetHotfixes() {
		if h.EndedBy == fleet.HotfixID(order.Key) && h.Rollout == "" {
			return fmt.Sprintf("Called off the hotfix %s of %s, which had not shipped.", h.Ref, order.Service)
		} else if h.EndedBy == fleet.HotfixID(order.Key) {
			return fmt.Sprintf("Ended the hotfix %s of %s. Hosts keep it until the next commit ships, with or without its change.", h.Ref, order.Service)
		}
	}
	return fmt.Sprintf("The order was carried out. `fleetwave status %s` shows any hotfix that there is now.", order.Service)
}

// awaitHotfix waits for a hotfix to be built, and returns its rollout. It outlasts a change of leader.
func (a *app) awaitHotfix(ctx context.Context, order *api.HotfixRequest) (*api.Rollout, error) {
	view := a.newProgress()
	defer view.close()
	view.line("Waiting for a builder to build %s.", order.Ref)
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = hotfixPoll {
		service, err := a.pollService(ctx, order.Service)
		switch i := slices.IndexFunc(service.GetHotfixes(), func(h *api.Hotfix) bool { return h.Id == fleet.HotfixID(order.Key) }); {
		case err != nil:
			return nil, err
		case service == nil:
		case i < 0:
			return nil, &exitError{ExitUnknown, fmt.Errorf("this hotfix is no longer on record: see `fleetwave history %s`", order.Service)}
		case service.Hotfixes[i].Failure != "":
			return nil, &exitError{ExitRolledBack, fmt.Errorf("the hotfix has not shipped: %s", printable(service.Hotfixes[i].Failure))}
		case service.Hotfixes[i].Rollout != "":
			h := service.Hotfixes[i]
			rollout, err := a.findRollout(ctx, h.Rollout)
			if err != nil && connect.CodeOf(err) == connect.CodeNotFound {
				return nil, afterOrder(err, "the hotfix has shipped, but its rollout cannot be shown")
			} else if err != nil {
				continue
			}
			if h.Build == "" {
				view.line("Commit %s has been shipped as a hotfix already, so it is not built again. It goes on to any stage that lacks it.", short(h.Commit))
			} else if h.Lacks != "" {
				view.line("Warning: it lacks %s.", printable(h.Lacks))
			}
			return rollout, nil
		}
	}
	return nil, &exitError{ExitUnknown, fmt.Errorf("interrupted, and the hotfix goes on: see `fleetwave status %s`", order.Service)}
}

func stableOf(s *api.ServiceStatus) *api.Release {
	return &api.Release{Build: s.StableBuild, Commit: s.StableCommit, BuiltFrom: s.StableBuiltFrom, Without: s.StableWithout, HotfixCommit: s.StableHotfixCommit}
}

// commitColumn names the commit that a release was really built from.
func commitColumn(r *api.Release) string {
	if r.GetHotfixCommit() != "" {
		return short(r.HotfixCommit) + " (hotfix)"
	}
	return short(cmp.Or(r.GetBuiltFrom(), r.GetCommit()))
}
