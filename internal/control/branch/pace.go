package branch

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file measures a branch: how long its builds take, how many commits come in that time, and how many of them fail.

const (
	// timedBuilds is how many of the latest builds say how long one takes.
	timedBuilds = 9
	// A branch is crowded if crowdOf commits come in the time of one build, and builds are slow. They are so if they take
	// slowBuild, or two bakes and at least quickBuild.
	crowdOf               = 5
	slowBuild, quickBuild = 2 * time.Minute, 20 * time.Second
	// averagedBuilds is the time, in builds, over which the rate of commits is taken.
	averagedBuilds = 4
	// countedCommits is how many of the latest commits say how many fail.
	countedCommits = 300
	// Before any has been counted, one commit in firstRisk is taken to fail.
	firstRisk = 50
)

// UsualBuildTime returns the median time of the latest builds, or zero if there has been none.
func (br *Branch) UsualBuildTime() time.Duration { return br.usualBuildTime }

func (br *Branch) timeBuilds() time.Duration {
	var tookMs []int64
	for _, c := range slices.Backward(br.Commits) {
		for _, r := range append(slices.Clip(c.Results), c.Probe) {
			if r.GetBuild() != "" {
				tookMs = append(tookMs, r.TookMs)
			}
		}
		if len(tookMs) >= timedBuilds {
			break
		}
	}
	if slices.Sort(tookMs); len(tookMs) == 0 {
		return 0
	}
	return fleet.Millis(tookMs[len(tookMs)/2])
}

// LeastBuildTime is UsualBuildTime, or, until a service's first build has ended, how long that is known to have taken.
func (br *Branch) LeastBuildTime() time.Duration {
	hasEnded := func(c *api.Commit) bool { return len(c.Results) > 0 || c.Probe != nil }
	if br.usualBuildTime > 0 || len(br.Commits) == 0 || br.ShippedSeq > 0 && br.hosts.Stable().GetCommit() != "" {
		return br.usualBuildTime
	}
	first, until := br.Commits[0], br.Commits[len(br.Commits)-1].Seen
	if hasEnded(first) {
		return fleet.Millis(lists.At(first.Results, 0).GetTookMs())
	}
	return fleet.Millis(until.FleetMs - first.Seen.FleetMs)
}

// buildsAreSlow is false for a service that may not leave commits out, whose trees are all built in order.
func (br *Branch) buildsAreSlow() bool {
	return fleet.HoldsCommits(br.Spec.Source) && br.LeastBuildTime() >= min(slowBuild, max(quickBuild, 2*fleet.Millis(br.Spec.Policy.GetBakeMs())))
}

// isCrowded reports whether many of some commits that have yet to ship have come in the time of one build.
func (br *Branch) isCrowded(commits []*api.Commit) bool {
	build := br.LeastBuildTime()
	for i := crowdOf - 1; i < len(commits); i++ {
		if first := commits[i+1-crowdOf]; first.Seq > br.ShippedSeq && fleet.Millis(commits[i].Seen.FleetMs-first.Seen.FleetMs) < build {
			return true
		}
	}
	return false
}

// Arrivals returns how many of the service's own commits have lately come in the time of one build.
func (br *Branch) Arrivals(now time.Duration) float64 {
	build, count, first := br.LeastBuildTime(), 0, now
	for _, c := range slices.Backward(br.Commits) {
		if seen := fleet.Millis(c.Seen.FleetMs); seen <= now-averagedBuilds*build {
			break
		} else if !c.Ignored && !c.Dropped {
			count, first = count+1, seen
		}
	}
	return float64(count) / max(1, float64(now-first)/float64(max(build, time.Second)))
}

// UsualRisk returns the share of the latest commits that have been suspects.
func (br *Branch) UsualRisk() float64 {
	failed, counted := 1, firstRisk
	for _, c := range br.Commits[startOfLast(br.Commits, countedCommits):] {
		if c.Trial != nil {
			failed++
		}
		if !c.Ignored && !c.Dropped && (c.ShippedIn != "" || c.Trial != nil || c.Probe != nil || len(c.Results) > 0) {
			counted++
		}
	}
	return float64(failed) / float64(counted)
}

// AccidentShare returns the share of the latest commits that have failed to build and then passed their round.
func (br *Branch) AccidentShare() float64 {
	accidents, failed := 1, 2
	for _, c := range br.Commits[startOfLast(br.Commits, countedCommits):] {
		if t := c.Trial; t.GetLast() != nil && !t.OnHosts {
			if failed++; t.Losses == 0 {
				accidents++
			}
		}
	}
	return float64(accidents) / float64(failed)
}
