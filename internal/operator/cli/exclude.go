package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (a *app) excludeCommand() *cobra.Command {
	request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE}
	c := a.countOrder("exclude HOST...", "Stop counting hosts, by name or as in region=eu-west rack!=r7", request, func(hosts string) string {
		if request.UntilBack {
			return "Excluded " + hosts + " until back. A host counts again as soon as it reports and has its builds, even one that does so now."
		}
		return "Excluded " + hosts + ". An excluded host still follows its goal, and no rollout waits for it."
	})
	c.Flags().BoolVar(&request.UntilBack, "until-back", false, "count each host again as soon as it reports and has its builds")
	return required(c, "reason")
}

func (a *app) includeCommand() *cobra.Command {
	request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_INCLUDE}
	return a.countOrder("include HOST...", "Count excluded hosts again, in running rollouts too", request,
		func(hosts string) string { return "Included " + hosts + "." })
}

// countOrder is one order for all the hosts that its arguments name or select.
func (a *app) countOrder(use, short string, request *api.ChangeNodeRequest, outcome func(hosts string) string) *cobra.Command {
	c := a.order(use, short, func(ctx context.Context, key string, args []string) error {
		node, hosts, err := a.changeHosts(ctx, key, args, request)
		if err != nil {
			return err
		}
		return a.showf(node, "%s", outcome(hosts))
	})
	reasonFlag(c, &request.Reason)
	return c
}

// changeHosts gives such an order, and returns its hosts in words.
func (a *app) changeHosts(ctx context.Context, key string, args []string, request *api.ChangeNodeRequest) (node *api.Node, hosts string, err error) {
	if request.Name, request.Hosts, err = parseHosts(args); err != nil {
		return nil, "", usageError("%w", err)
	}
	request.Key = key
	if node, err = a.client.ChangeNode(ctx, request); err != nil {
		return nil, "", orderError(err, key)
	} else if request.Hosts != nil {
		return node, a.describeSelected(ctx, request.Hosts), nil
	}
	return node, request.Name, nil
}

// parseHosts returns either the name of one host, or a selector. It refuses an empty value, which an unset variable leaves behind.
func parseHosts(args []string) (name string, selector *api.Selector, err error) {
	terms := strings.Fields(strings.Join(args, " "))
	if len(terms) < len(args) {
		return "", nil, errors.New("an argument is empty: give the name of a host, or KEY=VALUE")
	}
	if len(terms) == 1 && !strings.ContainsAny(terms[0], "=,") {
		return terms[0], nil, nil
	}
	if selector, err = fleet.ParseSelector(terms...); err != nil {
		return "", nil, err
	}
	for key, values := range selector.Labels {
		if slices.Contains(values.AnyOf, "") || slices.Contains(values.NoneOf, "") {
			return "", nil, fmt.Errorf("a value of %s is empty: write KEY=VALUE,VALUE without spaces", key)
		}
	}
	return "", selector, nil
}

func (a *app) describeSelected(ctx context.Context, selector *api.Selector) string {
	hosts := "the hosts"
	bestEffort(ctx, func(ctx context.Context) error {
		list, err := a.client.ListHosts(ctx, &api.ListHostsRequest{Selector: selector, Limit: 1})
		if list.GetTotal() > 0 {
			hosts = count(list.Total, "host")
		}
		return err
	})
	return hosts + " with " + fleet.DescribeSelector(selector)
}
