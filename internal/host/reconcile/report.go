package reconcile

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxChallenges bounds the challenges that wait for the supervisor's state. Further ones are declined.
const maxChallenges = 8

// Report returns the host's report as of the last step, without the flows, which the driver adds. It returns nil if the
// host is not in the service and runs nothing for it.
func (m *Machine) Report() *api.ServiceReport {
	if !fleet.Member(m.goal, m.Host) && (m.goal == nil || len(m.supervisor.GetPrograms()) == 0) {
		return nil
	}
	report := &api.ServiceReport{Service: m.goal.Service, Epoch: m.disk.epoch}
	addFact := func(holds bool, kind api.Fact_Kind, subject string) {
		if holds {
			report.Facts = append(report.Facts, &api.Fact{Kind: kind, Subject: subject})
		}
	}
	for _, s := range m.Wants() {
		addFact(m.Holding(s.Build).Whole, api.Fact_KIND_HOLDS, s.Build)
	}
	if p := m.serving(); p != nil {
		addFact(true, api.Fact_KIND_SERVES, p.GetRelease().GetId())
		addFact(p.Healthy, api.Fact_KIND_HEALTHY, p.GetRelease().GetId())
	}
	for _, r := range m.memory.Records {
		addFact(r.Started, api.Fact_KIND_STARTED, r.Rollout)
		addFact(r.Failed, api.Fact_KIND_FAILED, r.Rollout)
		addFact(r.GaveUp && m.mayReportGivingUp(r.Rollout), api.Fact_KIND_GAVE_UP, r.Rollout)
		addFact(r.Strikes > 1, api.Fact_KIND_KEEPS_FAILING, r.Rollout)
		if r.Failures > 0 {
			report.Facts = append(report.Facts, &api.Fact{
				Kind: api.Fact_KIND_FAILURES, Subject: r.Rollout, Count: min(r.Failures, fleet.MaxFailuresReported),
			})
		}
	}
	report.Trouble = fleet.Clip(m.trouble(), fleet.MaxTroubleBytes)
	return report
}

// mayReportGivingUp reports whether the disk has it that the host gave up on a rollout, or cannot be made to. A host that said
// so earlier, and then lost power, would start the release again.
func (m *Machine) mayReportGivingUp(rollout string) bool {
	return m.disk.err != nil ||
		slices.ContainsFunc(m.disk.saved.GetRecords(), func(r *api.Record) bool { return r.Rollout == rollout && r.GaveUp })
}

// trouble says why the host is not healthy on its goal, or recently was not. It gives the most important reason.
func (m *Machine) trouble() string {
	release, serving := m.assigned.Release, m.serving()
	switch {
	case m.disk.err != nil && m.disk.epoch != m.goal.Epoch:
		return "cannot save the goal, and so cannot act on it: " + m.disk.err.Error()
	case m.supervisor.GetVersion() > supervisorVersion:
		return "the supervisor is newer than this agent: upgrade the agent"
	case m.supervisor.GetUnresponsive():
		return "the supervisor does not answer; unless it wakes, it will be killed and replaced"
	case release == nil:
		return ""
	case runs(serving, release) && serving.Healthy && m.record(release).GetStrikes() > 0:
		return cmp.Or(m.fetchTrouble(), fmt.Sprintf("restarted %s: it %s", name(release), m.record(release).LastFailure))
	case runs(serving, release) && serving.Healthy:
		return m.fetchTrouble()
	case m.withoutPermit:
		return "no permit can be had; starting the last good build"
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
	case m.secretTrouble(release) != nil:
		return fmt.Sprintf("cannot start %s: %v", name(release), m.secretTrouble(release))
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

// A challenge is answered only from a supervisor state that is newer than the challenge.
type challenge struct {
	*api.Challenge
	order uint64 // the order that asks for that state; zero until it has been sent
}

// Challenge takes the leader's call for a proof of health.
func (m *Machine) Challenge(c *api.Challenge) {
	m.challenges = append(m.challenges, challenge{Challenge: c})
}

func (m *Machine) answerChallenges() {
	var waiting []challenge
	for _, c := range m.challenges {
		switch {
		case len(waiting) == maxChallenges:
			m.act(Action{Proof: &api.Proof{Nonce: c.Nonce}, Why: "decline a challenge: the supervisor does not answer"})
		case c.order == 0:
			m.order("a challenge needs the supervisor's state as it is now", &api.SupervisorOrder{})
			waiting = append(waiting, challenge{c.Challenge, m.orders})
		case m.supervisor.GetDone() < c.order:
			waiting = append(waiting, c)
		default:
			m.answer(c.Challenge)
		}
	}
	m.challenges = waiting
}

func (m *Machine) answer(c *api.Challenge) {
	proof, p := &api.Proof{Nonce: c.Nonce}, m.serving()
	healthyFor := time.Duration(m.supervisor.AtNs - p.GetHealthySinceNs())
	var why string
	switch record := m.record(&api.Release{Rollout: c.FailedIn}); {
	case c.ByTraffic && m.trafficIsWorse(c.FailedIn):
		proof.Mac, why = fleet.Prove(m.ProofKey, c), "prove that the release's requests have gone worse here"
	case c.ByTraffic:
		why = "decline a challenge: that release's requests have not gone worse here"
	case c.FailedIn != "" && record.GetFailed() && (!c.AtStart || record.StartupMs == 0):
		proof.Mac, why = fleet.Prove(m.ProofKey, c), "prove that the release has failed here"
	case c.FailedIn != "":
		why = "decline a challenge: that release has not failed here in that way"
	case p == nil || p.GetRelease().GetId() != c.Release:
		why = "decline a challenge: that release does not serve"
	case p.HealthySinceNs == 0:
		why = "decline a challenge: the release is not passing its checks"
	case healthyFor.Milliseconds() < c.HealthyForMs:
		why = fmt.Sprintf("decline a challenge: the release has been healthy for only %v", healthyFor.Round(time.Millisecond))
	default:
		proof.Mac, why = fleet.Prove(m.ProofKey, c), "prove that "+name(p.Release)+" is healthy"
	}
	m.act(Action{Proof: proof, Why: why})
}
