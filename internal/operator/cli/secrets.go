package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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
	var hold, retry bool
	var reason string
	c := a.order("set SERVICE NAME", "Store a secret's value from standard input, and roll it out",
		func(ctx context.Context, key string, args []string) error {
			if hold {
				return usageError("a secret can no longer be held: it rolls out by itself, on the build that hosts run. " +
					"If only new code can use the value, give it a new name, and apply the file that uses that name with --hold")
			}
			value, err := a.readSecret(ctx)
			if err != nil {
				return refusedError(err)
			}
			set, err := a.client.SetSecret(ctx,
				&api.SetSecretRequest{Key: key, Service: args[0], Name: args[1], Value: value, RollOut: true, Retry: retry, Reason: reason})
			if err != nil {
				return orderError(err, key)
			}
			return a.show(set, func() { a.printSecretSet(args[0], args[1], set) })
		})
	// The usual message for a wrong number of arguments could repeat a value that was given as one.
	c.Args = func(_ *cobra.Command, args []string) error {
		if len(args) != 2 {
			return fmt.Errorf("give SERVICE and NAME only: the value is read from standard input, since other users can see arguments")
		}
		return nil
	}
	c.Flags().BoolVar(&retry, "retry", false, "send the value out again, if it is that of the newest version and has been rejected")
	reasonFlag(c, &reason)
	c.Flags().BoolVar(&hold, "hold", false, "")
	_ = c.Flags().MarkHidden("hold") // It is there only to say what has taken its place.
	return c
}

func (a *app) printSecretSet(service, name string, set *api.SetSecretResponse) {
	pending := set.PendingSettings
	if !set.Unchanged {
		a.printf("Stored version %d of secret %s, for %s.", set.Version, name, service)
	} else {
		a.printf("Nothing has changed: version %d of secret %s, for %s, has this value already.", set.Version, name, service)
	}
	switch {
	case set.Unchanged && slices.Contains(pending.GetRejectedSecrets(), name):
		a.printf("That version was rejected, and stays out. To try it again, add --retry.")
	case set.Unchanged:
	case slices.Contains(pending.GetDueSecrets(), name):
		a.printRollsOut(service, pending.Revision)
	default:
		a.printOutlook(service, pending)
	}
}

// secretStartsWithin is how long a ship waits for the rollout of a new secret to begin. The leader needs 3 s, unless hosts are missing or an
// earlier try has failed, and then the ship may be the cure.
const secretStartsWithin = 10 * time.Second

// awaitSecrets lets the new secrets of a service reach its hosts before a build does, which is what `secret set` and then `ship` asks for.
// It leaves every refusal to the order itself.
func (a *app) awaitSecrets(ctx context.Context, request *api.StartRolloutRequest, view *progress) {
	for awaited, idleSince := "", time.Now(); ; {
		var now *api.GetServiceResponse
		var running *api.Rollout
		bestEffort(ctx, func(ctx context.Context) (err error) {
			now, err = a.client.GetService(ctx, &api.GetServiceRequest{Service: request.Service})
			if now.GetActiveRollout() != "" && len(fleet.SecretRefs(now.GetGoal().GetStable().GetRun())) > 0 {
				running, err = a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: now.ActiveRollout})
			}
			return err
		})
		switch {
		case now.GetFrozenBecause() != "" && !request.DespiteFreeze:
			return
		case fleet.IsRotation(running) && (running.PausedBy == "" || running.Ending != nil):
			if idleSince = time.Now(); awaited != running.Id {
				awaited = running.Id
				view.line("Waiting for rollout %[1]s, of secret %[2]s, to end. To go ahead without that secret, run `fleetwave abort %[1]s`.",
					running.Id, fleet.NewVersions(running)[0].Name)
			}
		case now.GetActiveRollout() != "" || !now.GetSecretIsDue() || time.Since(idleSince) > secretStartsWithin:
			return
		}
		if !wait.Sleep(ctx, settingsPoll) {
			return
		}
	}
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
