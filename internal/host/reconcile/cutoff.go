package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that has nothing healthy and gets no permit goes through three stages. After fleet.SearchAfter it asks other
// relays too (see Search). After fleet.CutOffAfter it starts its stand-in, if that has a permit. If nothing has, and the
// search is over or fleet.CutOffAtLatest has passed, the host is cut off and starts its last good build without one.
// A host whose search has reached a controller is not cut off, and goes on waiting until fleet.CutOffInContactAtLatest.

// Searched says whether the host's Search is done.
func (p *permits) Searched(done bool) { p.searched = done }

// SetInContact says whether the host's Search is in contact with a controller.
func (p *permits) SetInContact(inContact bool) { p.inContact = inContact }

// askedInVain is how long the host has been asking without getting a permit, or being told that the goal is about to
// change.
func (p *permits) askedInVain() time.Duration {
	if !p.waiting {
		return 0
	}
	return p.askedAt - p.inVainSince
}

// downTooLong reports whether the host has had nothing healthy for so long that it must stop waiting, whatever the reason.
func (p *permits) downTooLong() bool {
	return p.waiting && p.reached(p.downSince+fleet.CutOffAtLatest)
}

// waitedTooLong reports whether the host has waited long enough for a permit for its target. Time in which it was healthy
// does not count, because it then asked neither for a stand-in nor in other regions.
func (p *permits) waitedTooLong() bool {
	return min(p.askedInVain(), p.askedAt-p.downSince) >= fleet.CutOffAfter || p.downTooLong()
}

// cutOff reports whether the host can get no permit for anything, from anywhere. A permit for the stand-in shows that it could, even if
// the goal changed before that was used.
func (p *permits) cutOff() bool {
	if p.inContact && p.waiting && !p.reached(p.downSince+fleet.CutOffInContactAtLatest) {
		return false
	}
	searchedInVain := p.searched && p.askedInVain() >= fleet.CutOffAfter && p.askedAt >= p.standInUntil
	return p.waitedTooLong() && (searchedInVain || p.downTooLong() && p.reached(p.standInUntil-fleet.CutOffAfter+fleet.CutOffAtLatest))
}

func (p *permits) standInPermitted() bool { return p.now < p.standInUntil }

// NeedsAnotherRelay reports whether the host should move to another relay, because clients are waiting for a permit that does
// not come.
func (p *permits) NeedsAnotherRelay() bool { return !p.served() && p.waitIsUnusual() }

// waitIsUnusual reports whether the host has waited for a permit for longer than a working relay would explain.
func (p *permits) waitIsUnusual() bool {
	return p.askedInVain() >= fleet.SearchAfter+2*p.fanInDelay()
}

// whyNoPermit completes "waiting for a permit, but".
func (p *permits) whyNoPermit() string {
	if p.answeredAt > p.inVainSince && p.now-p.answeredAt < 2*maxAskBackoff {
		return "the leader's answers come too late or permit nothing"
	}
	return "no controller answers"
}

// lastGood is what a host that is cut off may start: the newest good build that it holds, unless it has given up on
// that one and another has failed less. One that the leader has just said it is about to withdraw does not count.
//
// A host that has never had a permit has no last good build, because a relay could have given it any goal that was ever
// signed.
func (p *permits) lastGood() (best *api.Release) {
	if !p.memory.HasStarted {
		return nil
	}
	for _, r := range p.goodToReturnTo() {
		switch held := p.Holding(r.Build); {
		case held.Scanning:
			return best
		case !p.holds(r):
		case slices.Contains(p.revoked, r.Id) && !p.reached(p.revokedUntil):
		case !p.gaveUp(r):
			return r
		case best == nil || p.record(r).Strikes < p.record(best).Strikes:
			best = r
		}
	}
	return best
}

// goodToReturnTo leaves out the good releases that have other data, another user or port, or an older secret, than a newer one that has
// run here. A pinned host has only the release of its pin.
func (p *permits) goodToReturnTo() []*api.Release {
	good := p.good()
	if fleet.IsPinGroup(p.assigned.Group) && !fleet.IsTryoutGroup(p.assigned.Group) {
		return good[:min(1, len(good))]
	}
	ran := first(func(r *api.Release) bool { return p.record(r).GetStarted() }, good...)
	return slices.DeleteFunc(good, func(r *api.Release) bool {
		// An order can give a release a newer secret, which this host may have yet to get.
		return r.Sequence < ran.GetSequence() && (fleet.Moved(ran.Run, r.Run) != "" || fleet.HasOlderSecret(r.Run, ran.Run) && p.secretTrouble(ran) == nil)
	})
}

// mayHaveLastGood is true also while a good build is being scanned, so that the wait for a permit does not come on top of the scan.
func (p *permits) mayHaveLastGood() bool {
	scanning := func(r *api.Release) bool { return p.Holding(r.Build).Scanning }
	return p.lastGood() != nil || p.memory.HasStarted && slices.ContainsFunc(p.good(), scanning)
}

// standIn returns the release to ask a permit for as well as r, when nothing healthy is serving. It is the last good
// build, provided that the goal names that as the fallback. This helps on a link that is too slow for ordinary permits:
// a fallback can get an extended permit, and a candidate cannot. If r's build is missing, an older one that the goal names will do.
func (p *permits) standIn(r *api.Release) *api.Release {
	if fallback := p.assigned.Fallback; !p.served() && fallback != nil && fallback.Id != r.Id && fallback.Id == p.lastGood().GetId() {
		return fallback
	}
	if good := p.lastGood(); !p.served() && p.isOlderGood(good) && p.lacks(r) {
		return good
	}
	return nil
}
