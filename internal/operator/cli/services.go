package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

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

func (a *app) thawCommand() *cobra.Command {
	var order api.ServiceOrder
	var wholeFleet bool
	c := a.order("thaw [SERVICE]", "Let the commits of a service, or of the whole fleet, roll out again", func(ctx context.Context, key string, args []string) error {
		if order.Key, order.Service = key, optional(args); wholeFleet == (len(args) > 0) {
			return usageError(serviceOrFleet)
		} else if wholeFleet {
			return a.thawFleet(ctx, &order)
		}
		if err := a.aim(ctx, &order); err != nil {
			return err
		}
		again := a.fetchService(ctx, order.Service).GetRolledBackCommits()
		done, err := a.client.Thaw(ctx, &order)
		if err != nil {
			return orderError(err, key)
		}
		return a.show(done, func() {
			if a.printf("Thawed %s.", order.Service); a.fetchService(ctx, order.Service).GetFrozenBecause() == fleet.FrozenWithFleet {
				a.printf("The whole fleet is still frozen, so its commits wait until that ends.")
			}
			for _, commit := range again {
				// The thaw may have waited for builders to see a revert.
				if found, err := a.client.GetCommit(ctx, &api.GetCommitRequest{Service: order.Service, Commit: commit}); err != nil || found.Commit.GetRevertedBy() == "" {
					a.printf("Commit %s was rolled back, and goes out again with the next build.", short(commit))
				}
			}
		})
	})
	reasonFlag(c, &order.Reason)
	c.Flags().BoolVar(&wholeFleet, "fleet", false, "end the freeze of the whole fleet, but not those of single services")
	c.Flags().BoolVar(&order.ReplaceHotfix, "replace-hotfix", false, "go ahead, although the next commit replaces a build that was shipped by hand")
	c.Flags().BoolVar(&order.ShipAgain, "ship-again", false, "go ahead, although nothing has been merged, held or reverted since a rollback")
	c.Flags().StringVar(&order.Freeze, "freeze", "", "the `id` of the freeze to end (default: look it up)")
	c.Flags().BoolVar(&order.All, "all", false, "go ahead, although several operators have frozen it")
	return a.onService(c)
}

func (a *app) deleteCommand() *cobra.Command {
	return required(a.serviceOrder("delete", "Stop a service on every host, and forget it",
		"Deleted %s. Its hosts are stopping it.", (*client.Client).DeleteService), "reason")
}
