package reconcile

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A candidate may have failed only because something that every release needs is down. So a host that gives up on one tells the
// leader how the next fresh start of the fallback goes. Usually it makes that start anyway. If the old program has never stopped
// serving, the host starts a spare one beside it. A spare gets no traffic and is stopped as soon as it is ready, and its failure
// does not count against the release. A host that has trouble of its own with the fallback cannot tell, and says so.

// A recheck says whether a candidate that has failed here is to blame. It checks the fallback, and then takes a second look (secondlook.go).
type recheck struct {
	*situation
	*verifier
	onProbation bool // see api.Fact_KIND_ON_PROBATION
}

// owesFallbackCheck reports whether the host has given up on its candidate, and does not know yet whether the fallback starts.
func (rc *recheck) owesFallbackCheck() bool {
	record := rc.record(rc.assigned.Release)
	return rc.hasCandidate() && record.GetGaveUp() && record.Fallback == api.Record_FALLBACK_UNSPECIFIED
}

// checksFallback reports whether the program is a fresh one of the fallback, whose start the leader is waiting to hear of.
func (rc *recheck) checksFallback(p *api.Program) bool {
	return rc.owesFallbackCheck() && runs(p, rc.assigned.Fallback) && !slices.Contains(rc.record(rc.assigned.Release).EarlierPrograms, p.Id)
}

func startedWell(p *api.Program) bool { return p.ReadyNs != 0 && !p.Unchecked }

// answerForFallback records how a program's start went, if that is the check which the host owes.
func (rc *recheck) answerForFallback(p *api.Program, answer api.Record_Fallback) {
	if !rc.checksFallback(p) {
		return
	}
	if startedWell(p) {
		answer = api.Record_FALLBACK_STARTS
	}
	rc.edit(rc.assigned.Release).Fallback = answer
}

// reviewFallbackCheck ends the check if a fresh program has got ready, or if the check cannot be made. A start that fails is
// left to countFailures, which finds out whether the host is to blame.
func (rc *recheck) reviewFallbackCheck() {
	if !rc.owesFallbackCheck() {
		return
	}
	ready := rc.program(func(p *api.Program) bool { return rc.checksFallback(p) && startedWell(p) })
	if ready != nil || rc.assigned.Fallback == nil {
		rc.edit(rc.assigned.Release).Fallback = api.Record_FALLBACK_STARTS
	} else if rc.served() && rc.program(rc.checksFallback) == nil && rc.cannotCheckFallback() {
		rc.edit(rc.assigned.Release).Fallback = api.Record_FALLBACK_UNKNOWN
	}
}

// cannotCheckFallback reports whether the host has a reason of its own not to start the fallback while the old program serves.
func (rc *recheck) cannotCheckFallback() bool {
	fallback, old := rc.assigned.Fallback, rc.serving()
	c := rc.verificationOf(fallback.Build)
	unreadable := c != nil && c.err != nil && !c.running && c.began >= rc.failedAt[rc.assigned.Release.Rollout]
	staysAlone := old == rc.liveProgram(fallback) && rc.exclusive(old.Release, fallback)
	return rc.lacks(fallback) || unreadable || staysAlone
}

// needsSpare reports whether the check needs a second program of the fallback. Canaries start none, because a trial does that job.
func (rc *recheck) needsSpare() bool {
	old := rc.serving()
	return rc.owesFallbackCheck() && old != nil && old == rc.liveProgram(rc.assigned.Fallback) &&
		rc.program(rc.checksFallback) == nil && !fleet.IsCanaryGroup(rc.assigned.Group)
}
