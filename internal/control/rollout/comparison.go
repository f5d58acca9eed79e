package rollout

import (
	"cmp"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// badFindings is how many bad findings in a row make a verdict. A single one could be a spike.
	badFindings = 2
	// maxSampleHosts is the most hosts in a cohort. It keeps a query that names its hosts short.
	maxSampleHosts = 200
)

// An Analysis asks the driver to run one of a service's comparisons, between hosts on the new build and on the old.
type Analysis struct {
	*api.Comparison
	Service, Rollout string
	// Wave is the open wave, counted from 1.
	Wave int
	// Window is how long that wave has been baking.
	Window time.Duration
	// On a service's first rollout, Old.Build is empty.
	New, Old Cohort

	owner *comparisonState
	asked time.Duration
}

// A Cohort is a sample of the hosts that run one build.
type Cohort struct {
	Build string   `json:"build"`
	Hosts []string `json:"hosts"`
	// AsOfUnixMs is a time at which the hosts ran the build. It is set only if they no longer do.
	AsOfUnixMs int64 `json:"as_of_unix_ms,omitempty"`
}

// A Result is the outcome of an analysis.
type Result int

// The results. Missing means that there was no data, which is never held against a build.
const (
	Missing Result = iota
	Good
	Bad
)

// A Finding is the answer to an Analysis.
type Finding struct {
	Result Result
	// Saw is the value or the output behind the result, for people to read.
	Saw string
}

// A comparisonState tracks the analyses of one comparison during a rollout.
type comparisonState struct {
	running   *Analysis // nil unless the driver is working on one
	answered  *Analysis // the latest that has been answered
	finding   Finding   // the answer to it
	badInARow int       // a Missing result neither adds to this nor resets it
}

func (c *comparisonState) record(analysis *Analysis, f Finding) {
	c.running = nil
	c.answered, c.finding = analysis, f
	switch f.Result {
	case Bad:
		c.badInARow++
	case Good:
		c.badInARow = 0
	}
}

// dueAnalyses returns the analyses to start now. Each comparison runs at its interval during a bake, and when the bake ends.
func (p *progress) dueAnalyses() (due []*Analysis) {
	bakeEnds, baking := state.BakedAt(p.Rollout)
	if !baking {
		return nil
	}
	bakeBegan := fleet.Millis(state.OpenWave(p.Rollout).Reached.FleetMs)
	for i, spec := range p.Policy.Comparisons {
		c := &p.comparisons[i]
		lastAsked := bakeBegan - 1
		if c.answered != nil {
			lastAsked = max(lastAsked, c.answered.asked)
		}
		next := lastAsked + fleet.Millis(spec.IntervalMs)
		if lastAsked < bakeEnds {
			next = min(next, bakeEnds)
		}
		if c.running == nil && p.now() >= next {
			c.running = &Analysis{
				Comparison: spec, Service: p.Service, Rollout: p.Id, Wave: len(p.Waves), Window: p.now() - bakeBegan,
				New: p.cohort(p.Release, p.healthy), Old: p.oldCohort(), owner: c, asked: p.now(),
			}
			due = append(due, c.running)
		}
	}
	return due
}

// oldCohort samples the hosts that have not switched. In the last wave there are none, so it samples the switched hosts
// as they were when the rollout began.
func (p *progress) oldCohort() Cohort {
	if !state.InLastWave(p.Rollout) {
		return p.cohort(p.Previous, roaring.AndNot(p.present, p.assigned))
	}
	old := p.cohort(p.Previous, p.healthy)
	old.AsOfUnixMs = p.Accepted.WallUnixMs
	return old
}

func (p *progress) cohort(release *api.Release, hosts *roaring.Bitmap) Cohort {
	c, numbers := Cohort{Build: release.GetBuild()}, hosts.ToArray()
	n := min(len(numbers), maxSampleHosts)
	for i := range n {
		c.Hosts = append(c.Hosts, p.state.Host(numbers[i*len(numbers)/n]).Name)
	}
	return c
}

// failedComparison returns the reason for a verdict if a comparison keeps failing, or is empty.
func (p *progress) failedComparison() string {
	for i, c := range p.comparisons {
		if c.badInARow >= badFindings {
			return fmt.Sprintf("the comparison %s failed %d times in a row in wave %d: %s",
				p.Policy.Comparisons[i].Name, c.badInARow, len(p.Waves), c.finding.Saw)
		}
	}
	return ""
}

// pendingComparison names a comparison that has not passed since the bake ended, or is empty if all have.
func (p *progress) pendingComparison(bakeEnded time.Duration) string {
	for i, spec := range p.Policy.Comparisons {
		c := p.comparisons[i]
		passed := c.finding.Result == Good || c.finding.Result == Missing && spec.PassIfMissing && c.badInARow == 0
		if c.answered == nil || c.answered.Wave != len(p.Waves) || c.answered.asked < bakeEnded || !passed {
			return spec.Name + " (" + cmp.Or(c.finding.Saw, "no finding yet") + ")"
		}
	}
	return ""
}

// findings describes the latest finding of each comparison, for the rollout's record.
func (p *progress) findings() (findings []string) {
	for i, c := range p.comparisons {
		findings = append(findings, p.Policy.Comparisons[i].Name+": "+c.finding.Saw)
	}
	if verdict := p.traffic.describe(); verdict != "" {
		findings = append(findings, "traffic: "+verdict)
	}
	return findings
}
