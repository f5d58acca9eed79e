package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"strings"
	"unsafe"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/builder"
	"github.com/fleetwave/fleetwave/internal/distribution/store"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/agent"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
	"github.com/fleetwave/fleetwave/internal/support/logpipe"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// A node is what every role is started with.
type node struct {
	id                           *identity.Identity
	dataDir, listen              string
	metricsAddress, debugAddress string
	log                          *slog.Logger
	metrics                      *metrics.Registry
	launcher                     *launcher.Client // set for a host
}

// nodeCommand makes the command that starts a role. The command enrols the node if it has no credentials, keeps its
// certificate renewed, and calls run.
func (a *app) nodeCommand(name string, role api.Role, short string, run func(context.Context, node) error) *cobra.Command {
	var (
		n                  node
		asked              = &api.Node{Role: role}
		token              string
		verbose, enrolOnly bool
	)
	var c *cobra.Command
	c = command(name, short, func(ctx context.Context, _ []string) (err error) {
		slog.SetDefault(a.newLogger(verbose))
		token = cmp.Or(hideArgument(token), os.Getenv(tokenEnv))
		os.Unsetenv(tokenEnv) // Programs and build commands must not inherit it.

		if role == api.Role_ROLE_HOST && !enrolOnly {
			if builder.UsesFolder(n.dataDir) {
				return fmt.Errorf("%s is a builder's data folder: give the agent a --data of its own", n.dataDir)
			} else if store.UsesFolder(n.dataDir) {
				return fmt.Errorf("%s is a store's folder: give the agent a --data of its own", n.dataDir)
			}
			n.launcher, err = launcher.Enter(ctx, launcher.Config{
				Folder: launcher.FolderIn(n.dataDir), Version: version(), Env: []string{tokenEnv + "=" + token}, Log: slog.Default(),
				Progress: func() func() { return feedWatchdog(ctx, slog.Default()) },
				Withdrawn: func(agents []launcher.Agent) []string {
					id, err := identity.Load(cmp.Or(a.identityDir, os.Getenv(identityEnv)))
					if err != nil {
						return nil // The agent will say what is wrong.
					}
					return agent.Withdrawn(ctx, id, agents)
				},
			})
			if n.launcher == nil {
				return err
			}
		}
		// A node that only enrols may run as another user than the one who will own the data folder.
		if role != api.Role_ROLE_RELAY && !enrolOnly {
			if err := claimFormat(n.dataDir, role); err != nil {
				return err
			}
		}
		n.metrics = new(metrics.Registry)
		if n.metricsAddress != "" {
			if err := servePlain("--metrics-listen", n.metricsAddress, n.metrics.Handler()); err != nil {
				return err
			}
		}
		if n.debugAddress != "" {
			if err := serveDebug(n.debugAddress, n.metrics); err != nil {
				return err
			}
		}
		if n.id, err = a.loadOrEnrol(ctx, asked, token, n.listen); err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		if enrolOnly && token != "" {
			return checkEnrolledAsAsked(ctx, n.id, asked, token)
		} else if enrolOnly {
			return nil
		}
		if _, port, err := net.SplitHostPort(n.id.MovedTo()); err == nil {
			n.listen = cmp.Or(n.listen, ":"+port) // The certificate still has the old port.
		}
		n.log = slog.Default().With("node", n.id.Node().Name)
		n.metrics.Add(measureNode(n.id))
		if bind := c.Flags().Lookup("bind"); bind != nil {
			n.id.AdvertiseBind(fleet.BindOf(cmp.Or(asked.Address, n.id.Node().Address), bind.Value.String()))
		}
		go client.KeepRenewed(ctx, n.id)
		if err = run(ctx, n); ctx.Err() != nil && errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})

	flags := c.Flags()
	flags.StringVar(&n.dataDir, "data", "", "the `folder` for everything but the credentials")
	flags.StringVar(&n.listen, "listen", "",
		"the `address` to listen on (default: the advertised port, on every interface)")
	flags.StringVar(&n.metricsAddress, "metrics-listen", "",
		"an `address` at which to serve /metrics and /healthz, to anybody, without TLS")
	flags.StringVar(&n.debugAddress, "debug-listen", "", "a loopback `address` at which to serve /metrics, /healthz and /debug/pprof/")
	flags.BoolVar(&enrolOnly, "enrol-only", false, "exit once --identity has this node's credentials")
	flags.BoolVarP(&verbose, "verbose", "v", false, "also log debug messages")
	if role != api.Role_ROLE_CONTROLLER {
		flags.StringVar(&token, "token", "", "the `token` to enrol with, if --identity is empty (or $"+tokenEnv+")")
		flags.StringVar(&asked.Name, "name", "", "the node's `name` (default: HOSTNAME for a host, and ROLE-HOSTNAME for any other)")
		flags.StringVar(&asked.Region, "region", "", "the node's `region`")
		flags.StringVar(&asked.Rack, "rack", "", "the node's `rack`")
		flags.StringToStringVar(&asked.Labels, "label", nil, "a label, as `KEY=VALUE`; may be repeated")
		flags.StringVar(&asked.Address, "advertise", "", "the `HOST:PORT` at which other nodes reach it")
	}
	if role == api.Role_ROLE_RELAY {
		return c // A relay keeps nothing on disk.
	}
	return required(c, "data")
}

// hideArgument overwrites a secret in this process's arguments, which every user of the machine can read. The strings
// in os.Args point into the memory that /proc/PID/cmdline shows, so the caller must use the copy that is returned.
func hideArgument(secret string) string {
	secret = strings.Clone(secret)
	for _, arg := range os.Args[1:] {
		if secret != "" && (arg == secret || arg == "--token="+secret) {
			memory := unsafe.Slice(unsafe.StringData(arg), len(arg))
			copy(memory[len(arg)-len(secret):], strings.Repeat("x", len(secret)))
		}
	}
	return secret
}

func (a *app) newLogger(verbose bool) *slog.Logger {
	options := &slog.HandlerOptions{}
	if verbose {
		options.Level = slog.LevelDebug
	}
	if a.json {
		return slog.New(slog.NewJSONHandler(logpipe.New(a.stderr), options))
	}
	return slog.New(slog.NewTextHandler(logpipe.New(a.stderr), options))
}

func (a *app) loadOrEnrol(ctx context.Context, asked *api.Node, token, listen string) (*identity.Identity, error) {
	dir := cmp.Or(a.identityDir, os.Getenv(identityEnv))
	if dir == "" {
		return nil, usageError("give --identity FOLDER, for this node's credentials")
	}
	id, err := identity.Load(dir)
	if errors.Is(err, identity.ErrNotEnrolled) {
		id, err = enrol(ctx, dir, asked, token, listen)
	}
	if err != nil {
		return nil, err
	}

	is := id.Node()
	if is.Role != asked.Role || asked.Name != "" && asked.Name != is.Name {
		return nil, fmt.Errorf(
			"%s holds the credentials of the %s %s: give each node a folder of its own, and a token for its role",
			dir, fleet.RoleName(is.Role), is.Name)
	}
	if cmp.Or(asked.Region, is.Region) != is.Region || cmp.Or(asked.Rack, is.Rack) != is.Rack ||
		len(asked.Labels) > 0 && !maps.Equal(asked.Labels, is.Labels) {
		slog.Warn("the flags for region, rack and labels count only at enrolment: change labels with `fleetwave hosts label`",
			"region", is.Region, "rack", is.Rack, "labels", is.Labels)
	}
	if asked.Address != "" && asked.Address != is.Address {
		if err := fleet.CheckNode(&api.Node{Name: is.Name, Address: asked.Address}); err != nil {
			return nil, usageError("--advertise: %w", err)
		}
		// A node must be able to start while the controllers are down, so this failure is not fatal. KeepRenewed tries again.
		id.Advertise(asked.Address)
		c := client.New(id)
		defer c.Close()
		if err := c.RenewNow(ctx, asked.Address); err != nil {
			slog.Warn("could not announce the new address yet: a running node keeps trying", "known as", is.Address, "error", err)
		}
	}
	return id, nil
}

func enrol(ctx context.Context, dir string, asked *api.Node, token, listen string) (*identity.Identity, error) {
	role := fleet.RoleName(asked.Role)
	switch {
	case asked.Role == api.Role_ROLE_CONTROLLER:
		return nil, fmt.Errorf(
			"%s has no credentials: copy this controller's folder there from where `fleetwave fleet create` ran", dir)
	case token == "":
		return nil, usageError("%s has no credentials yet: give --token, from `fleetwave token create --role %s`",
			dir, role)
	case asked.Region == "":
		return nil, usageError("give --region: it decides which nodes this one talks to")
	case asked.Address == "" && asked.Role != api.Role_ROLE_BUILDER:
		return nil, usageError("give --advertise HOST:PORT, at which other nodes can reach this one")
	}
	// Check the port first: a host that enrolled and then failed to start would count as silent, and block rollouts.
	if asked.Role != api.Role_ROLE_BUILDER {
		if err := wire.CheckPort(listen, asked); err != nil {
			return nil, err
		}
	}
	if asked.Name == "" {
		machine, err := os.Hostname()
		if err != nil {
			return nil, fmt.Errorf("%w: give --name", err)
		}
		// One machine may run an agent and a server, which need different names.
		asked.Name = machine
		if asked.Role != api.Role_ROLE_HOST {
			asked.Name = role + "-" + machine
		}
	}
	return client.Enrol(ctx, dir, token, asked)
}
