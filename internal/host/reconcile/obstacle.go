package reconcile

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program can use up something that its successor needs, such as threads, connections or a lock, so that no successor starts beside it.
// It must then be stopped first, as under stop-first. But the successor may equally have failed because of an outage, or because the
// program has migrated its database. A stop is then in vain, and cannot be undone.
//
// So a healthy program is stopped only if it has been rolled back, and the service's file, an operator or the leader says so. An unhealthy one is
// stopped once a start beside it has failed.

// An unhealthy program of a good release stays for sickPatience. If its successor ran and only failed its checks, as it does in
// an outage, it stays for outagePatience.
const sickPatience, outagePatience = 20 * time.Second, 5 * time.Minute

// obstacles says whether the serving program is to be stopped before its successor is started.
type obstacles struct {
	*situation
	obstacle obstacle
}

// An obstacle is what the host knows of one serving program.
type obstacle struct {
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
	// missedAStart says that a successor has once failed before it began to run.
	missedAStart bool
	// madeWay says that the program has been told to stop for its successor's sake.
	madeWay bool
}

// reviewObstacle runs in each step. It remembers a program that has been stopped until another one serves.
func (o *obstacles) reviewObstacle() {
	old := o.serving()
	if old == nil {
		return
	}
	if o.obstacle.program != old.Id {
		o.obstacle = obstacle{program: old.Id}
	}
	if includes(o.known(), old.Release) || o.isCopyOfGood(old.Release) {
		o.obstacle.rolledBack, o.obstacle.knownUnder = false, o.stable().GetSequence()
	} else if !o.mayHaveSucceeded(old.Release) {
		o.obstacle.rolledBack = true
	}
}

// mayHaveSucceeded reports whether the serving release may have left the goal only because later ones succeeded while the host heard nothing.
func (o *obstacles) mayHaveSucceeded(r *api.Release) bool {
	stable, fallback := fleet.Good(o.goal, o.assigned)
	return max(r.Sequence, o.obstacle.knownUnder) < cmp.Or(fallback, stable).GetSequence() && !slices.Contains(o.goal.Withdrawn, r.Build)
}

// noteFailureBeside takes note of a failure. It reports whether that says nothing of the release, which is to be tried alone at once.
func (o *obstacles) noteFailureBeside(p *api.Program) (triedInVain bool) {
	old := o.serving()
	if old == nil || old.Id >= p.Id || p.ReadyNs != 0 {
		return false
	}
	good := includes(o.good(), old.Release)
	if (!good && runs(p, old.Release)) || (!sick(old) && !o.obstacle.rolledBack) {
		return false // A candidate is to blame if it keeps itself from restarting, and a sound program never is.
	}
	if (good || !sick(old)) && !includes(o.good(), p.Release) {
		return false // A candidate may simply be bad, so only a good release shows that a good or healthy program is in the way.
	}
	if neverRan := p.Fault == api.Program_FAULT_HOST && !p.Ran; good && neverRan && !o.obstacle.missedAStart {
		o.obstacle.missedAStart = true // The host may only have been frozen until the permit ran out.
		return false
	}
	o.obstacle.successor, o.obstacle.byCandidate = p.Fault, !includes(o.good(), p.Release)
	o.obstacle.whyKept = name(p.Release) + " " + p.Why
	return !good && sick(old)
}

// reasonToMakeWay says why the serving program is to be stopped before the next release is started. It is empty if that is to stay.
func (o *obstacles) reasonToMakeWay(old *api.Program, next *api.Release) string {
	switch {
	case o.exclusive(old.Release, next):
		return "the two must not run at once"
	case o.isOrderedOut(old, next):
		return "the file or an operator says to stop it first"
	case o.keepsRolledBack() && fleet.Lists(o.goal.StopFirstHosts[old.Release.Id], o.Host) && includes(o.good(), next):
		return "half of the rollback's deadline has passed, and it does not start beside that"
	case sick(old) && o.sickProgramIsInTheWay(old):
		return "a start beside it has failed"
	}
	return ""
}

func (o *obstacles) isOrderedOut(old *api.Program, next *api.Release) bool {
	ordered := o.goal.StopFirstThrough != 0 && old.Release.Sequence <= o.goal.StopFirstThrough
	return ordered && o.obstacle.rolledBack && includes(o.good(), next)
}

func (o *obstacles) sickProgramIsInTheWay(old *api.Program) bool {
	switch successor := o.obstacle.successor; {
	case successor == api.Program_FAULT_UNSPECIFIED:
		return false
	case !includes(o.good(), old.Release):
		return true
	case successor == api.Program_FAULT_NEVER_READY:
		return o.reached(max(o.startedAt, o.servedUntil) + outagePatience)
	}
	return o.reached(max(o.startedAt, o.servedUntil) + sickPatience)
}

// keepsRolledBack reports whether a healthy program that has been rolled back still serves, because a good release failed beside it.
func (o *obstacles) keepsRolledBack() bool {
	c := o.obstacle
	goodReleaseFailed := c.successor != api.Program_FAULT_UNSPECIFIED && !c.byCandidate
	return o.served() && o.serving().Id == c.program && c.rolledBack && goodReleaseFailed
}

// wasInTheWay reports whether the program has been stopped for its successor, or is one beside which that has failed to start.
func (o *obstacles) wasInTheWay(p *api.Program) bool {
	return p.Id == o.obstacle.program && (o.obstacle.madeWay || o.obstacle.successor != api.Program_FAULT_UNSPECIFIED)
}
