package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func (a *app) backupCommand() *cobra.Command {
	return command("backup FILE", "Save the controllers' state to a file",
		a.connected(func(ctx context.Context, args []string) error {
			file, err := backupTarget(args[0])
			if err != nil {
				return err
			}
			// A stream goes to a single controller, so first find a controller that has a leader.
			if err := a.client.RefreshMemberList(ctx); err != nil {
				return err
			}
			backup, err := a.client.ReadBackup(ctx)
			if err != nil {
				return err
			}
			if err := atomicfile.WriteFile(file, backup, 0o600); err != nil {
				return err
			}
			return a.showf(map[string]any{"file": args[0], "bytes": len(backup)},
				"Saved %s in %s. It has no keys: keep a copy of a controller's identity folder too.",
				size(int64(len(backup))), args[0])
		}))
}

// backupTarget returns the file that a backup is to replace. That is done by renaming, which would destroy a link or a
// device in place of writing through it.
func backupTarget(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	target, err := os.Stat(path)
	if err != nil {
		return "", fmt.Errorf("cannot follow %s to a file: %w", path, err)
	}
	if !target.Mode().IsRegular() {
		return "", usageError("%s is not a regular file: save the backup in one, and copy it from there", path)
	}
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if info, err := stream.Stat(); err == nil && os.SameFile(info, target) {
			return "", usageError("%s is where this command prints: save the backup in another file", path)
		}
	}
	return filepath.EvalSymlinks(path)
}

func (a *app) restoreCommand() *cobra.Command {
	var (
		reason, file, keyFile string
		accepted              bool
		storesDown            []string
	)
	c := command("restore CONTROLLER", "Restart the cluster from one controller, after the majority is permanently lost",
		a.connected(func(ctx context.Context, args []string) error {
			controller, err := a.controllerNamed(ctx, args[0])
			if err != nil {
				return err
			}
			var backup []byte
			if file != "" {
				if backup, err = os.ReadFile(file); err != nil {
					return err
				} else if len(backup) == 0 {
					return fmt.Errorf("%s is empty", file)
				}
			}
			if !accepted {
				return usageError("a restore loses every decision that is not in the backup or, without one, "+
					"in the log of %s.\n"+
					"If the controllers that do not answer are gone for good, add --accept-data-loss", args[0])
			}
			signature, err := a.allowRestore(keyFile)
			if err != nil {
				return err
			}
			a.givesOrder = true
			first := &api.BackupPart{Reason: reason, StoresDown: storesDown, RecoverySignature: signature}
			restored, err := sendBackup(ctx, a.inEmergency(ctx, controller), first, backup)
			if err != nil {
				return recoveryError(err, "`fleetwave controllers` shows whether there is a leader")
			}
			return a.showf(restored, "Restored. The voters are now: %s.\nRemove any other with `fleetwave controllers remove`, "+
				"or start it and `fleetwave controllers promote` it.\n%s", strings.Join(restored.Voters, ", "), howToKeep)
		}))
	reasonFlag(c, &reason)
	c.Flags().StringVar(&file, "backup", "", "a `file` from fleetwave backup; without one, the controller's own log is used")
	c.Flags().StringVar(&keyFile, "recovery-key", "", "the `file` with the fleet's recovery key (or $"+recoveryKeyEnv+")")
	c.Flags().StringSliceVar(&storesDown, "stores-down", nil, "the `names` of stores that do not answer, and that you know not to be running")
	c.Flags().BoolVar(&accepted, "accept-data-loss", false, "go ahead, although confirmed decisions may be lost")
	return required(c, "reason")
}

// recoveryError is orderError for a restore or an overrule. They have no key, so it says how else to learn the outcome.
func recoveryError(err error, howToCheck string) error {
	if client.Refused(err) {
		return refusedError(err)
	}
	return &exitError{ExitUnknown, fmt.Errorf("%s: %s", client.Message(err), howToCheck)}
}

func sendBackup(ctx context.Context, to *client.Client, first *api.BackupPart, backup []byte) (*api.RestoreResponse, error) {
	out, err := to.Restore(ctx)
	if err != nil {
		return nil, err
	}
	// If a Send fails, CloseAndReceive returns the reason.
	if out.Send(first) == nil {
		for data := range slices.Chunk(backup, fleet.BackupPartBytes) {
			if out.Send(&api.BackupPart{Data: data}) != nil {
				break
			}
		}
	}
	return out.CloseAndReceive()
}

func (a *app) overruleCommand() *cobra.Command {
	var (
		reason   string
		accepted bool
	)
	c := command("overrule CONTROLLER", "Let a waiting controller vote, at the risk of losing decisions",
		a.connected(func(ctx context.Context, args []string) error {
			controller, err := a.controllerNamed(ctx, args[0])
			if err != nil {
				return err
			}
			if !accepted {
				return usageError("the controller is waiting because its disk may be out of date. If it is, overruling the wait " +
					"loses confirmed rollouts and rollbacks.\n" +
					"Bring back the other controllers or the stores if you can. If they are gone for good, " +
					"add --accept-data-loss")
			}
			a.givesOrder = true
			done, err := a.inEmergency(ctx, controller).Overrule(ctx, &api.OverruleRequest{Reason: reason})
			if err != nil {
				return recoveryError(err, "`fleetwave doctor` shows whether it still waits")
			}
			return a.showf(done, "%s votes again.\n%s", args[0], mayNeedKeep)
		}))
	reasonFlag(c, &reason)
	c.Flags().BoolVar(&accepted, "accept-data-loss", false, "go ahead, although confirmed decisions may be lost")
	return required(c, "reason")
}

// inEmergency returns a client of a controller that may have no leader. A key that has lain in a safe may be from before a rotation,
// which shows only in a handshake. So it first makes a harmless call, and renews the certificate if it must.
func (a *app) inEmergency(ctx context.Context, controller *api.Node) *client.Client {
	c := client.Pinned(a.id, controller)
	if _, err := c.Describe(ctx, &api.DescribeRequest{}); err != nil && a.id.Superseded() {
		renewLapsed(ctx, c)
	}
	return client.Pinned(a.id, controller)
}

func (a *app) controllerNamed(ctx context.Context, name string) (*api.Node, error) {
	for _, n := range a.id.Servers(api.Role_ROLE_CONTROLLER) {
		if n.Name == name {
			return n, nil
		}
	}
	// Without a leader the member list cannot be brought up to date, but the other controllers may know this one.
	for _, c := range diagnosis.TakeSurvey(ctx, a.id, probeTimeout).Controllers {
		if c.Name == name {
			return c.Node, nil
		}
	}
	return nil, fmt.Errorf("there is no controller %s: `fleetwave controllers` lists them", name)
}
