package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/chaos"
	"github.com/fleetwave/fleetwave/internal/lab/day"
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
	var options chaos.Options
	c.Flags().StringSliceVar(&options.Tasks, "chores", nil, "maintenance tasks to perform meanwhile: all, or some of "+strings.Join(chaos.TaskNames(), ","))
	c.Flags().BoolVar(&options.SlowServers, "slow-servers", false, "add a third store, and often slow the disks and links of controllers and stores")
	c.Flags().BoolVar(&options.SlowShippers, "slow-shippers", false, "make the shippers read their programs slowly, and kill some meanwhile")
	c.Flags().BoolVar(&options.Outages, "outages", false, "add outages of what programs and builds depend on, and kill programs")
	c.Flags().BoolVar(&options.Settings, "settings", false, "change settings and secrets, some for the worse; hold them, freeze, and lift bars")
	c.Flags().BoolVar(&options.UntidyGit, "untidy-git", false, "add reverts by hand, merge commits and force pushes")
	canaries := c.Flags().Bool("canaries", false, "add a service with canaries, whose culprits are reverted")
	stages := c.Flags().Bool("stages", false, "add a service with three stages, a soak and an approval")
	memory := c.Flags().Float64("host-memory-mb", 0, "give hosts this much memory to assemble builds in; 20 is sometimes too little")
	mixed := c.Flags().Bool("mixed", false, "short for --outages --settings --untidy-git --canaries --stages")
	ordinary := c.Flags().Bool("day", false, "instead, play the seed's ordinary day, and hold it against what operators were told")
	upgrade := c.Flags().String("upgrade-to", "", "the `binary` that the upgrade task installs (default: the one under test)")
	for _, other := range []string{"minutes", "chores", "slow-servers", "slow-shippers", "outages", "settings", "untidy-git", "canaries", "stages", "mixed"} {
		c.MarkFlagsMutuallyExclusive("day", other)
	}
	c.RunE = func(*cobra.Command, []string) error {
		if *mixed {
			options.Outages, options.Settings, options.UntidyGit, *canaries, *stages = true, true, true, true, true
		}
		options.Length = time.Duration(*minutes * float64(time.Minute))
		s, err := chaos.Scenario(*seed, *hosts, *controllers)
		if err == nil && options.SlowServers {
			err = chaos.AddStores(s)
		}
		if err == nil && *canaries {
			err = chaos.AddCanaries(s)
		}
		if err == nil && *stages {
			err = chaos.AddStages(s)
		}
		if err != nil {
			return err
		}
		s.Fleet.HostMemoryMB = *memory
		if slices.Contains(options.Tasks, "all") {
			options.Tasks = chaos.TaskNames()
		}
		return flags.sandboxed(s, func(ctx context.Context, config testbed.Config) (*result.Result, error) {
			if *ordinary {
				return chaos.RunDay(ctx, config, day.Draw(*seed))
			}
			config.Upgrade = *upgrade
			return chaos.Run(ctx, config, options)
		})
	}
	return c
}
