package reconcile

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program can use up something that its successor needs, such as threads, connections or a lock. No successor then starts beside it.
// So after one has failed to, a program that is unhealthy or has been rolled back is stopped first, as under stop-first. Its successor
// may equally have failed because of an outage, in which the old program is better than none. The more that is worth, the longer it stays.

// An unhealthy program of a good release stays for sickPatience. If its successor ran and only failed its checks, as it does in
// an outage, it stays for outagePatience.
const sickPatience, outagePatience = 20 * time.Second, 5 * time.Minute

// Hosts stop a healthy program at different times, in fleet.StopTurns turns. If the build that they are to go back to no longer starts
// anywhere, the first few show that, the leader declares an incident, and the others keep what they have. Hosts with neighbouring numbers
// are turnStride turns apart, which leaves time for that in a small service too.
const turnStride = 7

// permitRanOut is in the supervisor's reason for a start that came too late. Its tests hold it to these words.
const permitRanOut = "permit ran out"

// crowding is what the host knows of one serving program.
type crowding struct {
	program uint64
	// rolledBackAt is when the host learnt that the program's release has been rolled back, or zero.
	rolledBackAt time.Duration
	// knownUnder is the sequence of the stable release in the last goal under which the host could run the program's release.
	knownUnder uint64
	// successor is how the last program that was started beside it failed, if it did.
	successor api.Program_Fault
	// missedStart says that the permit of a start beside it has run out.
	missedStart bool
	// byCandidate says that this successor was a candidate. Its failure counts only while the program is unhealthy.
	byCandidate bool
	// stoppedHealthy says that the program was healthy when it was stopped, and inVain is the rollout whose release then failed alone.
	stoppedHealthy bool
	inVain         string
	// isLast says that, by the latest permit, no other host of the service is healthy.
	isLast bool
	// outOfTurn says that the other healthy hosts all have this one's turn, and that it is to take its neighbour's.
	outOfTurn bool
}

func sick(p *api.Program) bool { return faulty(p) && !p.Healthy }

// reviewCrowding runs in each step. It remembers a program that has been stopped until another one serves.
func (m *Machine) reviewCrowding() {
	old := m.serving()
	if old == nil {
		return
	}
	if m.crowding.program != old.Id {
		m.crowding = crowding{program: old.Id}
	}
	if grant := m.permits.grant; grant != nil {
		m.crowding.isLast = slices.Contains(grant.LastHealthy, m.goal.Service)
		if !m.crowding.isLast {
			m.crowding.outOfTurn = slices.ContainsFunc(grant.OutOfTurn, func(h *api.HostOfService) bool {
				return h.Service == m.goal.Service && h.Host == m.Host.GetNumber()
			})
		}
	}
	if m.goal.Incident && !sick(old) {
		m.crowding.successor = api.Program_FAULT_UNSPECIFIED // The incident explains it.
	}
	if includes(m.known(), old.Release) || m.isCopyOfGood(old.Release) {
		m.crowding.rolledBackAt, m.crowding.knownUnder = 0, m.stable().GetSequence()
	} else if !m.mayHaveSucceeded(old.Release) {
		m.crowding.rolledBackAt = cmp.Or(m.crowding.rolledBackAt, m.now)
	}
}

// isCopyOfGood reports whether a release has the build and the settings of a good one, as that of a canary run may. The end of its
// run has rolled nothing back.
func (m *Machine) isCopyOfGood(r *api.Release) bool {
	return slices.ContainsFunc(m.good(), func(good *api.Release) bool { return good.Build == r.Build && proto.Equal(good.Run, r.Run) })
}

// mayHaveSucceeded reports whether the serving release may have left the goal only because later ones succeeded while the host heard nothing.
func (m *Machine) mayHaveSucceeded(r *api.Release) bool {
	stable, fallback := fleet.Good(m.goal, m.assigned)
	return max(r.Sequence, m.crowding.knownUnder) < cmp.Or(fallback, stable).GetSequence() && !slices.Contains(m.goal.Withdrawn, r.Build)
}

// noteCrowding takes note of a failure. It reports whether that says nothing of the release, which is to be tried alone at once.
func (m *Machine) noteCrowding(p *api.Program) (crowdedOut bool) {
	old := m.serving()
	if old == nil && m.crowding.stoppedHealthy && runs(p, m.stable()) && p.Fault != api.Program_FAULT_HOST {
		m.crowding.inVain = m.stable().Rollout
	}
	if old == nil || old.Id >= p.Id || p.ReadyNs != 0 {
		return false
	}
	good := includes(m.good(), old.Release)
	if !good && runs(p, old.Release) || !sick(old) && m.crowding.rolledBackAt == 0 {
		return false // A candidate is to blame if it keeps itself from restarting, and a sound program never is.
	}
	if (good || !sick(old)) && !includes(m.good(), p.Release) {
		return false // A candidate may simply be bad, so only a good release shows that a good or healthy program is in the way.
	}
	if !sick(old) && p.Fault == api.Program_FAULT_HOST && !p.Ran && strings.Contains(p.Why, permitRanOut) && !m.crowding.missedStart {
		m.crowding.missedStart = true
		return false // Once may be an accident, such as a freeze. Other failures can take a whole start timeout, and there may be no time for two.
	}
	m.crowding.successor, m.crowding.byCandidate = p.Fault, !includes(m.good(), p.Release)
	return !good && sick(old)
}

// isInTheWay reports whether to stop the serving program before the next try of another.
func (m *Machine) isInTheWay(old *api.Program) bool {
	c := m.crowding
	switch {
	case c.successor == api.Program_FAULT_UNSPECIFIED, c.byCandidate && !sick(old):
		return false
	case !sick(old):
		patience := m.rollbackDeadline()/2 + m.rollbackDeadline()/3*time.Duration(m.stopTurn())/fleet.StopTurns
		return c.rolledBackAt != 0 && !m.goal.Incident && !m.keepsLast(old) && includes(m.good(), m.want) && m.reached(c.rolledBackAt+patience)
	case !includes(m.good(), old.Release):
		return true
	case c.successor == api.Program_FAULT_NEVER_READY:
		return m.reached(max(m.startedAt, m.servedUntil) + outagePatience)
	}
	return m.reached(max(m.startedAt, m.servedUntil) + sickPatience)
}

func (m *Machine) stopTurn() uint32 {
	number := m.Host.GetNumber()
	if m.crowding.outOfTurn {
		number++
	}
	return number * turnStride % fleet.StopTurns
}

// keepsLast reports whether a healthy program stays although its successor fails beside it. A stop cannot be undone, so the last
// healthy program of a service is not stopped on a guess, but only if it has been seen to hold something that the other may need.
func (m *Machine) keepsLast(old *api.Program) bool {
	return m.crowding.isLast && m.crowding.rolledBackAt != 0 && m.wasInTheWay(old) && old.Healthy && old.Hoards == ""
}

func (m *Machine) rollbackDeadline() time.Duration {
	return cmp.Or(fleet.Millis(m.goal.RollbackDeadlineMs), fleet.MaxRollbackDeadline)
}

// failsAlone reports whether stopping a healthy program has not helped. That is of use only while other hosts have yet to stop theirs.
func (m *Machine) failsAlone() bool {
	return m.crowding.inVain != "" && m.now < m.crowding.rolledBackAt+m.rollbackDeadline()
}

// wasInTheWay reports whether the program is one beside which another has failed to start.
func (m *Machine) wasInTheWay(p *api.Program) bool {
	return p.Id == m.crowding.program && m.crowding.successor != api.Program_FAULT_UNSPECIFIED
}
