package rollout

import (
	"cmp"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// badReadings is how many bad findings in a row make a verdict. One could be a spike.
	badReadings = 2
	// maxSampleHosts keeps a query that names its hosts short.
	maxSampleHosts = 200
)

// An Analysis asks for one comparison of the new hosts with the old.
type Analysis struct {
	*api.Comparison
	Service, Rollout string
	// Wave counts from 1, and has been baking for Window.
	Wave   int
	Window time.Duration
	// Old has no build on a service's first rollout.
	New, Old Cohort

	reading *reading
	asked   time.Duration
}

// A Cohort is some of the hosts that run one build.
type Cohort struct {
	Build string   `json:"build"`
	Hosts []string `json:"hosts"`
	// AsOfUnixMs is when they ran it, if they no longer do.
	AsOfUnixMs int64 `json:"as_of_unix_ms,omitempty"`
}

// A Result is what a comparison came to. Missing data is never held against a build.
type Result int

// The results.
const (
	Missing Result = iota
	Good
	Bad
)

// A Finding is the answer to an Analysis.
type Finding struct {
	Result Result
	// Saw says what the result rests on.
	Saw string
}

// A reading is how one comparison stands.
type reading struct {
	open, latest *Analysis
	last         Finding
	badInARow    int
}

// inquire returns the comparisons that are due: at intervals through a bake, and at once when it ends.
func (l *Leader) inquire(v view) (due []*Analysis) {
	ends, reached := state.BakedAt(v.Rollout)
	if !reached {
		return nil
	}
	began := fleet.Millis(state.OpenWave(v.Rollout).Reached.FleetMs)
	for i, c := range v.Policy.Comparisons {
		r, asked := &v.readings[i], began-1
		if r.latest != nil {
			asked = max(asked, r.latest.asked)
		}
		next := asked + fleet.Millis(c.IntervalMs)
		if asked < ends {
			next = min(next, ends)
		}
		if r.open == nil && l.time() >= next {
			r.open = &Analysis{
				Comparison: c, Service: v.Service, Rollout: v.Id, Wave: len(v.Waves), Window: l.time() - began,
				New: l.cohort(v.Release, v.healthy), Old: l.oldCohort(v), reading: r, asked: l.time(),
			}
			due = append(due, r.open)
		}
	}
	return due
}

// oldCohort is the hosts that have not switched or, in the last wave, where there are none, all as they were before.
func (l *Leader) oldCohort(v view) Cohort {
	if !state.InLastWave(v.Rollout) {
		return l.cohort(v.Previous, roaring.AndNot(v.present, v.assigned))
	}
	old := l.cohort(v.Previous, v.healthy)
	old.AsOfUnixMs = v.Accepted.WallUnixMs
	return old
}

func (l *Leader) cohort(release *api.Release, hosts *roaring.Bitmap) Cohort {
	c, numbers := Cohort{Build: release.GetBuild()}, hosts.ToArray()
	for i, n := 0, min(len(numbers), maxSampleHosts); i < n; i++ {
		c.Hosts = append(c.Hosts, l.state.Host(numbers[i*len(numbers)/n]).Name)
	}
	return c
}

// Found takes the answer to an Analysis.
func (l *Leader) Found(analysis *Analysis, f Finding) {
	r := analysis.reading
	r.open, r.latest, r.last = nil, analysis, f
	switch f.Result {
	case Bad:
		r.badInARow++
	case Good:
		r.badInARow = 0
	}
}

// awaitedComparison names a comparison that has not passed since the bake ended, or nothing if all have.
func (l *Leader) awaitedComparison(v view, bakeEnded time.Duration) string {
	for i, c := range v.Policy.Comparisons {
		r := v.readings[i]
		passed := r.last.Result == Good || r.last.Result == Missing && c.PassIfMissing && r.badInARow == 0
		if r.latest == nil || r.latest.Wave != len(v.Waves) || r.latest.asked < bakeEnded || !passed {
			return c.Name + " (" + cmp.Or(r.last.Saw, "no finding yet") + ")"
		}
	}
	return ""
}

func (v view) findings() (findings []string) {
	for i, r := range v.readings {
		findings = append(findings, v.Policy.Comparisons[i].Name+": "+r.last.Saw)
	}
	return findings
}
