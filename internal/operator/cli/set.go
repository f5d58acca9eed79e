package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

func (a *app) setCommand() *cobra.Command {
	var secret string
	var detach bool
	order := &api.SetVariablesRequest{}
	c := a.order("set SERVICE [NAME=VALUE]...", "Change a service's variables, or one of its secrets, and roll that out",
		func(ctx context.Context, key string, args []string) (err error) {
			order.Key, order.Service = key, args[0]
			if a.running.Flags().Changed("secret") {
				if secret == "" || strings.Contains(secret, "=") || len(args) > 1 || len(order.Unset) > 0 {
					return usageError("--secret takes one name, and goes with no other change: its value is read from standard input")
				}
				return a.setSecretOf(ctx, order, secret, detach)
			}
			if order.Set, err = parseAssignments(args[1:]); err != nil {
				return err
			} else if len(order.Set)+len(order.Unset) == 0 {
				return usageError("give NAME=VALUE, --unset NAME or --secret NAME")
			}
			return a.setVariables(ctx, order, detach)
		})
	c.Flags().StringArrayVar(&order.Unset, "unset", nil, "take the variable with this `name` away")
	c.Flags().StringVar(&secret, "secret", "", "read a new value from standard input, for the secret or its variable with this `name`")
	c.Flags().BoolVar(&order.DespiteFreeze, "despite-freeze", false, "roll this change out although the service is frozen")
	c.Flags().BoolVar(&order.Retry, "retry", false, "roll it out although these very values have been rejected")
	c.Flags().BoolVarP(&detach, "detach", "d", false, "return once it has been ordered, without waiting for its rollout")
	reasonFlag(c, &order.Reason)
	return a.onService(c)
}

func parseAssignments(args []string) (map[string]string, error) {
	values := map[string]string{}
	for i, arg := range args {
		name, value, ok := strings.Cut(arg, "=")
		if _, repeated := values[name]; !ok || name == "" { // The argument may be a secret that was given by mistake.
			return nil, usageError("argument %d after the service must be NAME=VALUE", i+1)
		} else if repeated {
			return nil, usageError("%s is given twice: keep one", name)
		}
		values[name] = value
	}
	return values, nil
}

func (a *app) setVariables(ctx context.Context, order *api.SetVariablesRequest, detach bool) error {
	repeated, err := a.keyIsUsed(ctx, order.Key, "")
	if err != nil {
		return err
	}
	set, err := a.client.SetVariables(ctx, order)
	if err != nil {
		return orderError(err, order.Key)
	} else if repeated {
		a.notef(repeatNote)
	}
	now := a.fetchService(ctx, order.Service)
	switch {
	case set.Revision == 0:
		return a.showf(set, "The file of %s has these values, and nothing needs to roll out for them.", order.Service)
	case now != nil && now.Goal.GetStable() == nil && len(now.Stages) == 0 && now.ActiveRollout == "":
		return a.showf(set, "The file of %s has these values, and its first build will get them.", order.Service)
	case detach:
		return a.show(set, func() { a.printRollsOut(order.Service, set.Revision) })
	}
	a.awaitEarlierRollout(ctx, now.GetActiveRollout(), set.Revision)
	rollout, err := a.awaitSettings(ctx, order.Service, set.Revision)
	if err == nil {
		err = a.watchRollout(ctx, rollout)
	}
	return afterOrder(err, "the variables have been set, but their rollout could not be followed")
}

// awaitEarlierRollout waits for a rollout that began before a revision was made. Until it has succeeded, a revision that takes its change
// back is not due. The id may be empty.
func (a *app) awaitEarlierRollout(ctx context.Context, id string, revision uint32) {
	for noted := false; id != ""; noted = true {
		r, err := a.client.GetRollout(ctx, &api.GetRolloutRequest{Rollout: id})
		if err != nil || r.Ending != nil || r.SettingsRevision >= revision {
			return
		} else if !noted {
			a.notef("Rollout %[1]s does not have this change, and finishes first. To stop it, run `fleetwave abort %[1]s`.", id)
		}
		wait.Sleep(ctx, settingsPoll)
	}
}

// setSecretOf is `secret set`, for a secret that the service's programs get.
func (a *app) setSecretOf(ctx context.Context, order *api.SetVariablesRequest, name string, detach bool) error {
	now, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: order.Service})
	if err != nil {
		return refusedError(err)
	}
	run := now.Service.GetRun()
	layers, found := append([]*api.Override{{Secrets: run.GetSecrets()}}, run.GetOverrides()...), map[string]bool{}
	var secret string
	for _, layer := range layers {
		for variable, ref := range layer.Secrets {
			if variable == name || ref.Name == name {
				secret, found[ref.Name] = ref.Name, true
			}
		}
	}
	if len(found) == 0 {
		return usageError("the programs of %s get no secret called %s: `fleetwave config %[1]s` shows their variables", order.Service, name)
	} else if len(found) > 1 {
		return usageError("%s stands for several secrets: name one, with `fleetwave secret set %s NAME`", name, order.Service)
	}
	value, err := a.readSecret(ctx)
	if err != nil {
		return refusedError(err)
	}
	set, err := a.client.SetSecret(ctx, &api.SetSecretRequest{
		Key: order.Key, Service: order.Service, Name: secret, Value: value, RollOut: true, Retry: order.Retry, Reason: order.Reason,
	})
	if err != nil {
		return orderError(err, order.Key)
	}
	if err := a.show(set, func() { a.printSecretSet(order.Service, secret, set) }); err != nil || detach {
		return err
	}
	return afterOrder(a.awaitVersion(ctx, order.Service, secret, set.Version), "the secret has been set, but its rollout could not be followed")
}

// awaitVersion waits until every stage that uses a secret has a version of it, or a later one. Only then may the old value be revoked.
func (a *app) awaitVersion(ctx context.Context, service, secret string, version uint32) error {
	lacks := func(ref *api.SecretRef) bool { return ref.Name == secret && ref.Version < version }
	isBehind := func(stage *api.StageStatus) bool { return slices.Contains(stage.OlderSecrets, secret) }
	for waited, rollout := false, ""; ; waited = true {
		now, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: service})
		switch pending := now.GetPendingSettings(); {
		case ctx.Err() != nil || connect.CodeOf(err) == connect.CodeUnavailable:
		case err != nil:
			return err
		case slices.Contains(pending.GetRejectedSecrets(), secret):
			return &exitError{ExitRolledBack, fmt.Errorf("secret %s was rejected, and hosts have the value from before: see `fleetwave history %s`", secret, service)}
		case !slices.ContainsFunc(fleet.SecretRefs(now.Goal.GetStable().GetRun()), lacks) && !slices.ContainsFunc(now.Stages, isBehind):
			if waited {
				a.notef("Version %d of secret %s has succeeded on the hosts of %s.", version, secret, service)
			}
			return nil
		case slices.Contains(pending.GetWithheldSecrets(), secret) && !pending.RollOut && now.ActiveRollout == "":
			return &exitError{ExitUnknown, fmt.Errorf("hosts do not have the new value yet: %s has %s", service, describePending(pending))}
		case now.ActiveRollout != "" && now.ActiveRollout != rollout:
			rollout = now.ActiveRollout
			a.notef("Waiting for rollout %s.", rollout)
		}
		if !wait.Sleep(ctx, settingsPoll) {
			return &exitError{ExitUnknown, fmt.Errorf("stopped waiting before every stage had the new value: see `fleetwave status %s`", service)}
		}
	}
}
