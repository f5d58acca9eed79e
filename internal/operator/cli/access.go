package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/servicefile"
)

func (a *app) accessCommand() *cobra.Command {
	c := command("access", "Show or set who may sign in, and with which roles",
		a.connected(func(ctx context.Context, _ []string) error { return a.showAccess(ctx) }))

	var signOut bool
	apply := a.order("apply FILE", "Replace the fleet's identity providers and grants with those in an access file",
		func(ctx context.Context, key string, args []string) error {
			access, err := servicefile.ReadAccess(args[0])
			if err != nil {
				return err
			}
			if _, err := a.client.SetAccess(ctx, &api.SetAccessRequest{Key: key, Access: access, SignOut: signOut}); err != nil {
				return orderError(err, key)
			}
			// The order may have ended this very session. It has been carried out, whatever becomes of the question.
			if a.id.Node().Session != nil || a.showAccess(ctx) != nil {
				return a.showf(access, "Applied %s.", args[0])
			}
			return nil
		})
	apply.Flags().BoolVar(&signOut, "sign-out", false, "end every session, even if no role is taken away")
	c.AddCommand(apply)
	return c
}

func (a *app) showAccess(ctx context.Context) error {
	answer, err := a.client.GetAccess(ctx, &api.GetAccessRequest{})
	if err != nil {
		return err
	}
	if len(answer.Access.GetProviders()) == 0 {
		return a.showf(answer, "Nobody can sign in, because the fleet has no identity provider. Add one with `fleetwave access apply FILE`.")
	}
	providers, grants := newTable("PROVIDER", "ISSUER", "SESSION"), newTable("ROLE", "SERVICES", "PROVIDER", "WHO")
	for _, p := range answer.Access.Providers {
		providers.add(p.Name, p.Issuer, millis(p.SessionMs))
	}
	for _, g := range answer.Access.Grants {
		grants.add(fleet.RoleName(g.Role), cmp.Or(strings.Join(g.Services, ","), "all"), g.Provider, describeGrantees(g))
	}
	return a.showf(answer, "%s\n\n%s\n\nTo sign in (this is no secret):\n  fleetwave login --fleet %s", providers, grants, answer.Fleet)
}

func describeGrantees(g *api.RoleGrant) string {
	who := slices.Clone(g.Users)
	for _, group := range g.Groups {
		who = append(who, "group "+group)
	}
	for _, claim := range slices.Sorted(maps.Keys(g.Claims)) {
		who = append(who, fmt.Sprintf("with %s=%s", claim, g.Claims[claim]))
	}
	return strings.Join(who, ", ")
}

func (a *app) whoamiCommand() *cobra.Command {
	return command("whoami", "Show your name, your roles, and when your credentials expire", func(context.Context, []string) error {
		if err := a.connect(); err != nil {
			return err
		}
		return a.showf(a.id.Node(), "%s", describeOperator(a.id))
	})
}
