package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/explore"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
)

// The most mistakes that `incidents` lets pass.
const (
	maxOvertakenPerThousand = 50
	maxWrongBarsPerThousand = 5
	maxMissedPercent        = 2
)

func incidentsCommand() *cobra.Command {
	c := &cobra.Command{
		Use: "incidents", Short: "Count who gets blamed when what a service depends on fails, in virtual time", Args: cobra.NoArgs,
	}
	count := c.Flags().Int("count", 1000, "play seeds until they have `N` incidents")
	first := c.Flags().Uint64("first", 0, "the first seed")
	replay := c.Flags().Uint64("seed", 0, "replay this one seed, and print all that happens")
	longest := c.Flags().Duration("longest", 5*time.Minute, "the longest incident, and the time that authors take for a fix")
	c.RunE = func(*cobra.Command, []string) error {
		if c.Flags().Changed("seed") {
			return summariseIncidents([]explore.IncidentReport{explore.RunIncidents(explore.DrawShift(*replay, *longest), os.Stdout)})
		}
		var shifts []explore.Shift
		for total := 0; total < *count; total += shifts[len(shifts)-1].Incidents() {
			shifts = append(shifts, explore.DrawShift(*first+uint64(len(shifts)), *longest))
		}
		return summariseIncidents(inParallel(len(shifts), func(i int) explore.IncidentReport { return explore.RunIncidents(shifts[i], nil) }))
	}
	return c
}

func summariseIncidents(reports []explore.IncidentReport) error {
	var all explore.IncidentReport
	var seeds []explore.Report
	counts := explore.Counts{}
	for _, r := range reports {
		seeds = append(seeds, r.Report)
		counts.Add(r.Counts)
		all.Incidents, all.Commits, all.Bad, all.Missed = all.Incidents+r.Incidents, all.Commits+r.Commits, all.Bad+r.Bad, all.Missed+r.Missed
		all.ToRevert, all.ToHealthy = append(all.ToRevert, r.ToRevert...), append(all.ToHealthy, r.ToHealthy...)
		all.ToSuccess, all.ToHold, all.Stranded = append(all.ToSuccess, r.ToSuccess...), append(all.ToHold, r.ToHold...), all.Stranded+r.Stranded
		if all.NeverFound = append(all.NeverFound, r.NeverFound...); len(r.NeverFound) > 0 {
			fmt.Printf("seed %d never found %v\n", r.Seed, r.NeverFound)
		}
		if r.Counts[explore.WrongReverts] > 0 && len(reports) > 1 && counts[explore.WrongReverts] <= 20 {
			fmt.Printf("seed %d has %d wrong reverts\n", r.Seed, r.Counts[explore.WrongReverts])
		}
	}
	violations := summariseSeeds(seeds)

	perThousand := func(what string) float64 { return 1000 * float64(counts[what]) / float64(max(all.Incidents, 1)) }
	missed, stuck := 100*float64(all.Missed)/float64(max(all.Bad, 1)), all.Incidents-len(all.ToSuccess)
	fmt.Printf("\n%d incidents in %d seeds, with %d commits\n", all.Incidents, len(reports), all.Commits)
	for _, what := range []string{explore.WrongReverts, explore.WrongCulprits, explore.WrongHolds, explore.SoundOvertaken, explore.WrongBarsByRollouts} {
		fmt.Printf("%s: %d, or %.1f in 1,000 incidents\n", what, counts[what], perThousand(what))
	}
	fmt.Printf("culprits not held within five minutes: %.1f%%, at two incidents an hour (%d of %d)\n", missed, all.Missed, all.Bad)
	fmt.Printf("culprits never found, with no outage in the way: %d\n", len(all.NeverFound))
	fmt.Printf("from an incident's end to the next success: %s; none followed %d\n", percentiles(all.ToSuccess), stuck)
	fmt.Printf("sound commits that never shipped: %d\n", all.Stranded)
	fmt.Printf("from a bad commit's merge to its hold: %s\n", percentiles(all.ToHold))
	fmt.Printf("from a bad commit's merge to its revert: %s\n", percentiles(all.ToRevert))
	fmt.Printf("from a sound commit's merge to its success: %s\n", percentiles(all.ToHealthy))

	recovers := stuck == 0 && all.Stranded == 0
	findsCulprits := missed <= maxMissedPercent && len(all.NeverFound) == 0
	sparesTheSound := counts[explore.WrongReverts] == 0 && perThousand(explore.SoundOvertaken) <= maxOvertakenPerThousand &&
		perThousand(explore.WrongBarsByRollouts) <= maxWrongBarsPerThousand
	ok := violations == nil && recovers && findsCulprits && sparesTheSound
	fmt.Printf("ok=%t (no wrong revert, at most %d missed trains and %d wrong bars in 1,000, %d%% not held in time, and none never found)\n",
		ok, maxOvertakenPerThousand, maxWrongBarsPerThousand, maxMissedPercent)
	if !ok {
		return machine.ExitError(1)
	}
	return nil
}

func percentiles(times []time.Duration) string {
	if len(times) == 0 {
		return "never"
	}
	slices.Sort(times)
	at := func(percent int) float64 { return times[(len(times)*percent-1)/100].Seconds() }
	return fmt.Sprintf("p50 %.0f s, p99 %.0f s, at most %.0f s", at(50), at(99), at(100))
}
