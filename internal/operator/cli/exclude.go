package cli

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func (a *app) excludeCommand() *cobra.Command {
	request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE}
	c := a.countOrder("exclude [SELECTOR]...", "Stop counting hosts towards the success of rollouts, until they are back", request,
		func(hosts string, node *api.Node) string {
			ends := "once it has been away and is back"
			if request.UntilIncluded || request.Hosts == nil && node.ExclusionEnds == api.Node_EXCLUSION_ENDS_UNSPECIFIED {
				ends = "when you include it"
			}
			return fmt.Sprintf("Excluded %s. An excluded host still follows its goal, and no rollout waits for it. It counts again %s.", hosts, ends)
		})
	c.Flags().BoolVar(&request.UntilIncluded, "until-included", false, "do not count a host again by itself when it is back")
	c.Flags().BoolVarP(&request.Confirmed, "yes", "y", false, "do not ask, even if most hosts of a service or a stage would be out of the count")
	return required(c, "reason")
}

func (a *app) includeCommand() *cobra.Command {
	request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_INCLUDE}
	c := a.countOrder("include [SELECTOR]...", "Count excluded hosts again", request, func(hosts string, node *api.Node) string {
		if request.Hosts != nil {
			return "Included the hosts with " + fleet.DescribeSelector(request.Hosts) + " that were excluded. Any that a colleague has excluded too stay out."
		} else if node.GetExcludedBecause() != "" {
			return "Ended your exclusion of " + hosts + ". It stays out of the count for a colleague's: " + node.ExcludedBecause
		}
		return "Included " + hosts + "."
	})
	c.Flags().BoolVar(&request.All, "all", false, "end the exclusions that other operators have ordered too")
	return c
}

// countOrder is one order for all the hosts that its arguments name and its labels select.
func (a *app) countOrder(use, short string, request *api.ChangeNodeRequest, outcome func(hosts string, node *api.Node) string) *cobra.Command {
	var labels []string
	c := a.order(use, short, func(ctx context.Context, key string, args []string) (err error) {
		request.Key = key
		if request.Name, request.Hosts, err = parseHosts(args, labels); err != nil {
			return err
		}
		var node *api.Node
		if err := a.sendOrConfirm(&request.Key, &request.Confirmed, func() (err error) {
			node, err = a.client.ChangeNode(ctx, request)
			return err
		}); err != nil {
			return err
		}
		return a.showf(node, "%s", outcome(a.describeHostsOf(ctx, request), node))
	})
	c.Flags().StringArrayVarP(&labels, "label", "l", nil, "the hosts with `KEY=VALUE[,VALUE]`; name, region and rack count as labels")
	reasonFlag(c, &request.Reason)
	return c
}

// sendOrConfirm sends an order that takes hosts out of the count. If that would break the floor it asks, and sends the order again.
func (a *app) sendOrConfirm(key *string, confirmed *bool, send func() error) error {
	err := send()
	if err != nil && strings.HasPrefix(client.Message(err), fleet.TakesMostHosts) {
		if question := client.Message(err); !a.agrees(question) {
			return refusedError(fmt.Errorf("%s\nTo go ahead, give the order again with --yes", question))
		}
		*key, *confirmed = *key+"-confirmed", true // The first key keeps its refusal.
		err = send()
	}
	if err != nil {
		return orderError(err, *key)
	}
	return nil
}

// parseHosts returns either the name of one host, or a selector. An argument with an equals sign is a label, since no name has one.
func parseHosts(args, labels []string) (name string, selector *api.Selector, err error) {
	switch {
	case len(args)+len(labels) == 0:
		return "", nil, usageError("HOST is missing: give names, or --label KEY=VALUE")
	case len(args) == 1 && len(labels) == 0 && !strings.ContainsAny(args[0], "=,"):
		return args[0], nil, nil
	}
	for _, arg := range args {
		if !strings.Contains(arg, "=") {
			arg = "name=" + arg
		}
		labels = append(labels, arg)
	}
	selector, err = parseSelector(labels)
	return "", selector, err
}

// agrees asks a question at the terminal. Without one, nobody agrees.
func (a *app) agrees(question string) bool {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return false
	}
	fmt.Fprintf(a.stderr, "%s%s.\nGo ahead? [y/N] ", strings.ToUpper(question[:1]), question[1:])
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
	return slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer)))
}

func (a *app) describeHostsOf(ctx context.Context, request *api.ChangeNodeRequest) string {
	if request.Hosts == nil {
		return request.Name
	}
	hosts := "the hosts"
	bestEffort(ctx, func(ctx context.Context) error {
		list, err := a.client.ListHosts(ctx, &api.ListHostsRequest{Selector: request.Hosts, Limit: 1})
		if list.GetTotal() > 0 {
			hosts = count(list.Total, "host")
		}
		return err
	})
	return hosts + " with " + fleet.DescribeSelector(request.Hosts)
}
