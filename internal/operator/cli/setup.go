package cli

import (
	"context"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

func (a *app) fleetCommand() *cobra.Command {
	var (
		dir   string
		specs []string
	)
	create := command("create", "Make a new fleet's keys", func(context.Context, []string) error {
		var controllers []*api.Node
		folders := map[string]string{identity.FirstAdmin: filepath.Join(dir, identity.FirstAdmin)}
		for _, spec := range specs {
			controller, err := parseController(spec)
			if err != nil {
				return err
			}
			controllers = append(controllers, controller)
			folders[controller.Name] = filepath.Join(dir, controller.Name)
		}
		if err := identity.CreateFleet(dir, controllers); err != nil {
			return err
		}
		if n := len(controllers); n != 3 && n != 5 {
			a.notef("Warning: this fleet has %s. Three survive the loss of one, and five the loss of two.",
				count(n, "controller"))
		}
		recoveryKey := filepath.Join(dir, identity.RecoveryKeyFile)
		return a.show(map[string]any{"folders": folders, "recovery_key": recoveryKey}, func() {
			a.printf("Created a fleet. Whoever has one of these folders can run code on all its hosts.\n")
			a.printf("Move each controller's folder to its machine, and start it there:")
			for _, c := range controllers {
				a.printf("  fleetwave controller --identity %s --data DATA   # at %s", folders[c.Name], c.Address)
			}
			a.printf("Move %s offline. Only `fleetwave restore` needs it.", recoveryKey)
			a.printf("Keep the admin's folder for yourself:\n  fleetwave context add NAME %s", folders[identity.FirstAdmin])
		})
	})
	create.Flags().StringVar(&dir, "dir", "", "the `folder` to write the credentials under")
	create.Flags().StringArrayVar(&specs, "controller", nil, "a controller, as `NAME=REGION=HOST:PORT`; give three or five")
	return parent("fleet", "Create a fleet", required(create, "dir", "controller"))
}

func (a *app) tokenCommand() *cobra.Command {
	var (
		roleName, name    string
		ttl               time.Duration
		labels, services  []string
		mayLeave, anyHost bool
		maxHosts          uint32
		create            *cobra.Command
	)
	create = a.order("create", "Print a token with which nodes or operators can join",
		func(ctx context.Context, key string, _ []string) error {
			if roleName == "agent" {
				roleName = "host"
			}
			role, err := fleet.ParseRole(roleName)
			if err != nil {
				return usageError("%w", err)
			}
			if maxHosts == 0 && create.Flags().Changed("hosts") {
				return usageError("--hosts must be 1 or more")
			}
			request := &api.CreateTokenRequest{
				Key: key, Role: role, TtlMs: ttl.Milliseconds(), Name: name, Services: services, MayLeave: mayLeave, MaxHosts: maxHosts,
				AnyHost: anyHost,
			}
			if len(labels) > 0 {
				if request.Labels, err = parseSelector(labels); err != nil {
					return err
				}
			}
			if err := fleet.CheckTokenRequest(request); err != nil {
				return usageError("%w", err)
			}
			created, err := a.client.CreateToken(ctx, request)
			if err != nil {
				return orderError(err, key)
			}
			return a.showf(created, "%s", created.Token)
		})
	create.Flags().StringVar(&roleName, "role", "",
		"the `role` that the token grants: host, relay, store, builder, view, deploy or admin")
	create.Flags().DurationVar(&ttl, "ttl", time.Hour, "how long the token is valid")
	create.Flags().StringVar(&name, "name", "", "enrol this `name` only, and replace its key if it has one; a relay or a store needs this")
	create.Flags().StringSliceVar(&services, "service", nil, "limit the role view or deploy to this `service`; may be repeated")
	create.Flags().StringArrayVar(&labels, "label", nil,
		"enrol only nodes with this label, as `KEY=VALUE[,VALUE]`, and with no labels but those given; may be repeated")
	create.Flags().BoolVar(&anyHost, "any-host", false, "in place of --label: enrol hosts with any labels, which can get any secret")
	create.Flags().Uint32Var(&maxHosts, "hosts", 0,
		"let it have this `number` of hosts in the fleet at a time (default 198)")
	create.Flags().BoolVar(&mayLeave, "may-leave", false, "let the hosts that it enrols retire themselves, with fleetwave leave")
	create.RegisterFlagCompletionFunc("role", cobra.FixedCompletions(
		[]string{"host", "relay", "store", "builder", "view", "deploy", "admin"}, cobra.ShellCompDirectiveNoFileComp))
	revoke := a.order("revoke", "Revoke all tokens", func(ctx context.Context, key string, _ []string) error {
		done, err := a.client.RevokeTokens(ctx, &api.RevokeTokensRequest{Key: key})
		if err != nil {
			return orderError(err, key)
		}
		return a.showf(done, "Revoked all tokens. Nodes and operators that have enrolled keep their access: "+
			"see `fleetwave hosts` and `fleetwave audit`.")
	})
	return parent("token", "Let nodes and operators join", required(create, "role"), revoke)
}
