package cli

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/discovery"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

func (a *app) endpointsCommand() *cobra.Command {
	var labels []string
	c := command("endpoints SERVICE [SELECTOR]...", "List the hosts to which a load balancer should send clients",
		a.connected(func(ctx context.Context, args []string) error {
			selector, err := optionalSelector(args[1:], labels)
			if err != nil {
				return err
			}
			list, err := a.client.ListEndpoints(ctx, &api.ListEndpointsRequest{Service: args[0]})
			if err != nil {
				return err
			}
			list.Endpoints = discovery.Usable(slices.DeleteFunc(list.Endpoints, func(e *api.Endpoint) bool {
				return !fleet.Selects(selector, &api.Node{Name: e.Host, Region: e.Labels["region"], Rack: e.Labels["rack"], Labels: e.Labels})
			}))
			if len(list.Endpoints) == 0 && selector != nil { // A mistyped label must not empty a balancer.
				if hosts, err := a.client.ListHosts(ctx, &api.ListHostsRequest{Selector: selector, Service: args[0], Limit: 1}); err != nil {
					return err
				} else if hosts.Total == 0 {
					return fmt.Errorf("no host of %s has %s: `fleetwave hosts` lists them", args[0], fleet.DescribeSelector(selector))
				}
			}
			t := newTable("HOST", "ADDRESS")
			for _, e := range list.Endpoints {
				t.add(e.Host, e.Address)
			}
			if slices.ContainsFunc(list.Endpoints, (*api.Endpoint).GetDoubtful) {
				a.notef("Over half of these hosts are silent or unhealthy, so none is left out.")
			}
			return a.showf(list, "%s", t)
		}))
	c.Flags().StringArrayVarP(&labels, "label", "l", nil, "only hosts with `KEY=VALUE[,VALUE]`; name, region and rack count as labels")
	return c
}

func (a *app) dnsCommand() *cobra.Command {
	var listen string
	c := command("dns", "Serve the healthy hosts to a load balancer, as [VALUE.KEY.]SERVICE.fleetwave",
		a.connected(func(ctx context.Context, _ []string) error {
			server, err := discovery.Listen(listen, a.client.ListEndpoints, slog.New(slog.NewTextHandler(a.stderr, nil)))
			if err != nil {
				return usageError("--listen: %w", err)
			}
			go func() {
				for wait.Sleep(ctx, time.Minute) {
					bestEffort(ctx, a.refreshCredentials)
				}
			}()
			a.showf(map[string]string{"address": server.Address()}, "Answering DNS queries on %s.", server.Address())
			return server.Serve(ctx)
		}))
	c.Flags().StringVar(&listen, "listen", "127.0.0.1:8600", "the loopback `ADDRESS` to serve on, by UDP and TCP")
	return c
}
