package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const checkSilenceEvery = 250 * time.Millisecond

// A silenceTracker applies one service's rule ignore_silent. The replicated state has the hosts that are ignored. A new leader
// starts timing the others afresh, so a failover can only make the rule slower.
//
// The rule lets commits ship through the loss of a rack or a region, with no order. It is off by default, because a success then no
// longer means 99.5% of all hosts. Turn it on wherever nobody is there to give the order within minutes. See journal/lost-hosts.md.
type silenceTracker struct {
	*term
	nextCheck time.Duration
	// nextDue is when one more host will have been silent for long enough.
	nextDue time.Duration
	// missedLastWave are the ignored hosts that have been silent in the last wave of the rollout lastWaveOf.
	missedLastWave *roaring.Bitmap
	lastWaveOf     string
}

// decide returns the command that brings the ignored hosts up to date, or nil if they are. The progress is nil if no rollout runs.
func (t *silenceTracker) decide(svc *state.Service, p *progress) *api.Command {
	rule := svc.Spec.Policy.IgnoreSilent
	if rule == nil && svc.IgnoredHosts == nil {
		return nil
	} else if t.now() < t.nextCheck {
		t.wakeAt(svc.Name(), max(t.nextDue, t.nextCheck))
		return nil
	}
	t.nextDue = never
	hosts, before := roaring.Or(t.state.Countable(svc), state.CountableIn(svc.Running())), state.Hosts(svc.IgnoredHosts)
	eligible := roaring.AndNot(hosts, t.reports.Present())
	if p != nil {
		eligible.Or(roaring.And(hosts, t.lateComers(p, before)))
		eligible.AndNot(p.possibleVictims())
	}

	// Those that are ignored already keep their places, and the longest silent get the rest.
	silent := &t.presence.silent
	added := silent.joinedBetween(roaring.AndNot(eligible, before), 0, t.now()-fleet.Millis(rule.GetAfterMs())).ToArray()
	slices.SortStableFunc(added, func(a, b uint32) int { return cmp.Compare(silent.since(a), silent.since(b)) })
	kept := roaring.And(before, eligible)
	back := roaring.And(kept, t.reports.Present())
	ignored := slices.Concat(roaring.AndNot(kept, back).ToArray(), added, back.ToArray())
	after := roaring.BitmapOf(ignored[:min(len(ignored), fleet.MayIgnore(svc.Spec.Policy, count(hosts)))]...)
	for host := range roaring.Values(roaring.AndNot(eligible, before)) {
		if due := silent.since(host) + fleet.Millis(rule.GetAfterMs()); due > t.now() {
			t.nextDue = min(t.nextDue, due)
		}
	}
	t.wakeAt(svc.Name(), t.nextDue)
	if after.Equals(before) {
		t.nextCheck = t.now() + checkSilenceEvery
		return nil
	}
	return &api.Command{Kind: &api.Command_IgnoreHosts{IgnoreHosts: fleet.EncodeHosts(after)}}
}

// lateComers returns the ignored hosts that came back only in the last wave. They count from the next rollout on, or as soon as the
// build fails there. Otherwise each would hold this one up for a whole bake, and a region's hosts come back over many minutes.
func (t *silenceTracker) lateComers(p *progress, ignored *roaring.Bitmap) *roaring.Bitmap {
	if !state.InLastWave(p.Rollout) {
		return roaring.New()
	}
	if t.lastWaveOf != p.Id {
		t.lastWaveOf, t.missedLastWave = p.Id, roaring.New()
	}
	t.missedLastWave.Or(roaring.AndNot(ignored, t.reports.Present()))
	return roaring.AndNot(roaring.And(t.missedLastWave, t.reports.Present()), p.reported(api.Fact_KIND_FAILED, p.Id))
}
