package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// optionalCallTimeout bounds a call whose result the command can do without.
const optionalCallTimeout = 2 * time.Second

// bestEffort makes such a call, and ignores its failure.
func bestEffort(ctx context.Context, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	_ = call(ctx)
}

// argumentsOf checks arguments against a use line, and names the one that is missing.
func argumentsOf(use string) cobra.PositionalArgs {
	names := strings.Fields(use)[1:]
	return func(_ *cobra.Command, args []string) error {
		if len(args) > len(names) && !strings.HasSuffix(use, "...") {
			return fmt.Errorf("did not expect %q", args[len(names)])
		}
		if len(args) < len(names) && !strings.HasPrefix(names[len(args)], "[") {
			return fmt.Errorf("%s is missing", strings.TrimSuffix(names[len(args)], "..."))
		}
		return nil
	}
}

func optional(args []string) string {
	if len(args) == 0 {
		return ""
	}
	return args[0]
}

func required(c *cobra.Command, flags ...string) *cobra.Command {
	for _, name := range flags {
		c.MarkFlagRequired(name)
	}
	return c
}

// parseSelector reads flags such as "region=us-east,eu-west".
func parseSelector(pairs []string) (*api.Selector, error) {
	s := &api.Selector{Labels: map[string]*api.Values{}}
	for _, pair := range pairs {
		key, values, ok := strings.Cut(pair, "=")
		noName := func(text string) bool { return fleet.CheckName("", text) != nil }
		if !ok || noName(key) || slices.ContainsFunc(strings.Split(values, ","), noName) {
			return nil, usageError("--label %s must be KEY=VALUE or KEY=VALUE,VALUE, in letters, digits and . _ @ -: "+
				"repeat the flag for another label", pair)
		}
		s.Labels[key] = &api.Values{AnyOf: append(s.Labels[key].GetAnyOf(), strings.Split(values, ",")...)}
	}
	return s, nil
}

func (a *app) completeServices(c *cobra.Command, args []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	if a.connect() == nil {
		bestEffort(c.Context(), func(ctx context.Context) error {
			list, err := a.client.ListServices(ctx, &api.ListServicesRequest{})
			for _, s := range list.GetServices() {
				names = append(names, s.Service.GetName())
			}
			return err
		})
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// completeHosts offers the first page of hosts, which in a large fleet is not all of them.
func (a *app) completeHosts(c *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	if a.connect() == nil {
		bestEffort(c.Context(), func(ctx context.Context) error {
			list, err := a.client.ListHosts(ctx, &api.ListHostsRequest{})
			for _, h := range list.GetHosts() {
				names = append(names, h.Node.GetName())
			}
			return err
		})
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// onService completes a command's argument with the fleet's services.
func (a *app) onService(c *cobra.Command) *cobra.Command {
	c.ValidArgsFunction = a.completeServices
	return c
}

func limitFlag(c *cobra.Command, into *uint32, byDefault uint32) {
	c.Flags().Uint32VarP(into, "limit", "n", byDefault, "how many to list")
}

func reasonFlag(c *cobra.Command, into *string) {
	c.Flags().StringVarP(into, "reason", "m", "", "why; it is kept in the audit log")
}

func (a *app) serviceFlag(c *cobra.Command, into *string, usage string) {
	c.Flags().StringVarP(into, "service", "s", "", usage)
	c.RegisterFlagCompletionFunc("service", a.completeServices)
}
