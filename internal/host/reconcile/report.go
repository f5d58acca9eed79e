package reconcile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Report returns the host's report as of the last step, without the flows, which the driver adds. It returns nil if the
// host is not in the service and runs nothing for it.
func (m *Machine) Report() *api.ServiceReport {
	if !fleet.Member(m.goal, m.Host) && (m.goal == nil || len(m.supervisor.GetPrograms()) == 0) {
		return nil
	}
	report := &api.ServiceReport{Service: m.goal.Service, Epoch: m.disk.saved.epoch}
	addFact := func(holds bool, kind api.Fact_Kind, subject string) {
		if holds {
			report.Facts = append(report.Facts, &api.Fact{Kind: kind, Subject: subject})
		}
	}
	if p := m.serving(); p != nil {
		addFact(true, api.Fact_KIND_SERVES, p.GetRelease().GetId())
		addFact(p.Healthy && !p.Unchecked, api.Fact_KIND_HEALTHY, p.GetRelease().GetId())
		addFact(p.Healthy && p.Unchecked || m.supervisor.Unresponsive, api.Fact_KIND_UNCHECKED, "")
	}
	for _, r := range m.memory.Records {
		addFact(r.Started, api.Fact_KIND_STARTED, r.Rollout)
		addFact(r.Failed, api.Fact_KIND_FAILED, r.Rollout)
		durable := m.durable(r)
		if m.owesSecondLook(durable) {
			durable = nil // What the host has found so far is not its last word.
		}
		addFact(r.GaveUp && durable.GetGaveUp(), api.Fact_KIND_GAVE_UP, r.Rollout)
		addFact(durable.GetFallback() == api.Record_FALLBACK_STARTS, api.Fact_KIND_FALLBACK_STARTS, r.Rollout)
		addFact(durable.GetFallback() == api.Record_FALLBACK_FAILS, api.Fact_KIND_FALLBACK_FAILS, r.Rollout)
		addFact(durable.GetFallback() == api.Record_FALLBACK_UNKNOWN, api.Fact_KIND_CANNOT_TELL, r.Rollout)
		addFact(wasWellWithoutTraffic(durable), api.Fact_KIND_WELL_WITHOUT_TRAFFIC, r.Rollout)
		addFact(r.Rounds > 1 && m.hasCandidate() && r.Rollout == m.assigned.Release.Rollout, api.Fact_KIND_FAILED_TWICE, r.Rollout)
		addFact(r.HostLosses > 1, api.Fact_KIND_WENT_DOWN_TWICE, r.Rollout)
		addFact(r.Strikes > 1, api.Fact_KIND_KEEPS_FAILING, r.Rollout)
		if r.Failures > 0 {
			report.Facts = append(report.Facts, &api.Fact{
				Kind: api.Fact_KIND_FAILURES, Subject: r.Rollout, Count: fleet.FailureCount(r.Failures),
			})
		}
	}
	addFact(m.preparesCanaryRun(), api.Fact_KIND_PREPARING, m.assigned.Release.GetRollout())
	addFact(m.onProbation, api.Fact_KIND_ON_PROBATION, m.assigned.Release.GetRollout())
	addFact(m.keepsRolledBack(), api.Fact_KIND_KEEPS_ROLLED_BACK, m.stable().GetId())
	addFact(m.leftBehind != nil, api.Fact_KIND_LEFT_BEHIND, m.leftBehind.GetId())
	addFact(m.keepsHomeUnasked(), api.Fact_KIND_KEEPS_HOME, "")
	addFact(m.isStopping(), api.Fact_KIND_STOPPING, "")
	addFact(m.blocked(), api.Fact_KIND_BLOCKED, "")
	addFact(m.offering.standsAside && m.hasCandidate(), api.Fact_KIND_STANDS_ASIDE, "")
	report.Facts = slices.Concat(report.Facts, m.turnFacts(), m.labelFacts())
	report.Facts = append(report.Facts, m.oldProgramFacts()...)
	// A relay hangs up on a host that has too many facts. The least urgent builds are the ones to leave out.
	for _, s := range m.Wants() {
		addFact(m.Holding(s.Build).Whole, api.Fact_KIND_HOLDS, s.Build)
	}
	report.Facts = report.Facts[:min(len(report.Facts), fleet.MaxFactsPerService)]
	report.Trouble = fleet.Clip(m.trouble(), fleet.MaxTroubleBytes)
	if m.runsOnce() {
		m.reportOnce(report)
	}
	m.reportRunGone(report)
	return report
}

// preparesCanaryRun reports whether the run's release counts as started, although its program has yet to run.
func (m *Machine) preparesCanaryRun() bool {
	record := m.record(m.assigned.Release)
	if !m.hasCandidate() || !fleet.IsCanaryGroup(m.assigned.Group) || !record.GetStarted() || record.Failed {
		return false
	}
	p := m.liveProgram(m.assigned.Release)
	return p == nil || p.Preparing
}

// blocked reports whether nothing healthy runs because the host itself keeps the program from starting.
func (m *Machine) blocked() bool {
	if m.want == nil || m.served() {
		return false
	}
	held := m.Holding(m.want.Build)
	return m.blockedStarts >= MaxTries || m.supervisor.GetExiting() || m.isUnsavedCandidate(m.want) ||
		!held.Whole && held.Trouble != nil || m.folderTrouble(m.want) != nil
}

// trouble says why the host is not healthy on its goal, or recently was not. It gives the most important reason.
func (m *Machine) trouble() string {
	release, serving := m.assigned.Release, m.serving()
	switch {
	case m.cannotSaveGoal():
		return "cannot save the goal, and so starts no new candidate: " + m.disk.err.Error()
	case m.supervisor.GetVersion() > supervisorVersion:
		return "the supervisor is newer than this agent: upgrade the agent"
	case m.supervisor.GetUnresponsive():
		return "the supervisor does not answer; unless it wakes, it will be killed and replaced"
	case m.overdueTrouble() != "":
		return m.overdueTrouble()
	case release == nil:
		return ""
	case m.request.isOpen && !m.isGranted():
		return "waiting for a turn to replace its program"
	case serving != nil && m.hasFormerVariables(serving) && !m.isOutdated(serving):
		return "its program has the variables of the host's former labels, until it is restarted"
	case runs(serving, release) && serving.Healthy && serving.WhyUnchecked != "":
		return fmt.Sprintf("cannot check %s: %s", name(release), serving.WhyUnchecked)
	case runs(serving, release) && serving.Healthy && m.record(release).GetStrikes() > 0:
		return cmp.Or(m.fetchTrouble(), fmt.Sprintf("restarted %s: it %s", name(release), m.record(release).LastFailure))
	case runs(serving, release) && serving.Healthy:
		return m.fetchTrouble()
	case m.folderTrouble(m.want) != nil:
		return m.folderTrouble(m.want).Error()
	case m.awaitsRoom(m.want):
		return "waiting for old programs to exit: state run.max_draining to have more of them, or to have the oldest killed"
	case m.withoutPermit:
		return "no permit can be had; starting the last good build"
	case m.keepsRolledBack():
		return fmt.Sprintf("keeps %s, which was rolled back, since %s", name(serving.Release), m.obstacle.whyKept)
	case m.want != nil && m.hostError.release == m.want.Id:
		return m.hostError.why
	case m.onTemporaryFallback():
		return m.temporaryFallback.why
	case m.gaveUp(release):
		return fmt.Sprintf("gave up on %s: it %s", name(release), m.record(release).LastFailure)
	case m.record(release).GetStrikes() > 0:
		return fmt.Sprintf("%s %s", name(release), m.record(release).LastFailure)
	case m.verificationOf(release.Build) != nil && m.verificationOf(release.Build).err != nil:
		return fmt.Sprintf("%s failed verification: %v", name(release), m.verificationOf(release.Build).err)
	case m.waitsForData() != nil:
		return m.waitsForData().Error()
	case m.secretTrouble(release) != nil:
		return fmt.Sprintf("cannot start %s: %v", name(release), m.secretTrouble(release))
	case m.supervisor.GetExiting():
		return "waiting for the supervisor, which is shutting down"
	case m.waitIsUnusual():
		return "waiting for a permit, but " + m.whyNoPermit()
	}
	return m.fetchTrouble()
}

func (m *Machine) fetchTrouble() string {
	for _, s := range m.Wants() {
		if held := m.Holding(s.Build); !held.Whole && held.Trouble != nil {
			return fmt.Sprintf("cannot fetch build %s: %v", fleet.Short(s.Build), held.Trouble)
		}
	}
	return ""
}
