// Package capacity answers one question: are there enough builders and canaries for the commits that are being merged? It only
// advises, and no decision depends on it.
package capacity

import (
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// window is how far back merges are counted. A shorter time on record counts as leastWindow, so that a few merges make no rate.
	window, leastWindow = 30 * time.Minute, 10 * time.Minute
	// slowBuild is the least build time at which a shortage matters. With quicker ones, even a search by halves is over in minutes.
	slowBuild = time.Minute

	// A load is how many builds, or canary runs, would be under way if each commit had one at once. Places are too few below
	// the load. Enough is this many times the load, which leaves room for rounds and for the trees that lack a culprit.
	buildsPerLoad, groupsPerLoad = 1.5, 1.5
	// groupsForARound are needed beside those.
	groupsForARound = 2
)

// A Demand is what one service has lately asked of builders and canaries. It is zero if its builds are quick.
type Demand struct {
	CommitsPerHour float64
	// RoundsPerHour counts the rounds that those commits have had on canaries.
	RoundsPerHour float64
	Build, Run    time.Duration
}

// Measure returns a service's demand, from its commits, oldest first, and the usual time of its builds.
func Measure(now time.Duration, commits []*api.Commit, build time.Duration, policy *api.Policy) Demand {
	if build < slowBuild {
		return Demand{}
	}
	var merges, rounds int
	var runs []time.Duration
	first := now + 1
	for _, c := range slices.Backward(commits) {
		seen := fleet.Millis(c.Seen.GetFleetMs())
		if seen < now-window {
			first = now - window
			break
		}
		if !c.Ignored && seen < first { // A push of many commits says nothing of the rate at which they come.
			merges, first = merges+1, seen
		}
		if t := c.Trial; t.GetOnHosts() {
			rounds += int(max(t.Last.GetNumber(), t.Hearing.GetLastNumber()))
		}
		if run := c.Canary; run.GetResult() == api.CanaryRun_RESULT_PASSED {
			runs = append(runs, fleet.Millis(run.Ended.GetFleetMs()-run.Started.GetFleetMs()))
		}
	}
	hours := max(now-first, leastWindow).Hours()
	d := Demand{CommitsPerHour: float64(merges) / hours, RoundsPerHour: float64(rounds) / hours, Build: build, Run: fleet.Millis(policy.GetBakeMs())}
	if slices.Sort(runs); len(runs) > 0 {
		d.Run = runs[len(runs)/2]
	}
	return d
}

// BuildLoad is how many of the service's commits are merged during one build.
func (d Demand) BuildLoad() float64 { return d.CommitsPerHour * d.Build.Hours() }

// A Supply is what a service can draw on.
type Supply struct {
	// Builders work for the whole fleet. Together they run Builds at once, for the sum of all services' BuildLoad.
	Builders, Builds int
	BuildLoad        float64
	// Groups are the service's own groups of canaries, of GroupSize hosts each.
	Groups, GroupSize int
}

// Shortage says what is too few for a demand, and how many would do. It is nil if nothing is.
func (d Demand) Shortage(s Supply) *api.Shortage {
	short := &api.Shortage{
		CommitsPerHour: uint32(math.Round(d.CommitsPerHour)), BuildMs: d.Build.Milliseconds(), CanaryRunMs: d.Run.Milliseconds(),
		Builders: uint32(s.Builders), CanaryGroups: uint32(s.Groups),
	}
	if s.Builds > 0 && d.CommitsPerHour > 0 && float64(s.Builds) < s.BuildLoad {
		short.BuildersWanted = uint32(math.Ceil(buildsPerLoad * s.BuildLoad * float64(s.Builders) / float64(s.Builds)))
	}
	// With less than one merge during a build, the waves find a bad commit as soon as canaries would.
	runs := d.CommitsPerHour + d.RoundsPerHour
	if s.GroupSize == 1 {
		runs += d.RoundsPerHour // Each side needs a group.
	}
	if load := runs * d.Run.Hours(); d.BuildLoad() >= 1 && float64(s.Groups) < min(load, fleet.MaxCanaryGroups) {
		short.CanaryGroupsWanted = uint32(min(math.Ceil(groupsPerLoad*load)+groupsForARound, fleet.MaxCanaryGroups))
		short.CanaryHostsWanted = short.CanaryGroupsWanted * uint32(s.GroupSize)
	}
	if short.BuildersWanted+short.CanaryGroupsWanted == 0 {
		return nil
	}
	return short
}
