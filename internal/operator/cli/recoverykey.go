package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const recoveryKeyEnv = "FLEETWAVE_RECOVERY_KEY"

func (a *app) recoveryKeyCommand() *cobra.Command {
	return a.order("recovery FILE", "Make a new recovery key, which every restore needs from then on", func(ctx context.Context, key string, args []string) error {
		file := args[0]
		public, made, err := a.recoveryKeyToSet(file)
		if err != nil {
			return err
		}
		if _, err := a.client.SetRecoveryKey(ctx, &api.SetRecoveryKeyRequest{Key: key, PublicKey: public}); err != nil {
			if made && client.Refused(err) {
				_ = os.Remove(file) // It would only be taken for the fleet's.
			}
			return orderError(err, key)
		}
		return a.showf(map[string]any{"file": file}, "The recovery key is in %s. Keep it offline, apart from any admin's folder.\n"+
			"Replace each saved copy of a controller's identity folder, since an older copy does not know this key.", file)
	})
}

// recoveryKeyToSet saves a new key before the fleet is told of it. The repeat of an order finds that file, and sends the same key.
// Any other order is refused, since the file may have the very key that is to be replaced.
func (a *app) recoveryKeyToSet(file string) (public ed25519.PublicKey, made bool, err error) {
	if key, err := identity.LoadRecoveryKey(file); err == nil && identity.RecoveryKeyIsFor(file, a.key) {
		return key.Public().(ed25519.PublicKey), false, nil
	}
	public, err = identity.NewRecoveryKey(file, a.key)
	return public, true, err
}

// allowRestore returns the signature that a restore needs, or nil if there is no key to make it with. If no file is named, the key may
// still be where `fleet create` has left it.
func (a *app) allowRestore(file string) ([]byte, error) {
	dir, err := a.findIdentity()
	if err != nil {
		return nil, err
	}
	named := cmp.Or(file, os.Getenv(recoveryKeyEnv))
	if folder, err := identity.Load(dir); named == "" && err == nil && folder.Authority() != nil {
		return folder.Authority().AllowRestoreAsController(a.id.Node()), nil
	}
	key, err := identity.LoadRecoveryKey(cmp.Or(named, filepath.Join(dir, "..", identity.RecoveryKeyFile)))
	if named == "" && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading the recovery key: %w", err)
	}
	return identity.AllowRestore(key, a.id.Node()), nil
}
