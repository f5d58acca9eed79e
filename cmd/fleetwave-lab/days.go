package main

import (
	"fmt"
	"os"

	"github.com/fleetwave/fleetwave/internal/lab/day"
	"github.com/fleetwave/fleetwave/internal/lab/explore"
)

// replayDay prints all that happens on one day, or on what is left of it after shrinking.
func replayDay(plan day.Day, shrink bool) error {
	if shrink {
		plan = explore.ShrinkDay(plan)
	}
	report := explore.RunDay(plan, os.Stdout)
	fmt.Print(plan)
	return summariseSeeds([]explore.Report{report.Report})
}

// playDays says, for each rule that is broken, on how many days and on which first.
func playDays(draw func(seed uint64) day.Day, first, count uint64, shrink bool) error {
	var all []explore.Report
	var firsts []explore.DayReport
	broken := map[string]int{}
	for _, r := range inParallel(int(count), func(i int) explore.DayReport {
		r := explore.RunDay(draw(first+uint64(i)), nil)
		announce(r.Report)
		return r
	}) {
		all = append(all, r.Report)
		if broken[r.Rule]++; r.Rule != "" && broken[r.Rule] == 1 {
			firsts = append(firsts, r)
		}
	}
	for _, text := range inParallel(len(firsts), func(i int) string {
		r := firsts[i]
		text := fmt.Sprintf("%s is broken on %d days, first with seed %d\n", r.Rule, broken[r.Rule], r.Seed)
		if shrink {
			short := explore.ShrinkDay(draw(r.Seed))
			text += fmt.Sprintf("%v  => %s\n", short, explore.RunDay(short, nil).Violations[0])
		}
		return text
	}) {
		fmt.Print(text)
	}
	return summariseSeeds(all)
}
