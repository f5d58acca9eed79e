package result

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Day sums up all the commits of one run, whatever their steps and services.
type Day struct {
	Name string
	Seed uint64
	// sound and reverts have the times from a merge until it was healthy, and until a bad one was reverted.
	sound, reverts []time.Duration

	commits, builds, cutShort, bad, needBad           int
	soundHeld, soundReverted, overtaken, hostsExposed int
	violations                                        int
}

// DayOf sums up a result.
func DayOf(r *Result, seed uint64) Day {
	d := Day{Name: r.Scenario, Seed: seed, violations: len(r.Violations)}
	for _, s := range r.Steps {
		c := s.Commits
		if c == nil {
			continue
		}
		sound := func(positions []int) int { return len(slices.DeleteFunc(slices.Clone(positions), c.isExcused)) }
		d.sound, d.reverts = append(d.sound, c.SoundTimes()...), append(d.reverts, c.revertTimes()...)
		d.commits += len(c.Each)
		d.builds += c.Builds
		d.cutShort += c.BuildsCutShort
		d.bad += len(c.Bad)
		d.needBad += len(c.NeedBad)
		d.soundHeld += sound(c.Held)
		d.soundReverted += sound(c.Reverted)
		d.overtaken += len(c.Overtaken)
		d.hostsExposed += c.HostsOnBadBuilds
	}
	return d
}

// TableHead begins a table in Markdown, of which each Day is a row.
const TableHead = `| Day | Seed | p50, s | p99, s | Slowest, s | Over 30 min | Never shipped | Need a bad one | Builds a commit (finished) | Bad ones reverted | Slowest revert, s | Sound held / reverted / overtaken | Hosts on bad builds | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|`

// Row is the day's line of the table.
func (d Day) Row() string {
	over := func(limit time.Duration) int {
		return len(slices.DeleteFunc(slices.Clone(d.sound), func(t time.Duration) bool { return t <= limit }))
	}
	whole := func(seconds Number, otherwise string) string {
		if seconds == nil {
			return otherwise
		}
		return fmt.Sprintf("%.0f", *seconds)
	}
	spread, commits := SpreadOf(d.sound), float64(max(d.commits, 1))
	cells := []any{
		d.Name, d.Seed, whole(spread.P50, "never"), whole(spread.P99, "never"), whole(spread.Max, "never"),
		fmt.Sprint(over(CommitLimit), " of ", len(d.sound)), over(Forever - 1), d.needBad,
		fmt.Sprintf("%.2f (%.2f)", float64(d.builds)/commits, float64(d.builds-d.cutShort)/commits),
		fmt.Sprint(len(d.reverts), " of ", d.bad), whole(SpreadOf(d.reverts).Max, "-"),
		fmt.Sprint(d.soundHeld, " / ", d.soundReverted, " / ", d.overtaken), d.hostsExposed, d.violations,
	}
	return fmt.Sprintf(strings.Repeat("| %v ", len(cells))+"|", cells...)
}

// Worst returns the day with the highest 99th percentile.
func Worst(days []Day) Day {
	return slices.MaxFunc(days, func(a, b Day) int {
		return int(durationOf(SpreadOf(a.sound).P99) - durationOf(SpreadOf(b.sound).P99))
	})
}
