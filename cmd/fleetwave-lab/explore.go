package main

import (
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/lab/explore"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
)

func exploreCommand() *cobra.Command {
	var seeds, first, replay uint64
	cmd := &cobra.Command{
		Use:   "explore --seeds N",
		Short: "Run the deciding code under random faults, in virtual time",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("seed") {
				return summariseSeeds([]explore.Report{explore.Run(replay, os.Stdout)})
			}
			reports := make([]explore.Report, seeds)
			var runs errgroup.Group
			runs.SetLimit(runtime.GOMAXPROCS(0))
			for i := range reports {
				runs.Go(func() error { reports[i] = explore.Run(first+uint64(i), nil); return nil })
			}
			_ = runs.Wait() // A run has no error but its violations.
			return summariseSeeds(reports)
		},
	}
	cmd.Flags().Uint64Var(&seeds, "seeds", 100, "how many seeds to play")
	cmd.Flags().Uint64Var(&first, "first", 0,
		fmt.Sprintf("the first of them; from %d on, the service is run stop-first, and from 2000000000 on hosts take turns", explore.FirstStopFirstSeed))
	cmd.Flags().Uint64Var(&replay, "seed", 0, "replay this one seed, and print all that happens")
	return cmd
}

func summariseSeeds(reports []explore.Report) error {
	var total explore.Counts
	failed := 0
	for _, r := range reports {
		total.Add(r.Counts)
		if len(r.Violations) > 0 {
			failed++
			fmt.Printf("seed %d: VIOLATION %s\n", r.Seed, r.Violations[0])
		}
	}
	fmt.Printf("%d seeds, %d with a violation: %v\n", len(reports), failed, total)
	if failed > 0 {
		return machine.ExitError(1)
	}
	return nil
}
