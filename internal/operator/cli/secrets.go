package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

func (a *app) secretCommand() *cobra.Command {
	return parent("secret", "Keep the secrets that service files refer to",
		a.secretSetCommand(), a.secretListCommand(), a.secretDeleteCommand())
}

func (a *app) secretSetCommand() *cobra.Command {
	var hold bool
	c := a.order("set SERVICE NAME", "Store a secret's value from standard input, and roll it out",
		func(ctx context.Context, key string, args []string) error {
			value, err := a.readSecret(ctx)
			if err != nil {
				return refusedError(err)
			}
			set, err := a.client.SetSecret(ctx,
				&api.SetSecretRequest{Key: key, Service: args[0], Name: args[1], Value: value, RollOut: !hold})
			if err != nil {
				return orderError(err, key)
			}
			return a.show(set, func() {
				a.printf("Stored version %d of secret %s, for %s.", set.Version, args[1], args[0])
				a.printOutlook(args[0], set.PendingSettings)
			})
		})
	// The usual message for a wrong number of arguments could repeat a value that was given as one.
	c.Args = func(_ *cobra.Command, args []string) error {
		if len(args) != 2 {
			return fmt.Errorf("give SERVICE and NAME only: the value is read from standard input, since other users can see arguments")
		}
		return nil
	}
	holdFlag(c, &hold)
	return c
}

// readSecret reads all of standard input or, on a terminal, one line without showing it.
func (a *app) readSecret(ctx context.Context) ([]byte, error) {
	if term.IsTerminal(int(os.Stdin.Fd())) {
		return a.promptForSecret(ctx)
	}
	// One byte too many makes the controllers refuse the value, so it is never cut short silently.
	return readUninterrupted(ctx, io.LimitReader(os.Stdin, fleet.MaxSecretBytes+1))
}

// signalLag is how much later than the other processes of its pipeline this one may get a signal that was sent to all.
const signalLag = 100 * time.Millisecond

// readUninterrupted reads to the end. Ctrl-C also ends the process that writes to a pipe, which looks like the end of its output.
func readUninterrupted(ctx context.Context, r io.Reader) ([]byte, error) {
	all, err := io.ReadAll(r)
	if wait.Sleep(ctx, signalLag); ctx.Err() != nil {
		return nil, errors.New("interrupted, so the input may be incomplete")
	}
	return all, err
}

func (a *app) secretListCommand() *cobra.Command {
	return a.onService(command("list [SERVICE]", "List secrets and their versions, without the values",
		a.connected(func(ctx context.Context, args []string) error {
			list, err := a.client.ListSecrets(ctx, &api.ListSecretsRequest{Service: optional(args)})
			if err != nil {
				return err
			}
			t := newTable("SERVICE", "SECRET", "VERSION", "SET", "BY")
			for _, secret := range list.Secrets {
				t.add(secret.Service, secret.Name, fmt.Sprint(secret.Version), when(secret.Set), secret.SetBy)
			}
			return a.showf(list, "%s", t)
		})))
}

func (a *app) secretDeleteCommand() *cobra.Command {
	return a.order("delete SERVICE NAME", "Forget a secret that is no longer used",
		func(ctx context.Context, key string, args []string) error {
			done, err := a.client.DeleteSecret(ctx, &api.DeleteSecretRequest{Key: key, Service: args[0], Name: args[1]})
			if err != nil {
				return orderError(err, key)
			}
			return a.showf(done, "Deleted secret %s of %s.", args[1], args[0])
		})
}

// pinSecrets fills in the versions of a service's secrets as the controllers would, so that a plan can compare them.
func (a *app) pinSecrets(ctx context.Context, service *api.Service) error {
	if len(fleet.SecretRefs(service.Run))+len(fleet.SiteSecrets(service)) == 0 {
		return nil
	}
	list, err := a.client.ListSecrets(ctx, &api.ListSecretsRequest{Service: service.Name})
	if err != nil {
		return err
	}
	return fleet.PinSecrets(service, list.Secrets)
}
