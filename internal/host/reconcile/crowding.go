package reconcile

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program can use up something that its successor needs, such as threads, connections or a lock, so that no successor starts beside it.
// It must then be stopped first, as under stop-first. But the successor may equally have failed because of an outage, or because the
// program has migrated its database. A stop is then in vain, and cannot be undone.
//
// So a healthy program is stopped only if it has been rolled back, and either an operator has ordered that, or a host without it has just
// started the successor (see startproof.go). An unhealthy one is stopped once a start beside it has failed.

// An unhealthy program of a good release stays for sickPatience. If its successor ran and only failed its checks, as it does in
// an outage, it stays for outagePatience.
const sickPatience, outagePatience = 20 * time.Second, 5 * time.Minute

// crowding is what the host knows of one serving program.
type crowding struct {
	program uint64
	// rolledBack says that the program's release is known to have been taken away for good.
	rolledBack bool
	// knownUnder is the sequence of the stable release in the last goal under which the host could run the program's release.
	knownUnder uint64
	// successor is how the last program that was started beside it failed, if it did.
	successor api.Program_Fault
	// whyKept says the same in words.
	whyKept string
	// byCandidate says that this successor was a candidate. Its failure counts only while the program is unhealthy.
	byCandidate bool
	// madeWay says that the program has been told to stop for its successor's sake.
	madeWay bool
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
	if includes(m.known(), old.Release) || m.isCopyOfGood(old.Release) {
		m.crowding.rolledBack, m.crowding.knownUnder = false, m.stable().GetSequence()
	} else if !m.mayHaveSucceeded(old.Release) {
		m.crowding.rolledBack = true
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
	if old == nil || old.Id >= p.Id || p.ReadyNs != 0 {
		return false
	}
	good := includes(m.good(), old.Release)
	if (!good && runs(p, old.Release)) || (!sick(old) && !m.crowding.rolledBack) {
		return false // A candidate is to blame if it keeps itself from restarting, and a sound program never is.
	}
	if (good || !sick(old)) && !includes(m.good(), p.Release) {
		return false // A candidate may simply be bad, so only a good release shows that a good or healthy program is in the way.
	}
	m.crowding.successor, m.crowding.byCandidate = p.Fault, !includes(m.good(), p.Release)
	m.crowding.whyKept = name(p.Release) + " " + p.Why
	return !good && sick(old)
}

// reasonToMakeWay says why the serving program is to be stopped before the wanted release is started. It is empty if that is to stay.
func (m *Machine) reasonToMakeWay(old *api.Program) string {
	switch {
	case exclusive(old.Release, m.want):
		return "the two must not run at once"
	case m.isOrderedOut(old):
		return "an operator has ordered that it be stopped first"
	case sick(old) && m.sickProgramIsInTheWay(old):
		return "a start beside it has failed"
	case m.keepsRolledBack() && m.startsElsewhere(old):
		return "that fails beside it, but has just started on a host without it"
	}
	return ""
}

func (m *Machine) isOrderedOut(old *api.Program) bool {
	ordered := m.goal.StopFirstThrough != 0 && old.Release.Sequence <= m.goal.StopFirstThrough
	return ordered && m.crowding.rolledBack && includes(m.good(), m.want)
}

func (m *Machine) sickProgramIsInTheWay(old *api.Program) bool {
	switch successor := m.crowding.successor; {
	case successor == api.Program_FAULT_UNSPECIFIED:
		return false
	case !includes(m.good(), old.Release):
		return true
	case successor == api.Program_FAULT_NEVER_READY:
		return m.reached(max(m.startedAt, m.servedUntil) + outagePatience)
	}
	return m.reached(max(m.startedAt, m.servedUntil) + sickPatience)
}

// keepsRolledBack reports whether a healthy program that has been rolled back still serves, because a good release failed beside it.
func (m *Machine) keepsRolledBack() bool {
	c := m.crowding
	goodReleaseFailed := c.successor != api.Program_FAULT_UNSPECIFIED && !c.byCandidate
	return m.served() && m.serving().Id == c.program && c.rolledBack && goodReleaseFailed
}

// startsElsewhere reports whether the permit shows that a stop will help. Another host cannot show that for a program with data on this one.
func (m *Machine) startsElsewhere(old *api.Program) bool {
	return !fleet.KeepsData(old.Release.Run) && slices.ContainsFunc(m.permits.grant.GetStartsElsewhere(), func(s *api.StartsElsewhere) bool {
		if s.Service != m.goal.Service || s.Release != m.want.Id {
			return false
		}
		hosts, err := fleet.DecodeHosts(s.Hosts)
		return err == nil && hosts.Contains(m.Host.GetNumber())
	})
}

// wasInTheWay reports whether the program has been stopped for its successor, or is one beside which that has failed to start.
func (m *Machine) wasInTheWay(p *api.Program) bool {
	return p.Id == m.crowding.program && (m.crowding.madeWay || m.crowding.successor != api.Program_FAULT_UNSPECIFIED)
}
