package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	checkDrainEvery = 500 * time.Millisecond
	namesPerRequest = 500
)

var errDrainEnded = errors.New("the drain has been ended, or its time was up, before all programs had been seen to stop")

func (a *app) drainHostsCommand() *cobra.Command {
	var (
		lasts   time.Duration
		andWait bool
		labels  []string
		c       *cobra.Command
	)
	request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN}
	c = a.order("drain [SELECTOR]...", "Stop the programs of hosts in turn, by name or as in rack=r12, and stop counting them",
		func(ctx context.Context, key string, args []string) (err error) {
			if request.ForMs = lasts.Milliseconds(); c.Flags().Changed("for") && request.ForMs <= 0 {
				return usageError("--for must be positive, such as 2h")
			}
			if request.Name, request.Hosts, err = parseHosts(args, labels); err != nil {
				return err
			}
			request.Key = key
			var selected []*api.HostStatus
			if andWait && request.Hosts != nil {
				list, err := a.allHosts(ctx, &api.ListHostsRequest{Selector: request.Hosts, OnlyNodes: true}, 0)
				if err != nil {
					return orderError(err, key)
				}
				selected = list.Hosts
			}
			node, err := a.client.ChangeNode(ctx, request)
			if err != nil {
				return orderError(err, key)
			}
			hosts := a.describeHostsOf(ctx, request)
			if !andWait {
				return a.showf(node, "Draining %s. Each service stops there in its turn, which `fleetwave hosts` shows.", hosts)
			}
			if err := a.awaitDrain(ctx, request, selected); errors.Is(err, errDrainEnded) {
				return &exitError{ExitRolledBack, err}
			} else if err != nil {
				return afterOrder(err, "the drain was ordered, but has not been seen to finish")
			}
			return a.showf(node, "Drained %s.", hosts)
		})
	c.Flags().StringArrayVarP(&labels, "label", "l", nil, "the hosts with `KEY=VALUE[,VALUE]`; name, region and rack count as labels")
	c.Flags().DurationVar(&lasts, "for", 0, "end the drain this `long` after the order (default: at hosts undrain); it shortens no earlier drain")
	c.Flags().BoolVar(&andWait, "wait", false, "return only when the hosts report that their programs have exited")
	c.Flags().BoolVar(&request.AllowStop, "allow-stop", false, "go ahead even if over half of the hosts of a service would be drained")
	reasonFlag(c, &request.Reason)
	return required(c, "reason")
}

func (a *app) undrainCommand() *cobra.Command {
	var c *cobra.Command
	request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_UNDRAIN}
	c = a.countOrder("undrain [SELECTOR]...", "End a drain, so that the hosts start their programs again", request,
		func(hosts string, _ *api.Node) string {
			return "Ended the drain of " + hosts + "." + a.describeDrainsLeft(c.Context(), request)
		})
	c.Flags().BoolVar(&request.All, "all", false, "end the drains of other operators too")
	return c
}

// describeDrainsLeft continues the answer to an order that has ended drains, if other operators' go on.
func (a *app) describeDrainsLeft(ctx context.Context, order *api.ChangeNodeRequest) string {
	var names []string
	var example *api.HostDrain
	bestEffort(ctx, func(ctx context.Context) error {
		list, err := a.allHosts(ctx, &api.ListHostsRequest{Selector: selectorOf(order), OnlyNodes: true}, 0)
		for _, h := range list.GetHosts() {
			if h.Node.Drain != nil && !h.Node.Retired {
				names, example = append(names, h.Node.Name), cmp.Or(example, h.Node.Drain)
			}
		}
		return err
	})
	if example == nil {
		return ""
	}
	return fmt.Sprintf(" These stay drained for others, such as %s (%s): %s. To end those drains too, add --all.",
		example.By, printable(example.Reason), fleet.FirstNames(names))
}

func selectorOf(order *api.ChangeNodeRequest) *api.Selector {
	return cmp.Or(order.Hosts, &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{order.Name}}}})
}

// drainedBy names the hosts of an order that has just been carried out, given those that its selector matched just before.
func (a *app) drainedBy(ctx context.Context, order *api.ChangeNodeRequest, selected []*api.HostStatus) (names []string, err error) {
	if order.Hosts == nil {
		return []string{order.Name}, nil
	}
	list, err := a.allHosts(ctx, &api.ListHostsRequest{Selector: order.Hosts, OnlyNodes: true}, 0)
	if err != nil {
		return nil, err
	}
	for _, h := range slices.Concat(selected, slices.DeleteFunc(list.Hosts, func(h *api.HostStatus) bool { return h.Node.Drain == nil })) {
		names = append(names, h.Node.Name)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (a *app) hostsNamed(ctx context.Context, names []string) (hosts []*api.HostStatus, err error) {
	for some := range slices.Chunk(names, namesPerRequest) {
		selector := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: some}}}
		list, err := a.allHosts(ctx, &api.ListHostsRequest{Selector: selector}, 0)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, list.Hosts...)
	}
	return hosts, nil
}

// awaitDrain follows the hosts that the order has drained, whatever becomes of their labels. It outlasts a change of leader, and says
// what it is waiting for whenever that changes.
func (a *app) awaitDrain(ctx context.Context, order *api.ChangeNodeRequest, selected []*api.HostStatus) error {
	names, err := a.drainedBy(ctx, order, selected)
	said, answeredAt := "", time.Now()
	for wait.Sleep(ctx, checkDrainEvery) {
		var hosts []*api.HostStatus
		if names == nil {
			names, err = a.drainedBy(ctx, order, selected)
		}
		if names != nil {
			hosts, err = a.hostsNamed(ctx, names)
		}
		if err != nil && time.Since(answeredAt) > time.Minute {
			return err
		} else if err != nil {
			continue
		}
		answeredAt = time.Now()
		if i := slices.IndexFunc(hosts, func(h *api.HostStatus) bool { return h.Node.Drain == nil }); i >= 0 {
			return fmt.Errorf("on %s %w", hosts[i].Node.Name, errDrainEnded)
		} else if len(hosts) < max(1, len(names)) {
			return errors.New("some of its hosts are no longer in the fleet, or no longer match")
		}
		pending := pendingDrain(hosts)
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
			case h.Present && (s.ServingBuild != "" || s.Stopping):
				return where + " is stopping"
			}
		}
		if !h.Present { // It may run even a service that it has left.
			return h.Node.Name + " is silent"
		}
	}
	return ""
}

// describeTurn continues a line about one service on a host.
func describeTurn(s *api.HostService) string {
	switch {
	case s.NeededBy != "":
		return ", and waits, since " + s.NeededBy + " has no healthy replica to spare"
	case s.Stopping:
		return ", and is stopping"
	}
	return ""
}

// addDrains adds the drained hosts to a service's status.
func addDrains(t *table, s *api.ServiceStatus) {
	if s.Drained != nil {
		t.add("Drained", diagnosis.Names(s.Drained))
	}
	if s.AwaitingDrain != nil {
		t.add("Draining", diagnosis.Names(s.AwaitingDrain))
	}
}

func describeDrain(h *api.HostStatus) string {
	drain, text := h.Node.Drain, "drained"
	if pendingDrain([]*api.HostStatus{h}) != "" {
		text = "draining"
	}
	if drain.UntilUnixMs != 0 {
		text += " until " + when(&api.Stamp{WallUnixMs: drain.UntilUnixMs})
	}
	text += ": " + drain.Reason
	for _, other := range drain.Others {
		if other.UntilUnixMs == 0 || other.UntilUnixMs > clock.Wall().UnixMilli() {
			text += "; and by " + other.By + ": " + other.Reason
		}
	}
	return text
}
