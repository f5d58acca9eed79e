package reconcile

import (
	"cmp"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A short outage can fail every start of a candidate, and be over when the fallback is started. So a host accuses a candidate only if
// that has failed twice, with a sound start in between and another afterwards. If all of its failures came in a row, the host tries it once
// more after the fallback has started, and tells the leader that it has given up only then. This all comes before any rollback.
//
// Traffic never returns to a candidate that has lost it. Such a candidate is only watched for a while beside the fallback. If it
// cannot run there, the host cannot tell whether it is to blame.

const (
	// secondLookAfter is the pause between a candidate's last failure and the second look.
	secondLookAfter = 3 * time.Second
	// A restarted candidate is on probation until it has run for this much longer than the program that failed.
	probationMargin = 2 * time.Second
	// The second look at a stop-first candidate is an outage. In a large fan-in hosts spread those over secondLookSpread, in
	// secondLookSlots steps, so that the first few bring the verdict.
	secondLookSpread, secondLookSlots = 30 * time.Second, 16
)

// owesSecondLook reports whether the record is that of a candidate which has failed too little to be accused. Canaries
// leave the second look to a trial, and an agent that has failed is never tried again.
func (rc *recheck) owesSecondLook(record *api.Record) bool {
	candidate, fallback := rc.assigned.Release, rc.assigned.Fallback
	switch {
	case !rc.hasCandidate() || record.GetRollout() != candidate.Rollout || candidate.Id == fallback.GetId():
		return false
	case fleet.IsCanaryGroup(rc.assigned.Group) || rc.goal.Service == fleet.AgentService:
		return false
	case record.Fallback == api.Record_FALLBACK_FAILS || record.Fallback == api.Record_FALLBACK_UNKNOWN:
		return false
	}
	return record.Rounds == 1 && !record.SecondLook
}

func (rc *recheck) hasLostTraffic(record *api.Record) bool {
	return record.GetLongestRunMs() > 0 && rc.assigned.Fallback != nil
}

// noteExcusedRun is for a program that may have had the traffic, and whose end is put down to the host. A second look that is still to come
// then only watches. One that has begun goes on as it is, since it may be of a candidate that cannot be watched.
func noteExcusedRun(record *api.Record) {
	if !record.GaveUp && !record.SecondLook {
		record.LongestRunMs = max(record.LongestRunMs, 1)
	}
}

// canWatch reports whether the candidate can run beside the fallback, and get none of its clients.
func (rc *recheck) canWatch() bool {
	return !rc.exclusive(rc.assigned.Release, rc.assigned.Fallback)
}

// takesSecondLook reports whether r is the candidate, and has not failed since the host began its second look.
func (rc *recheck) takesSecondLook(r *api.Release) bool {
	record := rc.record(r)
	return rc.hasCandidate() && r == rc.assigned.Release && record.GetSecondLook() && record.Rounds == 1 && !record.GaveUp
}

// onlyWatches reports whether r is to run without traffic.
func (rc *recheck) onlyWatches(r *api.Release) bool {
	return rc.takesSecondLook(r) && rc.hasLostTraffic(rc.record(r))
}

// reviewSecondLook begins a second look that is due. It also ends one in which a candidate has done well without traffic. That
// may have failed only because of its traffic, so the host cannot tell.
func (rc *recheck) reviewSecondLook(fanIn uint32) {
	candidate := rc.assigned.Release
	rc.onProbation = rc.hasYetToOutlastFailure(candidate)
	switch record := rc.record(candidate); {
	case rc.owesSecondLook(record):
		switch {
		case !record.GaveUp || record.Fallback != api.Record_FALLBACK_STARTS:
		case rc.hasLostTraffic(record) && !rc.canWatch():
			record = rc.edit(candidate)
			record.SecondLook, record.Fallback = true, api.Record_FALLBACK_UNKNOWN
		case rc.reached(rc.secondLookAt(fanIn)):
			record = rc.edit(candidate)
			record.SecondLook, record.GaveUp, record.Strikes = true, false, 1
			record.Fallback, record.EarlierPrograms = api.Record_FALLBACK_UNSPECIFIED, nil
		}
	case rc.onlyWatches(candidate):
		p := rc.liveProgram(candidate)
		if p.GetReadyNs() != 0 && rc.reached(time.Duration(p.ReadyNs)+probationAfter(record.LongestRunMs)) {
			endSecondLookInDoubt(rc.edit(candidate))
		}
	}
}

// endsSecondLook reports whether a program's end is that of the second look. Every start counts, even one whose end is put down to the host,
// since a build can itself hang its supervisor. A program that has been given the traffic is past its look.
func (rc *recheck) endsSecondLook(r *api.Release, p *api.Program) bool {
	return rc.onlyWatches(r) || (rc.takesSecondLook(r) && p.ReadyNs == 0)
}

// endSecondLookInDoubt gives up on a candidate without accusing it.
func endSecondLookInDoubt(record *api.Record) {
	record.GaveUp, record.Strikes, record.Fallback = true, MaxTries, api.Record_FALLBACK_UNKNOWN
}

// wasWellWithoutTraffic reports whether the record is that of a candidate which has not failed since it lost the traffic. Either it
// has been watched, or it could not be.
func wasWellWithoutTraffic(record *api.Record) bool {
	return record.GetFallback() == api.Record_FALLBACK_UNKNOWN && record.SecondLook && record.Rounds == 1
}

// hasYetToOutlastFailure reports whether the candidate has failed once after it had got ready, and serves again, but not for as long.
// That restart is its second look.
func (rc *recheck) hasYetToOutlastFailure(candidate *api.Release) bool {
	record, p := rc.record(candidate), rc.serving()
	return rc.hasCandidate() && record.GetRounds() == 1 && record.LongestRunMs > 0 && runs(p, candidate) &&
		!rc.reached(time.Duration(p.ReadyNs)+min(fleet.Millis(record.LongestRunMs), forgivenAfter)+probationMargin)
}

func (rc *recheck) secondLookAt(fanIn uint32) time.Duration {
	at := cmp.Or(rc.failedAt[rc.assigned.Release.Rollout], rc.startedAt) + secondLookAfter
	if rc.exclusive(rc.assigned.Release, rc.assigned.Fallback) {
		at += fleet.ForFanIn(fanIn, secondLookSpread) * time.Duration(rc.Host.GetNumber()%secondLookSlots) / secondLookSlots
	}
	return at
}

// wasWatched reports whether the program has failed while it was watched, and the fallback has yet to be checked. It may have used up
// what the fallback needs, and nobody is kept waiting, so the check comes after its exit.
func (rc *recheck) wasWatched(p *api.Program) bool {
	record := rc.record(rc.assigned.Release)
	return rc.owesFallbackCheck() && record.SecondLook && rc.hasLostTraffic(record) && runs(p, rc.assigned.Release) && rc.served()
}
