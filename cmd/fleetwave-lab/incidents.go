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
	maxWrongRevertsPerThousand = 6
	maxWrongBarsPerThousand    = 5
	maxMissedPercent           = 6
)

func incidentsCommand() *cobra.Command {
	c := &cobra.Command{
		Use: "incidents", Short: "Count who gets blamed when what a service depends on fails, in virtual time", Args: cobra.NoArgs,
	}
	count := c.Flags().Int("count", 1000, "play seeds until they have `N` incidents")
	first := c.Flags().Uint64("first", 0, "the first seed")
	replay := c.Flags().Uint64("seed", 0, "replay this one seed, and print all that happens")
	c.RunE = func(*cobra.Command, []string) error {
		if c.Flags().Changed("seed") {
			return summariseIncidents([]explore.IncidentReport{explore.RunIncidents(explore.DrawShift(*replay), os.Stdout)})
		}
		var shifts []explore.Shift
		for total := 0; total < *count; total += shifts[len(shifts)-1].Incidents() {
			shifts = append(shifts, explore.DrawShift(*first+uint64(len(shifts))))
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
		all.ToSuccess = append(all.ToSuccess, r.ToSuccess...)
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
	for _, what := range []string{explore.WrongReverts, explore.WrongCulprits, explore.WrongBarsByTrials, explore.WrongBarsByRollouts} {
		fmt.Printf("%s: %d, or %.1f in 1,000 incidents\n", what, counts[what], perThousand(what))
	}
	fmt.Printf("culprits missed: %.1f%%, at two incidents an hour (%d of %d)\n", missed, all.Missed, all.Bad)
	fmt.Printf("culprits never found, with no outage in the way: %d\n", len(all.NeverFound))
	fmt.Printf("from an incident's end to the next success: %s; none followed %d\n", percentiles(all.ToSuccess), stuck)
	fmt.Printf("from a bad commit's merge to its revert: %s\n", percentiles(all.ToRevert))
	fmt.Printf("from a sound commit's merge to its success: %s\n", percentiles(all.ToHealthy))

	ok := violations == nil && stuck == 0 && perThousand(explore.WrongReverts) <= maxWrongRevertsPerThousand && missed <= maxMissedPercent &&
		perThousand(explore.WrongBarsByTrials)+perThousand(explore.WrongBarsByRollouts) <= maxWrongBarsPerThousand && len(all.NeverFound) == 0
	fmt.Printf("ok=%t (at most %d wrong reverts and %d wrong bars in 1,000, %d%% missed, and none never found)\n",
		ok, maxWrongRevertsPerThousand, maxWrongBarsPerThousand, maxMissedPercent)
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
