package rollout

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Just after a rollback the baseline lies before the withdrawn release, and Prometheus may no longer have data of that time. The last wave
// would then wait in vain. So it is asked before the first wave, and only if it has none does that wait until there can be a fresh baseline.

// baselineClearsAt returns when a rollout that closely follows a withdrawal can have a fresh baseline. It is zero for any other.
func (p *progress) baselineClearsAt() (at time.Duration) {
	if len(p.Waves) > 0 || len(p.comparisons) == 0 || hasFreshBaseline(p.svc, p.Rollout) {
		return 0
	}
	since, followsWithdrawal := baseline(p.svc, p.Rollout).FleetMs, false
	for _, r := range p.svc.Rollouts[:slices.Index(p.svc.Rollouts, p.Rollout)] {
		if r.StageIndex == p.StageIndex && r.Accepted.FleetMs >= since {
			at = max(at, leftHostsAt(p.svc, r)+lookBack(p.Policy))
			followsWithdrawal = followsWithdrawal || r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED
		}
	}
	if !followsWithdrawal {
		return 0
	}
	return at
}

func needsBaselineData(c *api.Comparison) bool {
	return c.Prometheus != "" && c.MaxRatio != nil && !c.PassIfMissing
}

// dueBaselineChecks returns the comparisons of the stable release with its own past to start now.
func (p *progress) dueBaselineChecks() (due []*Analysis) {
	if p.now() >= p.baselineClearsAt() || !p.hadTimeForReports() {
		return nil
	}
	for i, spec := range p.policy.Comparisons {
		if c := &p.baselineChecks[i]; needsBaselineData(spec) && c.answered == nil && c.running == nil {
			ratio := fleet.ShallowCopy(spec)
			ratio.Max = nil
			c.running = &Analysis{
				Comparison: ratio, Service: p.Service, Rollout: p.Id, Wave: 1, Window: fleet.Millis(p.Policy.BakeMs),
				New: p.cohort(p.Previous, p.present), Old: p.cohortAtBaseline(p.present), owner: c, asked: p.now(),
			}
			due = append(due, c.running)
		}
	}
	return due
}

// waitForBaselineData returns what keeps the first wave from opening for that reason. It is empty if nothing does.
func (p *progress) waitForBaselineData() wait {
	clearsAt := p.baselineClearsAt()
	for i, spec := range p.policy.Comparisons {
		switch c := p.baselineChecks[i]; {
		case p.now() >= clearsAt || !needsBaselineData(spec):
		case c.answered == nil:
			return waitf("the comparison %s to show whether there is data of the time before the last rollback", spec.Name).until(clearsAt)
		case c.finding.OnlyOldIsMissing:
			return waitf("the stable build to run alone, since the comparison %s has no data of the time before the last rollback", spec.Name).until(clearsAt)
		}
	}
	return wait{}
}
