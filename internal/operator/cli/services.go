package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/servicefile"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func (a *app) initCommand() *cobra.Command {
	var path string
	c := command("init NAME", "Write a commented service file to start from", func(_ context.Context, args []string) error {
		if err := fleet.CheckName("the name", args[0]); err != nil {
			return usageError("%w", err)
		}
		path = cmp.Or(path, args[0]+".yaml")
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s exists: edit it, or choose another with --output", path)
		} else if err != nil {
			return err
		}
		_, err = f.WriteString(servicefile.Template(args[0]))
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
		return a.showf(map[string]string{"file": path}, "Wrote %s. Edit it, and then run `fleetwave apply %[1]s`.", path)
	})
	c.Flags().StringVarP(&path, "output", "o", "", "the `file` to write (default: NAME.yaml)")
	return c
}

func (a *app) applyCommand() *cobra.Command {
	var retry, hold, allowStop bool
	c := a.order("apply FILE", "Create or change a service", func(ctx context.Context, key string, args []string) error {
		service, err := servicefile.Read(args[0])
		if err != nil {
			return err
		}
		move, err := a.hostsMoved(ctx, service)
		if err != nil {
			return refusedError(err)
		} else if move.stopsMost() && !allowStop {
			return refusedError(fmt.Errorf("with this hosts section, %s. If that is meant, add --allow-stop", move))
		}
		applied, err := a.client.ApplyService(ctx, &api.ApplyServiceRequest{Key: key, Service: service, Retry: retry, RollOut: !hold})
		if err != nil {
			return orderError(err, key)
		}
		return a.show(applied, func() {
			a.printf("Applied %s, for %s.", service.Name, count(applied.HostCount, "host"))
			if move.Leaving+move.Joining > 0 {
				a.printf("Now %s.", move)
			} else if applied.HostCount == 0 {
				a.printf("No host matches yet: compare its hosts section with `fleetwave hosts`.")
			}
			if namesOnly(service) {
				a.printf("It has no canaries, so %s.", namedNotReverted)
			}
			if applied.NeedsRollout {
				if applied.PendingSettings == nil || applied.PendingSettings.WithdrawnWith == "" {
					a.printf("The run section has changed.")
				}
				a.printOutlook(service.Name, applied.PendingSettings)
				if applied.SettingsWithdrawnWith != "" {
					a.printf("The settings that were applied last were withdrawn with rollout %s: "+
						"make sure that this file does not bring their fault back.", applied.SettingsWithdrawnWith)
				}
			}
			switch builds := applied.BarredBuilds; {
			case len(builds) > 0 && retry:
				a.printf("Lifted the bars that were set under other settings, on %s:", count(len(builds), "build"))
				a.printBuilds(builds)
				a.printHowToRetry(a.fetchService(ctx, service.Name))
			case len(builds) > 0:
				a.printf("Under the settings that these replace, Fleetwave or an operator barred %s:", count(len(builds), "build"))
				a.printBuilds(builds)
				a.printf("If the settings were at fault, run `fleetwave apply %s --retry` to lift all of these bars, "+
					"or `fleetwave unbar` to lift one.", args[0])
			case retry:
				a.printf("No build is barred under other settings than these, so no bar was lifted.")
			}
		})
	})
	holdFlag(c, &hold)
	c.Flags().BoolVar(&retry, "retry", false, "lift every bar that was set under other settings than the file's")
	c.Flags().BoolVar(&allowStop, "allow-stop", false, "apply a hosts section that stops the service on most of its hosts")
	return c
}

// A hostMove is what a new hosts section does to a service that is running.
type hostMove struct {
	Leaving int `json:"hosts_leaving,omitempty"`
	Joining int `json:"hosts_joining,omitempty"`
	before  int
}

func (m hostMove) stopsMost() bool { return 2*m.Leaving > m.before }

func (m hostMove) String() string {
	return fmt.Sprintf("%d of its %s will stop the service at once, and %d will start it", m.Leaving, count(m.before, "host"), m.Joining)
}

func (a *app) hostsMoved(ctx context.Context, next *api.Service) (move hostMove, err error) {
	current, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: next.Name})
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied { // The order will say why not.
		return move, nil
	} else if err != nil || current.Goal.GetStable() == nil && current.ActiveRollout == "" || proto.Equal(current.Service.Hosts, next.Hosts) {
		return move, err
	}
	all, err := a.allHosts(ctx, &api.ListHostsRequest{}, 0)
	for _, h := range all.GetHosts() {
		runs, willRun := fleet.Selects(current.Service.Hosts, h.Node), fleet.Selects(next.Hosts, h.Node)
		if runs {
			move.before++
		}
		if runs && !willRun {
			move.Leaving++
		} else if willRun && !runs {
			move.Joining++
		}
	}
	return move, err
}

const namedNotReverted = "a commit that fails on hosts is named as the likely culprit, but is not reverted"

// namesOnly reports whether a service asks for reverts, but lacks the canaries on which a program's trial is held.
func namesOnly(service *api.Service) bool {
	return fleet.RevertsCulprits(service.Source) && service.Policy.GetCanary() == nil
}

// maxBuildsShown bounds the list that apply prints. With --json the list is complete.
const maxBuildsShown = 20

func (a *app) printBuilds(oldestFirst []string) {
	hidden := max(0, len(oldestFirst)-maxBuildsShown)
	for _, build := range slices.Backward(oldestFirst[hidden:]) {
		a.printf("  %s", short(build))
	}
	if hidden > 0 {
		a.printf("  and %d older ones", hidden)
	}
}

// serviceOrder makes a command for one of the client's methods that take a ServiceOrder.
func (a *app) serviceOrder(
	verb, short, outcome string, call func(*client.Client, context.Context, *api.ServiceOrder) (*api.Done, error),
) *cobra.Command {
	var reason string
	c := a.order(verb+" SERVICE", short, func(ctx context.Context, key string, args []string) error {
		done, err := call(a.client, ctx, &api.ServiceOrder{Key: key, Service: args[0], Reason: reason})
		if err != nil {
			return orderError(err, key)
		}
		return a.showf(done, outcome, args[0])
	})
	reasonFlag(c, &reason)
	return a.onService(c)
}

func (a *app) freezeCommand() *cobra.Command {
	return required(a.serviceOrder("freeze", "Stop a service's commits from rolling out",
		"Froze %s. Commits queue until `fleetwave thaw %[1]s`.", (*client.Client).Freeze), "reason")
}

func (a *app) thawCommand() *cobra.Command {
	return a.serviceOrder("thaw", "Let a service's commits roll out again", "Thawed %s.", (*client.Client).Thaw)
}

func (a *app) deleteCommand() *cobra.Command {
	return required(a.serviceOrder("delete", "Stop a service on every host, and forget it",
		"Deleted %s. Its hosts are stopping it.", (*client.Client).DeleteService), "reason")
}
