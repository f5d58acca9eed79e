package rollout

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A limit, such as max, does not look at the old hosts, and a command need not. An outage breaks it whichever build runs. So the stable
// release is held to it too, by a comparison with itself, as the parent is in a trial.

// A limitCheck holds the stable release to one of the policy's comparisons.
type limitCheck struct {
	index int // in the policy
	limit *api.Comparison
	// hadData means that the stable release has passed it on data. A lack of data may then be an outage, and otherwise is to be expected.
	hadData bool
	// beside is asked of the old hosts after each bad finding in an early wave. But a build can harm those too. So after a pause,
	// alone is asked before the first wave.
	beside, alone comparisonState
}

// mayHideOutage reports whether a finding about the stable release lacks data that was to be expected, or is no answer at all.
func (c *limitCheck) mayHideOutage(f Finding) bool {
	return f.Result == Missing && (c.hadData || f.Unanswered)
}

type limitChecks []*limitCheck

// newLimitChecks takes the stable release's own rollout, which may have been forgotten.
func newLimitChecks(policy *api.Policy, stable *api.Rollout) (checks limitChecks) {
	for i, spec := range policy.Comparisons {
		if spec.Max != nil || len(spec.Command) > 0 {
			hadData := slices.ContainsFunc(stable.GetPolicy().GetComparisons(), func(passed *api.Comparison) bool {
				return slices.Equal(passed.Command, spec.Command) && passed.Query == spec.Query && !passed.PassIfMissing
			})
			checks = append(checks, &limitCheck{index: i, limit: withoutRatio(spec), hadData: hadData})
		}
	}
	return checks
}

func withoutRatio(spec *api.Comparison) *api.Comparison {
	limit := fleet.ShallowCopy(spec)
	limit.MaxRatio = nil
	return limit
}

// mayBeBrokenBeside reports whether the old hosts have broken a limit during the rollout, or have failed to show that they keep it.
func (checks limitChecks) mayBeBrokenBeside() bool {
	return slices.ContainsFunc(checks, func(c *limitCheck) bool {
		return c.beside.wasBad || c.beside.answered != nil && c.mayHideOutage(c.beside.finding)
	})
}

// keptAlone reports whether the stable release broke no limit just before the first wave. A leader that came later does not know.
func (checks limitChecks) keptAlone() bool {
	return !slices.ContainsFunc(checks, func(c *limitCheck) bool {
		return c.alone.answered == nil || c.alone.wasBad || c.mayHideOutage(c.alone.finding)
	})
}

func (p *progress) awaitsCheckAlone(c *limitCheck) bool {
	return len(p.Waves) == 0 && c.alone.answered == nil && p.followsPause()
}

func (p *progress) awaitsCheckBeside(c *limitCheck) bool {
	ofNew := p.comparisons[c.index]
	return ofNew.badInARow > 0 && p.hasOldHosts() && (c.beside.answered == nil || c.beside.answered.asked < ofNew.answered.asked)
}

// checkedComparison is failedComparison, once the old hosts have been asked too.
func (p *progress) checkedComparison() string {
	if slices.ContainsFunc(p.limits, p.awaitsCheckBeside) {
		return ""
	}
	return p.failedComparison()
}

// dueLimitChecks returns the analyses of the stable release to start now.
func (p *progress) dueLimitChecks() (due []*Analysis) {
	for _, c := range p.limits {
		owner, window := &c.alone, fleet.Millis(p.Policy.BakeMs)
		if p.awaitsCheckBeside(c) {
			owner, window = &c.beside, p.comparisons[c.index].answered.Window
		} else if !p.awaitsCheckAlone(c) || !p.HadTimeForReports() {
			continue
		}
		if owner.running == nil {
			old := p.oldCohort()
			owner.running = &Analysis{
				Comparison: c.limit, Service: p.Service, Rollout: p.Id, Wave: max(1, len(p.Waves)), Window: window,
				New: old, Old: old, owner: owner, asked: p.Now(),
			}
			due = append(due, owner.running)
		}
	}
	return due
}
