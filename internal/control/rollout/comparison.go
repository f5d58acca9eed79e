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
	"github.com/fleetwave/fleetwave/internal/control/track"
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
	// Window is how much of the past to take in. It is how long the release has been baking, less what the comparison adds by itself.
	Window time.Duration
	// SinceSwitch is how long the hosts have had their releases. No older sample may count. It is zero if the age does not matter.
	SinceSwitch time.Duration
	// ForFigure means that the stable release is only being measured.
	ForFigure bool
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
	// Figure is what a query gave at that time. It is then not asked again.
	Figure *api.Figure `json:"-"`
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
	// Value is what a query gave for the new cohort, unless the result is Missing.
	Value float64
	// Unanswered means that the data is missing because the question failed or timed out, and not because there is none.
	Unanswered bool
	// Unusable means that there is data, but that the answer is partial or is not one finite number. It never passes.
	Unusable bool
	// OnlyOldIsMissing means that Prometheus has data for the new cohort, and none for the old. No wave passes on that.
	OnlyOldIsMissing bool
	// Late means that the samples since the switch are too few to decide, and that more will come. No wave passes on that either.
	Late bool
}

// A comparisonState tracks the analyses of one comparison during a bake.
type comparisonState struct {
	query     fleet.Query
	running   *Analysis // nil unless the driver is working on one
	answered  *Analysis // the latest that has been answered
	finding   Finding   // the answer to it
	badInARow int       // a Missing result neither adds to this nor resets it
	wasBad    bool
	// lastWasBad is about the latest result that was not Missing, which may be an earlier leader's.
	lastWasBad bool
	// oneSidedInARow counts the latest findings that had data only for the new hosts.
	oneSidedInARow int
}

func newComparisonStates(policy *api.Policy) []comparisonState {
	states := make([]comparisonState, len(policy.Comparisons))
	for i, spec := range policy.Comparisons {
		states[i].query = fleet.ReadQuery(spec)
	}
	return states
}

func (c *comparisonState) saw() string { return cmp.Or(c.finding.Saw, "no finding yet") }

func (c *comparisonState) record(analysis *Analysis, f Finding) {
	c.running = nil
	c.answered, c.finding = analysis, f
	if c.oneSidedInARow++; !f.OnlyOldIsMissing {
		c.oneSidedInARow = 0
	}
	switch f.Result {
	case Bad:
		c.badInARow++
		c.wasBad, c.lastWasBad = true, true
	case Good:
		c.badInARow, c.lastWasBad = 0, false
	}
}

// dueAnalyses returns the analyses to start now. Each comparison runs at its interval during a bake, and as soon as a good finding
// would count. Complete adds the old cohort.
func (b *bake) dueAnalyses(wave int, bakeBegan time.Duration, countsFrom func(i int) time.Duration, complete func(i int, a *Analysis)) (due []*Analysis) {
	for i, spec := range b.policy.Comparisons {
		c := &b.comparisons[i]
		lastAsked := bakeBegan - 1
		if c.answered != nil {
			lastAsked = max(lastAsked, c.answered.asked)
		}
		next := lastAsked + fleet.Millis(spec.IntervalMs)
		if from := countsFrom(i); lastAsked < from {
			next = min(next, from)
		}
		if c.running == nil && b.Now() >= next {
			c.running = &Analysis{
				Comparison: spec, Service: b.service, Rollout: b.release.Rollout, Wave: wave, Window: b.Now() - bakeBegan,
				SinceSwitch: max(b.Now()-bakeBegan, time.Second), New: b.cohort(b.release, b.healthy), owner: c, asked: b.Now(),
			}
			complete(i, c.running)
			due = append(due, c.running)
		}
	}
	return due
}

func (b *bake) cohort(release *api.Release, hosts *roaring.Bitmap) Cohort {
	c, numbers := Cohort{Build: release.GetBuild()}, hosts.ToArray()
	n := min(len(numbers), maxSampleHosts)
	for i := range n {
		c.Hosts = append(c.Hosts, b.State.Host(numbers[i*len(numbers)/n]).Name)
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

// pendingComparison names a comparison that has not passed since its findings began to count, or is empty if all have.
func (b *bake) pendingComparison(countsFrom func(i int) time.Duration, passIfMissing func(*api.Comparison) bool) string {
	for i, spec := range b.policy.Comparisons {
		c := b.comparisons[i]
		// Each of these may hide bad data. Canaries leave that to the waves.
		hidesData := (c.finding.Unanswered || c.finding.Late || c.finding.OnlyOldIsMissing) && c.answered.Wave > 0
		noData := c.finding.Result == Missing && !c.finding.Unusable && !hidesData
		passed := c.finding.Result == Good || (noData && passIfMissing(spec) && !c.lastWasBad)
		if c.answered == nil || c.answered.asked < countsFrom(i) || !passed {
			return spec.Name + " (" + c.saw() + ")"
		}
	}
	return ""
}

// lookBackInWave is how long a comparison goes on seeing what the wave's hosts did before they switched. Only a stored service can have
// one that sees further than its deadline has room for.
func (p *progress) lookBackInWave(i int) time.Duration {
	if q := p.comparisons[i].query; p.Previous == nil || q.OnlyByBuild && p.Release.Build != p.Previous.Build {
		return 0
	}
	return p.lookBackAlone(i)
}

// waveCountsFrom returns the time from which a good finding is about the open wave's bake, and about nothing before it. An operator's
// promotion cuts that wait short too.
func (p *progress) waveCountsFrom(i int) time.Duration {
	bakeEnds, _ := track.BakedAt(p.Rollout)
	wave := track.OpenWave(p.Rollout)
	if wave.PromotedBy != "" {
		return bakeEnds
	}
	from := p.samplesCountFrom() + p.lookBackInWave(i)
	if q := p.comparisons[i].query; q.UsesWindow || q.Shortens {
		from += max(fleet.Millis(p.Policy.BakeMs), p.recordedWindow(i))
	}
	return max(bakeEnds, from)
}

// recordedWindow is the window of the figure with which the open wave is compared, or zero if there is none.
func (p *progress) recordedWindow(i int) time.Duration {
	if !p.comparesWithThePast(i) {
		return 0
	}
	return fleet.Millis(p.figure(i).GetWindowMs())
}

// completeAnalysis gives an analysis of the open wave its old cohort, and a window that reaches back no further than the switch.
func (p *progress) completeAnalysis(i int, a *Analysis) {
	a.Window = max(a.Window-p.lookBackInWave(i), min(a.Window, fleet.Millis(p.Policy.BakeMs)))
	// A sum over a longer window than the figure's would be larger. But a window that has too few samples must grow.
	if c := p.comparisons[i]; p.recordedWindow(i) > 0 && (c.finding.Result != Missing || c.answered == nil || c.answered.asked < p.waveCountsFrom(i)) {
		a.Window = min(a.Window, p.recordedWindow(i))
	}
	switch figure := p.figure(i); {
	case figure.GetReleaseWasDown():
	case !p.comparesWithThePast(i):
		a.Old = p.oldCohort()
	case figure != nil || a.MaxRatio == nil:
		a.Old = p.cohortAtBaseline(figure)
	}
}

// waitForComparisons returns what keeps the open wave from passing them, once its bake is over. It is empty if nothing does.
func (p *progress) waitForComparisons(name string) Wait {
	if hosts := p.hostsWithOldAnswers(); !hosts.IsEmpty() && track.OpenWave(p.Rollout).PromotedBy == "" {
		return Waitf("the old programs of %s to exit, since comparisons may still be reading those; `front: http` on each port avoids this (%s)", name, p.ListHosts(hosts))
	}
	for i, spec := range p.Policy.Comparisons {
		if from := p.waveCountsFrom(i); p.Now() < from {
			return Waitf("the comparison %s to see only the time since the hosts of %s switched", spec.Name, name).Until(from)
		}
	}
	if pending := p.pendingComparison(p.waveCountsFrom, (*api.Comparison).GetPassIfMissing); pending != "" {
		return Waitf("the comparison %s after %s%s", pending, name, p.adviceOnChangedComparisons())
	}
	return Wait{}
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

// Compared takes the answer to an Analysis.
func (t *Term) Compared(analysis *Analysis, f Finding) {
	analysis.owner.record(analysis, f)
	t.WakeAt(analysis.Service, 0)
}
