package rollout

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes the figures of a new baseline. They go into the log with the first wave, which waits for them.

const (
	// A figure is taken over one bake. But if the stable release has not run alone for so long, enoughAlone will do.
	enoughAlone = time.Minute
	// Where samples or requests are rare, the window is doubled until it has some, or has reached widestWindow.
	widestWindow = 5 * time.Minute
)

// figureKey is the same for two comparisons if their figures can be compared.
func figureKey(c *api.Comparison) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q", c.Prometheus, c.Query, c.Headers, c.HeaderSecrets, c.TokenSecret))
	return hex.EncodeToString(sum[:12])
}

func figureIn(b *api.Baseline, c *api.Comparison) *api.Figure {
	key := figureKey(c)
	if i := slices.IndexFunc(b.GetFigures(), func(f *api.Figure) bool { return f.Query == key }); i >= 0 {
		return b.Figures[i]
	}
	return nil
}

// figure returns what is on record for one of the rollout's comparisons, or nil.
func (p *progress) figure(i int) *api.Figure {
	return figureIn(baselineOf(p.svc, p.Rollout), p.Policy.Comparisons[i])
}

// settleBaseline returns the baseline to record with the next wave, if one is to be. Otherwise it may say what that wave must wait for.
func (p *progress) settleBaseline() (*api.Baseline, Decision) {
	if len(p.comparisons) == 0 || p.Previous == nil || p.TryoutOf != "" || baselineOf(p.svc, p.Rollout) != nil {
		return nil, Decision{}
	}
	if held := p.waitForMarksToClear(p.svc, p.StageIndex, p.Policy); held.What != "" {
		return nil, Decision{Wait: held}
	}
	baseline := &api.Baseline{Stage: p.StageIndex, Rollout: p.Id, Release: p.Previous.Id, Taken: p.Stamp}
	if inherited := p.inheritedBaseline(); inherited != nil {
		baseline.Taken, baseline.Figures = inherited.Taken, inherited.Figures
		return baseline, Decision{}
	}
	aloneSince, d := p.aloneSince(), Decision{}
	for i, spec := range p.Policy.Comparisons {
		if spec.MaxRatio == nil && len(spec.Command) == 0 {
			continue
		}
		window := min(fleet.Millis(p.Policy.BakeMs), enoughAlone)
		if q := p.comparisons[i].query; !q.UsesWindow && !q.Shortens {
			window = 0
		}
		if from := aloneSince + p.lookBackAlone(i) + window; p.Now() < from {
			d.Wait = Waitf("the stable build to run alone, so that the comparison %s has its figure", spec.Name).Until(from)
		} else if spec.MaxRatio == nil { // A command is told the moment, and fetches its own figure.
			continue
		} else if figure := p.takeFigure(i, p.Now()-aloneSince, &d); figure != nil {
			baseline.Figures = append(baseline.Figures, figure)
		}
	}
	return baseline, d
}

// lookBackAlone is how long another release may show in the stable one's figure.
func (p *progress) lookBackAlone(i int) time.Duration {
	return min(p.comparisons[i].query.LooksBack, fleet.MostLookBack(p.Policy))
}

// takeFigure returns the stable release's figure once there is one. Until then it adds the wait for that, and any question, to d.
func (p *progress) takeFigure(i int, alone time.Duration, d *Decision) *api.Figure {
	spec, c := p.policy.Comparisons[i], &p.figures[i]
	widest := max(alone-p.lookBackAlone(i), time.Second)
	window := min(max(fleet.Millis(p.Policy.BakeMs), time.Second), widest)
	hosts := roaring.And(p.oldHosts(), p.reported(api.Fact_KIND_HEALTHY, p.Previous.Id))
	mostlyDown := 2*fleet.Count(hosts) < fleet.Count(p.oldHosts())
	due := p.HadTimeForReports()

	if last := c.answered; last != nil {
		figure := &api.Figure{Query: figureKey(p.Policy.Comparisons[i])}
		wider := min(2*last.Window, widest, widestWindow)
		answeredOnly := c.finding.Result == Missing && !c.finding.Unanswered && !c.finding.Unusable
		switch {
		case c.finding.Result != Missing:
			if figure.Value = new(c.finding.Value); p.comparisons[i].query.UsesWindow {
				figure.WindowMs = last.Window.Milliseconds()
			}
			return figure
		case answeredOnly && p.comparisons[i].query.UsesWindow && wider >= last.Window+time.Second:
			window = wider
		case answeredOnly && (mostlyDown || spec.PassIfMissing && !c.finding.Late):
			figure.ReleaseWasDown = mostlyDown
			return figure
		default:
			window, due = last.Window, p.Now() >= last.asked+fleet.Millis(spec.IntervalMs)
		}
	}

	d.Wait = Waitf("the stable build's figure for the comparison %s (%s)%s", spec.Name, c.saw(), p.adviceOnChangedComparisons())
	if c.running == nil && due && !p.oldHosts().IsEmpty() {
		if hosts.IsEmpty() {
			hosts = p.oldHosts()
		}
		plain, stable := fleet.ShallowCopy(spec), p.cohort(p.Previous, hosts)
		plain.Max, plain.MaxRatio = nil, nil
		c.running = &Analysis{
			Comparison: plain, Service: p.Service, Rollout: p.Id, Wave: len(p.Waves) + 1, Window: window, SinceSwitch: max(alone, time.Second),
			New: stable, Old: stable, ForFigure: true, owner: c, asked: p.Now(),
		}
		d.Analyses = append(d.Analyses, c.running)
	}
	return nil
}

// whyIncomparable returns why a rollout can never pass one of its comparisons, although its build is not to blame. Otherwise it is empty.
func (p *progress) whyIncomparable() string {
	if p.Previous == nil || len(p.Waves) == 0 {
		return ""
	}
	for i, spec := range p.Policy.Comparisons {
		if spec.MaxRatio == nil {
			continue
		}
		switch c, figure := p.comparisons[i], p.figure(i); {
		case figure == nil && p.comparesWithThePast(i):
			return fmt.Sprintf("it began without a figure of the stable build for the comparison %s, and it is too late to take one", spec.Name)
		case figure != nil && figure.Value == nil && c.oneSidedInARow >= badFindings:
			return fmt.Sprintf("the comparison %s cannot be made: %s. If no series means zero, add `or vector(0)` to that part of the query; "+
				"if the metric is new, use max until the stable build has it", spec.Name, c.finding.Saw)
		}
	}
	return ""
}
