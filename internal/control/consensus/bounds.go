package consensus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
	"github.com/fleetwave/fleetwave/internal/transport/witness"
)

// A leader that has lost entries must know how much time has gone with them. So each controller keeps bounds on the leader's
// clock, in memory, and gives them to any other that asks. One that stays up thereby tells those that reboot. Stores that
// stay up can too, but only two together, since one may be stolen.
//
// An answer may have taken any time. So the upper bound rises from when it was asked for, and the lower one from when it came.
// test/model/deadline.pml checks these rules.

const (
	askForBoundsEvery = time.Second
	// Each bound strays from the boot clock by one part in driftParts, since another machine's may differ by 2%.
	driftParts = 40
	// Bounds that have gone unrenewed for longer than this are too far apart to be used. They would end rollouts minutes early.
	boundsLast = 45 * time.Minute
)

// A Clock gives the time that a leader stamps on its commands, for a reading of this machine's boot clock.
type Clock func(boot time.Duration) time.Duration

// bounds are the least and the most that the clock of one term's leader would read, had it run on. No later leader that has gone
// on from its entries is ahead of that clock.
type bounds struct {
	boot func() time.Duration

	mu          sync.Mutex
	term        uint64 // zero if none are known
	least, most time.Duration
	at          time.Duration // by the boot clock
}

// advance needs the lock.
func (b *bounds) advance() {
	elapsed := b.boot() - b.at
	b.least, b.most, b.at = b.least+elapsed-elapsed/driftParts, b.most+elapsed+elapsed/driftParts, b.at+elapsed
}

// note takes bounds that held at some moment since asked. It keeps those of the later term, or else the tighter.
func (b *bounds) note(told *api.ClockBounds, asked time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance()
	waited := b.at - asked
	least, most := time.Duration(told.GetLeastNs()), time.Duration(told.GetMostNs())+waited+waited/driftParts
	if told.GetTerm() > b.term {
		b.term, b.least, b.most = told.GetTerm(), least, most
	} else if told.GetTerm() == b.term {
		b.least, b.most = max(b.least, least), min(b.most, most)
	}
}

// read returns the bounds, or nil if none are known, and the reading of the boot clock at which they hold.
func (b *bounds) read() (*api.ClockBounds, time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.advance(); b.term == 0 {
		return nil, b.at
	}
	return &api.ClockBounds{Term: b.term, LeastNs: int64(b.least), MostNs: int64(b.most)}, b.at
}

// keepBounds asks the leader for its bounds.
func (r *replica) keepBounds() {
	for wait.Sleep(r.ctx, askForBoundsEvery) {
		if leader := r.leader(); leader != "" && leader != r.name {
			ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
			asked := r.boot()
			reply, _ := r.link(leader, wire.Guard).Call(ctx, &api.GuardCall{Probe: true})
			r.bounds.note(reply.GetStanding().GetClock(), asked)
			cancel()
		}
	}
}

// ShareClock tells the other controllers what this leader's clock reads. A command of this term must be durable, so that every
// later leader goes on from it. An operator's word does not make sure of that.
func (t *Term) ShareClock(clock Clock) {
	t.mu.Lock()
	waived := t.waivedAt > 0
	t.mu.Unlock()
	now := t.r.boot()
	if reading := int64(clock(now)); t.ctx.Err() == nil && !waived {
		t.r.bounds.note(&api.ClockBounds{Term: t.Number, LeastNs: reading, MostNs: reading}, now)
	}
}

// Behind returns the least and the most time that this leader's clock lacks because entries have been lost. That is known only
// if the stores have vouched, and a controller or two stores have stayed up since they heard, within boundsLast, from the leader that
// wrote the last command.
func (t *Term) Behind(clock Clock) (least, most time.Duration, known bool) {
	if !t.ByStores {
		return 0, 0, false
	}
	if least, most, known = t.behindBy(t.r.bounds, clock, areFresh); known {
		return least, most, true
	}
	return t.behindByStores(clock, areFresh)
}

// StoodStill returns the most time for which the fleet's clock has stood still while the controllers were down. That is known only if
// two stores have stayed up.
func (t *Term) StoodStill(clock Clock) (most time.Duration, known bool) {
	_, most, known = t.behindByStores(clock, func(b *api.ClockBounds) bool { return b != nil })
	return most, known
}

func (t *Term) behindByStores(clock Clock, usable func(*api.ClockBounds) bool) (least, most time.Duration, known bool) {
	var leasts, mosts []time.Duration
	for _, store := range names(t.r.id.MemberList(), api.Role_ROLE_STORE) {
		if b, ok := t.r.sightings.Load(store); ok {
			if least, most, known := t.behindBy(b.(*bounds), clock, usable); known {
				leasts, mosts = append(leasts, least), append(mosts, most)
			}
		}
	}
	if len(mosts) < 2 {
		return 0, 0, false
	}
	return slices.Min(leasts), slices.Max(mosts), true
}

func (t *Term) behindBy(told *bounds, clock Clock, usable func(*api.ClockBounds) bool) (least, most time.Duration, known bool) {
	b, now := told.read()
	if !usable(b) || b.Term != t.lastCommandTerm {
		return 0, 0, false
	}
	return max(0, time.Duration(b.LeastNs)-clock(now)), max(0, time.Duration(b.MostNs)-clock(now)), true
}

// noteSighting takes what a store has said of a leader's clock, at some moment since asked.
func (e *resources) noteSighting(store string, s witness.Sighting, asked time.Duration) {
	b := &bounds{boot: e.boot}
	b.note(&api.ClockBounds{
		Term:    s.Bounds.GetTerm(),
		LeastNs: s.Bounds.GetLeastNs() + int64(s.LeastAge-s.LeastAge/driftParts),
		MostNs:  s.Bounds.GetMostNs() + int64(s.MostAge+s.MostAge/driftParts),
	}, asked)
	e.sightings.Store(store, b)
}

// SurelyLacks returns the least time that this leader's clock lacks, although no entry has been lost. A controller that restarts
// takes up the time of its last entry, and only the others can tell it how long ago that was.
func (t *Term) SurelyLacks(clock Clock) time.Duration {
	b, now := t.r.bounds.read()
	if t.LostEntries || b == nil || b.Term != t.lastCommandTerm {
		return 0
	}
	return max(0, time.Duration(b.LeastNs)-clock(now))
}

// ClockRan reports whether some controller has stayed up since it heard, within boundsLast, from a leader of this log. Otherwise the
// fleet's clock may have stood still for any time, or have gone back with a restore.
func (t *Term) ClockRan() bool {
	b, _ := t.r.bounds.read()
	return areFresh(b) && t.LostEntries == t.ByStores
}

func areFresh(b *api.ClockBounds) bool {
	return b != nil && time.Duration(b.MostNs-b.LeastNs) <= 2*boundsLast/driftParts
}
