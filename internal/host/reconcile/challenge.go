package reconcile

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxChallenges bounds the challenges that wait for the supervisor's state. Further ones are declined.
const maxChallenges = 8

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
		case c.FailedIn != "" && !c.ByTraffic && m.record(&api.Release{Rollout: c.FailedIn}).GetFailed():
			m.answer(c.Challenge) // No later state can undo a failure, and the build may have hung the supervisor.
		case c.StartAfresh:
			m.proveStart(c.Challenge)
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
	attest := m.attestHealth
	if c.FailedIn != "" {
		attest = m.attestFailure
	}
	if statement, met := attest(c); met {
		m.act(Action{Proof: &api.Proof{Nonce: c.Nonce, Mac: fleet.Prove(m.ProofKey, c)}, Why: "prove that " + statement})
	} else {
		m.act(Action{Proof: &api.Proof{Nonce: c.Nonce}, Why: "decline a challenge: " + statement})
	}
}

// attestFailure reports whether the release has failed here as the challenge says, with a statement for the log.
func (m *Machine) attestFailure(c *api.Challenge) (statement string, met bool) {
	switch record := m.record(&api.Release{Rollout: c.FailedIn}); {
	case c.ByTraffic && c.Dated:
		if !m.trafficIsWorseSince(c) {
			return "that release's requests have not gone worse here since this was first asked", false
		}
		return "the release's requests are still going worse here", true
	case c.ByTraffic && (m.trafficIsWorse(c.FailedIn, c.IgnoreLatency) || m.trafficHasTurned(c.FailedIn, c.IgnoreLatency)):
		return "the release's requests have gone worse here", true
	case c.ByTraffic:
		return "that release's requests have not gone worse here", false
	case c.HealthyForMs > 0 && record.GetFailed():
		at, known := m.faultAt[c.FailedIn]
		if c.FirstFailure {
			at, known = m.firstFaultAt[c.FailedIn]
		}
		if !known || m.now-at > fleet.Millis(c.HealthyForMs) {
			return "that release has not failed here so lately", false
		}
		return "the release has failed here lately", true
	case record.GetFailed():
		return "the release has failed here", true
	}
	return "that release has not failed here", false
}

// attestHealth reports whether the release is as healthy here as the challenge says, with a statement for the log.
func (m *Machine) attestHealth(c *api.Challenge) (statement string, met bool) {
	p := m.serving()
	healthyFor := time.Duration(m.supervisor.AtNs - p.GetHealthySinceNs())
	switch {
	case p == nil || p.GetRelease().GetId() != c.Release:
		return "that release does not serve", false
	case p.HealthySinceNs == 0:
		return "the release is not passing its checks", false
	case healthyFor.Milliseconds() < c.HealthyForMs:
		return fmt.Sprintf("the release has been healthy for only %v", healthyFor.Round(time.Millisecond)), false
	case c.NoFailureIn != "" && !m.neverFailed(p.Release, c.NoFailureIn):
		return "the release has failed here, or has not run here in that canary run", false
	case c.NoFailureIn != "" && c.ByTraffic && m.trafficIsWorse(c.NoFailureIn, c.IgnoreLatency):
		return "the release's requests have gone worse here", false
	}
	return name(p.Release) + " is healthy", true
}

// neverFailed reports whether the release has run here in a rollout or canary run, and has no failure, counted or not.
func (m *Machine) neverFailed(r *api.Release, rollout string) bool {
	record := m.record(&api.Release{Rollout: rollout})
	return record.GetStarted() && !record.Failed && !m.hasUncountedFailure(r)
}
