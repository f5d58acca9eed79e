package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// choose decides which release the host should be running. That is its target, unless nothing healthy is serving and
// either no permit comes for the target or its build does not arrive. The host then falls back on its last good build.
func (m *Machine) choose() {
	wasStandingIn := m.standingIn
	target := m.target()
	m.want = target
	m.withoutPermit, m.standingIn, m.leftBehind = false, false, nil
	if target == nil || m.served() {
		return
	}
	good := m.lastGood()
	if good == nil {
		return
	}
	if m.cutOff() {
		m.want, m.withoutPermit = good, true
		m.permit(target) // The host goes on asking, to learn when the controllers are back.
		return
	}
	if m.standIn(target) == nil {
		if good.Id != m.assigned.Release.GetId() && m.fetchedTooLong(target) {
			m.leftBehind = good // The leader has the goal name it, if it is still good.
		}
		return
	}
	begin := m.fetchedTooLong(target) || (m.standInPermitted() && (m.waitedTooLong() || m.liveProgram(good) != nil))
	// The host stays with a stand-in until it serves. Otherwise permits that come and go could keep it down for good.
	persist := wasStandingIn && !m.gaveUp(good)
	if begin || persist {
		m.want, m.standingIn = good, true
	}
}

// fetchedTooLong reports whether the host has had nothing healthy for so long that it must stop waiting for r's build.
func (m *Machine) fetchedTooLong(r *api.Release) bool {
	return m.lacks(r) && m.reached(max(m.startedAt, m.servedUntil)+fleet.CutOffAtLatest)
}

// standIn returns the release to ask a permit for as well as r, when nothing healthy is serving. It is the last good
// build, provided that the goal names that as the fallback. This helps on a link that is too slow for ordinary permits:
// a fallback can get an extended permit, and a candidate cannot. If r's build is missing, an older one that the goal names will do.
func (m *Machine) standIn(r *api.Release) *api.Release {
	if fallback := m.assigned.Fallback; !m.served() && fallback != nil && fallback.Id != r.Id && fallback.Id == m.lastGood().GetId() {
		return fallback
	}
	if good := m.lastGood(); !m.served() && m.isOlderGood(good) && m.lacks(r) {
		return good
	}
	return nil
}

func (m *Machine) isOlderGood(r *api.Release) bool {
	return r != nil && slices.Contains(m.assigned.OlderGood, r.Id)
}

// target returns the release that the goal assigns, or the fallback if the host has given up on that release, cannot
// start it, cannot save it, or has a rollback to finish.
func (m *Machine) target() *api.Release {
	release, fallback := m.assigned.Release, m.assigned.Fallback
	if m.finishingRollback() || m.onTemporaryFallback() || m.onlyWatches(release) && !(m.served() && runs(m.serving(), fallback)) {
		return fallback
	}
	if m.isUnsavedCandidate(release) && fallback != nil && !(m.served() && runs(m.serving(), release)) {
		return fallback
	}
	if !m.gaveUp(release) || fallback == nil {
		return release
	}
	if m.hasCandidate() {
		return fallback // reviewSecondLook decides whether a candidate gets another try
	}
	switch {
	case m.lacks(fallback) && !runs(m.serving(), fallback):
		return release // better than nothing, while the fallback is fetched
	case m.gaveUp(fallback):
		if m.record(fallback).Strikes < m.record(release).Strikes {
			return fallback
		}
		return release
	case exclusive(release, fallback) && m.liveProgram(fallback) != nil && hasHadItsTries(m.record(release)):
		return fallback
	case m.reached(m.cooldownEnds(release)) && m.holds(release):
		return release
	}
	return fallback
}

// hasHadItsTries reports whether to stop no healthy fallback for a stop-first release again. Each try is an outage. One is needed, in
// case the cause has passed. If the release then served for a while, it may have met a second cause, and gets one more.
func hasHadItsTries(record *api.Record) bool {
	return record.Relapses > 1 || (record.Relapses == 1 && record.RanMs == 0)
}

// finishingRollback reports whether the host should return to the stable release before it first tries the candidate. A
// rollout can reach a host before the previous rollout's rollback has finished there. Going straight to the new
// candidate would leave the bad build serving, or nothing at all, until the candidate had arrived or failed.
func (m *Machine) finishingRollback() bool {
	candidate, stable, serving := m.assigned.Release, m.assigned.Fallback, m.serving()
	if stable == nil || !m.hasCandidate() || m.record(candidate).GetStarted() || runs(serving, candidate) {
		return false
	}
	follows := m.assigned.Follows != "" && (serving == nil || serving.Release.GetId() == m.assigned.Follows)
	if follows && (serving.GetHealthy() || !m.lacks(candidate)) {
		return false
	}
	rolledBack := serving != nil && !includes(m.good(), serving.Release)
	switch {
	case m.lacks(stable):
		return false
	case m.gaveUp(stable) || m.hostError.release == stable.Id && m.hostError.count >= MaxTries:
		// The stable release no longer runs here. The candidate may be the fix, so it goes first once it has arrived.
		return m.lacks(candidate) && (rolledBack || !serving.GetHealthy())
	case rolledBack || serving.GetHealthy():
		return rolledBack
	}
	return m.lacks(candidate) || m.liveProgram(stable) != nil
}

// maxHostErrors is how many host errors in a row, about 3 s of them, make a host fall back from a stop-first
// release.
const maxHostErrors = 6

// A temporaryFallback sends a host back to its fallback for a while. It is for a stop-first release that host errors keep from
// starting, since nothing serves in the meantime. It does not count against the release.
type temporaryFallback struct {
	rollout, why string
	times        int // how often the host has fallen back in this rollout
	until        time.Duration
}

// canStartNothing reports whether host errors have kept both a stop-first release and its fallback from starting. The host then tries
// them in turn, with one pause for both.
func (m *Machine) canStartNothing() bool {
	fallback := m.assigned.Fallback
	return m.blockedStarts >= 2*maxHostErrors && fallback != nil && exclusive(m.assigned.Release, fallback) && !m.lacks(fallback)
}

// considerTemporaryFallback is called after each host error with release r.
func (m *Machine) considerTemporaryFallback(r *api.Release) {
	release, fallback := m.assigned.Release, m.assigned.Fallback
	switch {
	case fallback == nil || !exclusive(release, fallback):
	case m.hostError.count < maxHostErrors && !m.canStartNothing():
	case r.Id == release.Id:
		if m.temporaryFallback.rollout != release.Rollout {
			m.temporaryFallback = temporaryFallback{rollout: release.Rollout}
		}
		m.temporaryFallback.why = m.hostError.why
		m.temporaryFallback.until = m.now + doubled(firstCooldown, m.temporaryFallback.times, maxCooldown)
		m.temporaryFallback.times++
	case r.Id == fallback.Id:
		m.temporaryFallback = temporaryFallback{} // the fallback cannot start either
	}
}

func (m *Machine) onTemporaryFallback() bool {
	fallback := m.assigned.Fallback
	return fallback != nil && m.temporaryFallback.rollout == m.assigned.Release.Rollout && !m.lacks(fallback) &&
		!m.gaveUp(fallback) && !m.reached(m.temporaryFallback.until)
}
