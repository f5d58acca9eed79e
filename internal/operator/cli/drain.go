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

const checkDrainEvery = 500 * time.Millisecond

func (a *app) drainHostsCommand() *cobra.Command {
	var (
		lasts   time.Duration
		andWait bool
	)
	request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN}
	var c *cobra.Command
	c = a.order("drain HOST...", "Stop the programs of hosts in turn, by name or as in rack=r12, and stop counting them",
		func(ctx context.Context, key string, args []string) error {
			if request.ForMs = lasts.Milliseconds(); c.Flags().Changed("for") && request.ForMs <= 0 {
				return usageError("--for must be positive, such as 2h")
			}
			node, hosts, err := a.changeHosts(ctx, key, args, request)
			if err != nil {
				return err
			} else if !andWait {
				return a.showf(node, "Draining %s. Each service stops there in its turn, which `fleetwave hosts` shows.", hosts)
			}
			if err := a.awaitDrain(ctx, request); err != nil {
				return afterOrder(err, "the drain was ordered, but has not been seen to finish")
			}
			return a.showf(node, "Drained %s.", hosts)
		})
	c.Flags().DurationVar(&lasts, "for", 0, "end the drain this `long` after the order (default: at hosts undrain)")
	c.Flags().BoolVar(&andWait, "wait", false, "return only when the hosts report that their programs have exited")
	reasonFlag(c, &request.Reason)
	return required(c, "reason")
}

func (a *app) undrainCommand() *cobra.Command {
	return a.countOrder("undrain HOST...", "End a drain, so that the hosts start their programs again",
		&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_UNDRAIN}, func(hosts string) string { return "Ended any drain of " + hosts + "." })
}

// awaitDrain outlasts a change of leader. It says what it is waiting for whenever that changes.
func (a *app) awaitDrain(ctx context.Context, order *api.ChangeNodeRequest) error {
	selector := order.Hosts
	if selector == nil {
		selector = &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{order.Name}}}}
	}
	said, answeredAt := "", time.Now()
	for wait.Sleep(ctx, checkDrainEvery) {
		list, err := a.allHosts(ctx, &api.ListHostsRequest{Selector: selector}, 0)
		if err != nil && time.Since(answeredAt) > time.Minute {
			return err
		} else if err != nil {
			continue
		}
		answeredAt = time.Now()
		if i := slices.IndexFunc(list.Hosts, func(h *api.HostStatus) bool { return h.Node.Drain == nil }); i >= 0 {
			return fmt.Errorf("%s is not under an order to drain now", list.Hosts[i].Node.Name)
		}
		pending := pendingDrain(list.Hosts)
		if pending == "" {
			return nil
		} else if pending != said {
			a.notef("Waiting: %s.", pending)
		}
		said = pending
	}
	return errors.New("interrupted")
}

// pendingDrain describes the first program that may still be running on some hosts, or is empty.
func pendingDrain(hosts []*api.HostStatus) string {
	for _, h := range hosts {
		for _, s := range h.Services {
			switch where := s.Service + " on " + h.Node.Name; {
			case s.Service == fleet.AgentService:
			case s.NeededBy != "":
				return where + " is needed by " + s.NeededBy
			case !s.Drained:
				return where + " has yet to get its turn"
			case !h.Present:
				return h.Node.Name + " is silent"
			case s.ServingBuild != "" || s.Stopping:
				return where + " is stopping"
			}
		}
	}
	return ""
}

func describeDrain(h *api.HostStatus) string {
	drain, text := h.Node.Drain, "drained"
	if pendingDrain([]*api.HostStatus{h}) != "" {
		text = "draining"
	}
	if drain.Until != nil {
		text += " until " + when(drain.Until)
	}
	return text + ": " + drain.Reason
}
