package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/chaos"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

func chaosCommand() *cobra.Command {
	c := &cobra.Command{
		Use: "chaos --out DIR", Short: "Inject random faults into real processes under load, and check the history",
		Args: cobra.NoArgs,
	}
	flags := addBedFlags(c)
	minutes := c.Flags().Float64("minutes", 5, "how long the faults go on")
	seed := c.Flags().Uint64("seed", 1, "selects the faults and the orders; their exact timing still varies")
	hosts := c.Flags().Int("hosts-per-region", 4, "the size of each of the three regions")
	controllers := c.Flags().Int("controllers", 3, "how many controllers, spread over the regions")
	tasks := c.Flags().StringSlice("chores", nil, "maintenance tasks to perform meanwhile: all, or some of "+strings.Join(chaos.TaskNames(), ","))
	slowShippers := c.Flags().Bool("slow-shippers", false, "make the shippers read their programs slowly, and kill some meanwhile")
	canaries := c.Flags().Bool("canaries", false, "add a service with canaries, whose culprits are reverted")
	stages := c.Flags().Bool("stages", false, "add a service with three stages, a soak and an approval")
	upgrade := c.Flags().String("upgrade-to", "", "the `binary` that the upgrade task installs (default: the one under test)")
	c.RunE = func(*cobra.Command, []string) error {
		s, err := chaos.Scenario(*seed, *hosts, *controllers)
		if err == nil && *canaries {
			err = chaos.AddCanaries(s)
		}
		if err == nil && *stages {
			err = chaos.AddStages(s)
		}
		if err != nil {
			return err
		}
		if slices.Contains(*tasks, "all") {
			*tasks = chaos.TaskNames()
		}
		return flags.sandboxed(s, func(ctx context.Context, config testbed.Config) (*result.Result, error) {
			config.Upgrade = *upgrade
			return chaos.Run(ctx, config, time.Duration(*minutes*float64(time.Minute)), *tasks, *slowShippers)
		})
	}
	return c
}
