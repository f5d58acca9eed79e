package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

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
	// Wave is the open wave, counted from 1. It is zero for a canary run, whose id is in Rollout.
	Wave int
	// Window is how long the release has been baking.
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
	// CountedBackUnixMs is that time as the present wall clock has it, less the fleet time that has passed. It is never the earlier one.
	CountedBackUnixMs int64 `json:"-"`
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
	// Unanswered means that the data is missing because the question failed or timed out, and not because there is none.
	Unanswered bool
	// Unusable means that there is data, but that the answer is partial or is not one finite number. It never passes.
	Unusable bool
	// OnlyOldIsMissing means that Prometheus has data for the new cohort, and says that it has none for the old.
	OnlyOldIsMissing bool
}

// A comparisonState tracks the analyses of one comparison during a bake.
type comparisonState struct {
	running   *Analysis // nil unless the driver is working on one
	answered  *Analysis // the latest that has been answered
	finding   Finding   // the answer to it
	badInARow int       // a Missing result neither adds to this nor resets it
	wasBad    bool
	// lastWasBad is about the latest result that was not Missing, which may be an earlier leader's.
	lastWasBad bool
}

func (c *comparisonState) record(analysis *Analysis, f Finding) {
	c.running = nil
	c.answered, c.finding = analysis, f
	switch f.Result {
	case Bad:
		c.badInARow++
		c.wasBad, c.lastWasBad = true, true
	case Good:
		c.badInARow, c.lastWasBad = 0, false
	}
}

// dueAnalyses returns the analyses to start now. Each comparison runs at its interval during a bake, and when the bake ends.
func (b *bake) dueAnalyses(wave int, bakeBegan, bakeEnds time.Duration, control func(*api.Comparison) Cohort) (due []*Analysis) {
	for i, spec := range b.policy.Comparisons {
		c := &b.comparisons[i]
		lastAsked := bakeBegan - 1
		if c.answered != nil {
			lastAsked = max(lastAsked, c.answered.asked)
		}
		next := lastAsked + fleet.Millis(spec.IntervalMs)
		if lastAsked < bakeEnds {
			next = min(next, bakeEnds)
		}
		if c.running == nil && b.now() >= next {
			c.running = &Analysis{
				Comparison: spec, Service: b.service, Rollout: b.release.Rollout, Wave: wave, Window: b.now() - bakeBegan,
				New: b.cohort(b.release, b.healthy), Old: control(spec), owner: c, asked: b.now(),
			}
			due = append(due, c.running)
		}
	}
	return due
}

func (b *bake) cohort(release *api.Release, hosts *roaring.Bitmap) Cohort {
	c, numbers := Cohort{Build: release.GetBuild()}, hosts.ToArray()
	n := min(len(numbers), maxSampleHosts)
	for i := range n {
		c.Hosts = append(c.Hosts, b.state.Host(numbers[i*len(numbers)/n]).Name)
	}
	return c
}

// failedComparison returns the reason for a verdict if a comparison keeps failing, or is empty.
func (b *bake) failedComparison() string {
	for i, c := range b.comparisons {
		if c.badInARow >= badFindings {
			return fmt.Sprintf("the comparison %s failed %d times in a row: %s", b.policy.Comparisons[i].Name, c.badInARow, c.finding.Saw)
		}
	}
	return ""
}

// pendingComparison names a comparison that has not passed since the bake ended, or is empty if all have.
func (b *bake) pendingComparison(bakeEnded time.Duration, passIfMissing func(*api.Comparison) bool) string {
	for i, spec := range b.policy.Comparisons {
		c := b.comparisons[i]
		// A query that fails may hide bad data. Canaries leave that to the waves.
		failedInWave := c.finding.Unanswered && c.answered.Wave > 0
		noData := c.finding.Result == Missing && !c.finding.Unusable && !failedInWave
		passed := c.finding.Result == Good || (noData && passIfMissing(spec) && !c.lastWasBad)
		if c.answered == nil || c.answered.asked < bakeEnded || !passed {
			return spec.Name + " (" + cmp.Or(c.finding.Saw, "no finding yet") + ")"
		}
	}
	return ""
}

// findings describes the latest finding of each comparison, for the record.
func (b *bake) findings() (findings []string) {
	for i, c := range b.comparisons {
		findings = append(findings, b.policy.Comparisons[i].Name+": "+c.finding.Saw)
	}
	if verdict := b.traffic.describe(); verdict != "" {
		findings = append(findings, "traffic: "+verdict)
	}
	return findings
}

// adviceOnChangedComparisons continues the line of a rollout that waits for a comparison, if the service's file has others by now.
// The rollout keeps its own, since those may be meant for the next build.
func (p *progress) adviceOnChangedComparisons() string {
	if slices.EqualFunc(p.policy.Comparisons, p.svc.Spec.Policy.GetComparisons(), func(a, b *api.Comparison) bool { return proto.Equal(a, b) }) {
		return ""
	}
	return fmt.Sprintf("; the file's present comparisons count only from the next rollout, and `fleetwave abort %s` ends this one", p.Service)
}

// recordedAsBad returns the comparisons whose last result was bad, by the replicated state.
func (p *progress) recordedAsBad(svc *state.Service) []string {
	if svc.BadFindings.GetRollout() != p.Id {
		return nil
	}
	return svc.BadFindings.Comparisons
}

// recallBadFindings takes over from an earlier leader. Otherwise a build could pass if the data stopped after a bad result.
func (p *progress) recallBadFindings(svc *state.Service) {
	for i, spec := range p.policy.Comparisons {
		p.comparisons[i].lastWasBad = slices.Contains(p.recordedAsBad(svc), spec.Name)
	}
}

// noteBadFindings returns the command that brings that record up to date, or nil if it is.
func (p *progress) noteBadFindings(svc *state.Service) *api.Command {
	var names []string
	for i, spec := range p.policy.Comparisons {
		if spec.PassIfMissing && p.comparisons[i].lastWasBad {
			names = append(names, spec.Name)
		}
	}
	if slices.Equal(names, p.recordedAsBad(svc)) {
		return nil
	}
	return &api.Command{Kind: &api.Command_NoteBadFindings{NoteBadFindings: &api.BadFindings{Rollout: p.Id, Comparisons: names}}}
}
