package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/dev"
)

// stopGrace is how long the command that `dev` runs has to exit after SIGTERM.
const stopGrace = 2 * time.Second

func (a *app) devCommand() *cobra.Command {
	var cfg dev.Config
	c := command("dev [-- COMMAND...]", "Run a whole fleet on this machine, until Ctrl-C or for as long as COMMAND runs",
		func(ctx context.Context, args []string) (err error) {
			// Closing the terminal must stop the fleet too, or its programs would go on running.
			ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP, syscall.SIGPIPE)
			defer stop()
			if cfg.Program, err = os.Executable(); err != nil {
				return err
			}
			cfg.Log = a.newLogger(false)
			if cfg.Dir == "" {
				if cfg.Dir, err = os.MkdirTemp("", "fleetwave-"); err != nil {
					return err
				}
				defer func() {
					if err != nil && ctx.Err() == nil {
						a.notef("The nodes' logs are kept under %s.", cfg.Dir)
					} else {
						os.RemoveAll(cfg.Dir)
					}
				}()
			}

			began := time.Now()
			fleet, err := dev.Start(ctx, cfg)
			if err != nil {
				return err
			}
			defer func() {
				if stopErr := fleet.Stop(); stopErr != nil {
					err = errors.Join(err, stopErr)
				}
			}()
			a.notef("Started %d processes in %s: three regions, with %s in each.",
				len(fleet.Nodes), duration(time.Since(began)), count(cfg.HostsPerRegion, "host"))
			if len(args) > 0 {
				return runWithFleet(ctx, fleet, args)
			}
			a.printDevFleet(fleet)
			<-ctx.Done()
			a.notef("Stopping.")
			return nil
		})
	c.Args = cobra.ArbitraryArgs
	c.Flags().StringVar(&cfg.Dir, "dir", "", "an empty `folder` to keep the fleet's files in (default: a temporary one)")
	c.Flags().IntVar(&cfg.HostsPerRegion, "hosts", 3, "how many hosts each region has")
	return c
}

func (a *app) printDevFleet(local *dev.Fleet) {
	t := newTable("NODE", "ROLE", "ADDRESS")
	for _, n := range local.Nodes {
		t.add(n.Name, fleet.RoleName(n.Role), n.Address)
	}
	a.show(map[string]string{"identity": local.Admin(), "logs": local.LogDir()}, func() {
		a.printf("\n%s\n", t)
		a.printf("Each host serves on its own IP address. The logs are in %s.", local.LogDir())
		a.printf("Ctrl-C stops everything. Meanwhile, in another terminal:\n")
		a.printf("  export %s=%s\n  fleetwave doctor\n", identityEnv, local.Admin())
	})
}

// runWithFleet runs a command as the fleet's admin, with this program on its path, and passes its exit code on.
func runWithFleet(ctx context.Context, fleet *dev.Fleet, args []string) error {
	os.Setenv("PATH", filepath.Dir(fleet.Program)+string(filepath.ListSeparator)+os.Getenv("PATH"))
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env = append(os.Environ(), identityEnv+"="+fleet.Admin())
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopGrace
	err := cmd.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		if status := exit.Sys().(syscall.WaitStatus); status.Signaled() {
			return &exitError{code: 128 + int(status.Signal())} // As a shell does.
		}
		return &exitError{code: exit.ExitCode()}
	} else if err != nil {
		return fmt.Errorf("running %s: %w", args[0], err)
	}
	return nil
}
