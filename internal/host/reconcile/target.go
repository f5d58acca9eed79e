package reconcile

import (
	"cmp"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

// target returns the release that the goal assigns, or the fallback if the host has given up on that release, cannot
// start it, cannot save it, or has a rollback to finish.
func (f *failures) target() *api.Release {
	release, fallback := f.assigned.Release, f.assigned.Fallback
	if f.finishingRollback() || f.onTemporaryFallback() || f.onlyWatches(release) && !(f.served() && runs(f.serving(), fallback)) {
		return fallback
	}
	if f.isUnsavedCandidate(release) && fallback != nil && !(f.served() && runs(f.serving(), release)) {
		return fallback
	}
	if f.hasCandidate() && f.folderTrouble(release) != nil && fallback != nil && !f.served() {
		return fallback
	}
	if f.hasCandidate() && fallback != nil && (f.offering.standsAside || f.prefersFallbackForData(release, fallback)) {
		return fallback
	}
	if !f.gaveUp(release) || fallback == nil {
		return release
	}
	if f.hasCandidate() {
		return fallback // reviewSecondLook decides whether a candidate gets another try
	}
	switch {
	case f.lacks(fallback) && !runs(f.serving(), fallback):
		return release // better than nothing, while the fallback is fetched
	case f.gaveUp(fallback):
		if f.record(fallback).Strikes < f.record(release).Strikes {
			return fallback
		}
		return release
	case f.exclusive(release, fallback) && f.liveProgram(fallback) != nil && hasHadItsTries(f.record(release)) && !f.reached(f.lateTryAt(release)):
		return fallback
	case f.reached(f.cooldownEnds(release)) && f.holds(release):
		return release
	}
	return fallback
}

// hasHadItsTries reports whether to stop no healthy fallback for a stop-first release again before lateTryAt. Each try is an outage. One is needed, in
// case the cause has passed. If the release then served for a while, it may have met a second cause, and gets one more.
func hasHadItsTries(record *api.Record) bool {
	return record.Relapses > 1 || (record.Relapses == 1 && record.RanMs == 0)
}

// lateTryAt is when a stop-first release that has had its tries gets another. Any number of outages may have failed it, so the pauses grow and the
// tries never end. Hosts that have failed together do not try together.
func (f *failures) lateTryAt(r *api.Release) time.Duration {
	const firstPause, maxPause, slots, slot = 6 * time.Hour, 7 * 24 * time.Hour, 16, 15 * time.Minute
	pause := backoff.Doubled(firstPause, int(f.record(r).GetRelapses())-1, maxPause)
	return cmp.Or(f.failedAt[r.Rollout], f.startedAt) + pause + time.Duration(f.Host.GetNumber()%slots)*slot
}

// finishingRollback reports whether the host should return to the stable release before it first tries the candidate. A
// rollout can reach a host before the previous rollout's rollback has finished there. Going straight to the new
// candidate would leave the bad build serving, or nothing at all, until the candidate had arrived or failed.
func (f *failures) finishingRollback() bool {
	candidate, stable, serving := f.assigned.Release, f.assigned.Fallback, f.serving()
	if stable == nil || !f.hasCandidate() || f.record(candidate).GetStarted() || runs(serving, candidate) {
		return false
	}
	follows := f.assigned.Follows != "" && (serving == nil || serving.Release.GetId() == f.assigned.Follows)
	if follows && (serving.GetHealthy() || !f.lacks(candidate)) {
		return false
	}
	rolledBack := serving != nil && !includes(f.good(), serving.Release)
	switch {
	case f.lacks(stable):
		return false
	case f.gaveUp(stable) || f.hostError.release == stable.Id && f.hostError.count >= MaxTries:
		// The stable release no longer runs here. The candidate may be the fix, so it goes first once it has arrived.
		return f.lacks(candidate) && (rolledBack || !serving.GetHealthy())
	case rolledBack || serving.GetHealthy():
		return rolledBack
	}
	return f.lacks(candidate) || f.liveProgram(stable) != nil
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
func (f *failures) canStartNothing() bool {
	fallback := f.assigned.Fallback
	return f.blockedStarts >= 2*maxHostErrors && fallback != nil && f.exclusive(f.assigned.Release, fallback) && !f.lacks(fallback)
}

// considerTemporaryFallback is called after each host error with release r.
func (f *failures) considerTemporaryFallback(r *api.Release) {
	release, fallback := f.assigned.Release, f.assigned.Fallback
	switch {
	case fallback == nil || !f.exclusive(release, fallback):
	case f.hostError.count < maxHostErrors && !f.canStartNothing():
	case r.Id == release.Id:
		if f.temporaryFallback.rollout != release.Rollout {
			f.temporaryFallback = temporaryFallback{rollout: release.Rollout}
		}
		f.temporaryFallback.why = f.hostError.why
		f.temporaryFallback.until = f.now + backoff.Doubled(firstCooldown, f.temporaryFallback.times, maxCooldown)
		f.temporaryFallback.times++
	case r.Id == fallback.Id:
		f.temporaryFallback = temporaryFallback{} // the fallback cannot start either
	}
}

func (f *failures) onTemporaryFallback() bool {
	fallback := f.assigned.Fallback
	return fallback != nil && f.temporaryFallback.rollout == f.assigned.Release.Rollout && !f.lacks(fallback) &&
		!f.gaveUp(fallback) && !f.reached(f.temporaryFallback.until)
}
