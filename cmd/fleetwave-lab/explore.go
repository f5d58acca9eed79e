package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/lab/day"
	"github.com/fleetwave/fleetwave/internal/lab/explore"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
)

func exploreCommand() *cobra.Command {
	var seeds, first, replay uint64
	var with, without []string
	var days, shrink, shortHistory bool
	cmd := &cobra.Command{
		Use:   "explore --seeds N",
		Short: "Run the deciding code under random faults, in virtual time",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			debug.SetGCPercent(seedsGCPercent)
			if shortHistory {
				defer branch.SetHistory(branch.History{Commits: 3, InLine: 3, QueuedBuilds: 3, PublishedBuilds: 3})()
			}
			mix, err := explore.ParseMix(with, without)
			if err != nil {
				return err
			}
			ofDays := []explore.Feature{explore.Pins, explore.Shards, explore.Tryouts, explore.Teams, explore.Restarts, explore.Hotfixes}
			if days && slices.ContainsFunc(with, func(name string) bool {
				return !slices.Contains(ofDays, explore.Feature(name))
			}) {
				return fmt.Errorf("days draw their own features: only %v can be added", ofDays)
			}
			draw := func(seed uint64) day.Day { return explore.DrawDay(seed, mix) }
			if days && cmd.Flags().Changed("seed") {
				return replayDay(draw(replay), shrink)
			} else if days {
				return playDays(draw, first, seeds, shrink)
			}
			if cmd.Flags().Changed("seed") {
				return summariseSeeds([]explore.Report{explore.Run(replay, mix, os.Stdout)})
			}
			return summariseSeeds(inParallel(int(seeds), func(i int) explore.Report { return announce(explore.Run(first+uint64(i), mix, nil)) }))
		},
	}
	cmd.Flags().Uint64Var(&seeds, "seeds", 100, "how many seeds to play")
	cmd.Flags().Uint64Var(&first, "first", 0, "the first of them")
	cmd.Flags().Uint64Var(&replay, "seed", 0, "replay this one seed, and print all that happens")
	cmd.Flags().StringSliceVar(&with, "with", nil, fmt.Sprint("give every seed these `features`, of ", explore.Features))
	cmd.Flags().StringSliceVar(&without, "without", nil, "give no seed these `features`")
	cmd.Flags().BoolVar(&days, "days", false, "play ordinary days, with many orders and few faults, and hold them against what operators were told")
	cmd.Flags().BoolVar(&shrink, "shrink", false, "with --days: cut the first day that breaks each rule down to the steps that it needs")
	cmd.Flags().BoolVar(&shortHistory, "short-history", false, "set every limit on the commits and builds that a service remembers to three")
	cmd.MarkFlagsMutuallyExclusive("days", "without")
	return cmd
}

// seedsGCPercent trades memory for time: a seed keeps only megabytes alive, and makes garbage all the while.
const seedsGCPercent = 800

// inParallel plays some runs, one on each core at a time.
func inParallel[R any](count int, play func(i int) R) []R {
	reports := make([]R, count)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range reports {
		runs.Go(func() error { reports[i] = play(i); return nil })
	}
	_ = runs.Wait() // A run has no error but its violations.
	return reports
}

// announce tells of a violation at once, since the summary may be a long way off.
func announce(r explore.Report) explore.Report {
	if len(r.Violations) > 0 {
		fmt.Fprintf(os.Stderr, "so far: seed %d has the VIOLATION %s\n", r.Seed, r.Violations[0])
	}
	return r
}

func summariseSeeds(reports []explore.Report) error {
	counts, excuses, failed := explore.Counts{}, explore.Counts{}, 0
	for _, r := range reports {
		counts.Add(r.Counts)
		excuses.Add(r.Excuses)
		if len(r.Violations) > 0 {
			failed++
			fmt.Printf("seed %d %v: VIOLATION %s\n", r.Seed, r.Features, r.Violations[0])
		}
	}
	fmt.Printf("What happened:\n%v", counts)
	if len(excuses) > 0 {
		fmt.Printf("Why an accusation of something sound was excused:\n%v", excuses)
	}
	fmt.Printf("%d seeds, %d with a violation\n", len(reports), failed)
	if failed > 0 {
		return machine.ExitError(1)
	}
	return nil
}
