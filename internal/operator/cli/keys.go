package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func (a *app) keysCommand() *cobra.Command {
	c := command("keys", "Show, rotate or retire the fleet's keys",
		a.connected(func(ctx context.Context, _ []string) error {
			if err := a.refreshCredentials(ctx); err != nil {
				return err
			}
			return a.showKeys()
		}))
	step := func(use, short string, call func(*client.Client, context.Context, *api.KeysRequest) (*api.Done, error)) {
		c.AddCommand(a.order(use, short, func(ctx context.Context, key string, _ []string) error {
			if _, err := call(a.client, ctx, &api.KeysRequest{Key: key}); err != nil {
				return orderError(err, key)
			}
			if err := a.refreshCredentials(ctx); err != nil {
				a.notef("Done, but the new member list could not be fetched (%s): see `fleetwave keys`.", client.Message(err))
				return nil
			}
			return a.showKeys()
		}))
	}
	step("rotate", "Start using new keys; the previous ones stay trusted until they are retired", (*client.Client).RotateKeys)
	c.AddCommand(a.recoveryKeyCommand())
	step("retire", "Stop trusting the previous keys", (*client.Client).RetireKeys)
	return c
}

func (a *app) showKeys() error {
	if list := a.id.MemberList(); len(list.GetRecoveryKey()) == 0 {
		a.notef("The fleet has no recovery key, so an admin who has been revoked could order a restore: run `fleetwave keys recovery FILE`.")
	}
	k := a.id.MemberList().GetKeys()
	keys := &api.Keys{Generation: k.GetGeneration(), OldestTrusted: k.GetOldestTrusted(), Rotated: k.GetRotated()}
	switch {
	case keys.Generation == 0:
		return a.showf(keys, "The fleet has the keys that it was created with.")
	case keys.OldestTrusted < keys.Generation:
		return a.showf(keys,
			"Generation %d has been in use since %s. The one before is still trusted: finish with `fleetwave keys retire`.",
			keys.Generation, when(keys.Rotated))
	}
	return a.showf(keys, "Generation %d has been in use since %s, and no other is trusted.", keys.Generation, when(keys.Rotated))
}
