package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/lab/upgrade"
)

func upgradeCommand() *cobra.Command {
	c := &cobra.Command{
		Use: "upgrade FILE STEP... --out DIR", Short: "Roll out sound and faulty agents to a scenario's fleet; run it in the repository",
		Long: "The steps are " + strings.Join(upgrade.Steps, ", ") + ". See internal/lab/README.md.", Args: cobra.MinimumNArgs(2),
	}
	flags := addBedFlags(c)
	var options upgrade.Options
	c.Flags().Float64SliceVar(&options.Waves, "waves", []float64{5, 25, 100}, "the `PERCENTAGES` of the waves")
	c.Flags().DurationVar(&options.Bake, "bake", 20*time.Second, "each wave's bake")
	c.Flags().StringVar(&options.Source, "source", ".", "the repository's `DIR`, from which the agents are built")
	c.Flags().StringVar(&options.Sound, "to", "", "the `BINARY` to upgrade to (default: the same source, with a higher version)")
	c.RunE = func(_ *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		options.Steps = args[1:]
		return flags.sandboxed(s, func(ctx context.Context, c testbed.Config) (*result.Result, error) {
			return upgrade.Run(ctx, c, options)
		})
	}
	return c
}
