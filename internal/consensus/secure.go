package consensus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/wait"
	"github.com/fleetwave/fleetwave/internal/wire"
)

const (
	// remarkEvery bounds how long a store that came back with an old or an empty disk stays so.
	remarkEvery = 500 * time.Millisecond
	// Status reports decisions that have waited this long to be secured.
	unsecuredAfter = 3 * time.Second
)

// security is what a Term knows of where its entries are. The Term's lock guards it.
type security struct {
	first, committed, secured uint64            // first is the index of the term's barrier
	held                      map[string]uint64 // by follower
	marked                    map[string]uint64 // by store
	// lodged is a roster that a majority has. Whoever is vouched for by the witnesses will ask all of its stores.
	lodged       *api.Roster
	waived       bool
	waitingSince time.Time
	changed      chan struct{} // closed when committed or secured rises
	announced    [2]uint64
}

// Secure waits until the entry at index can survive any one old or empty disk, whichever majority is left.
func (t *Term) Secure(ctx context.Context, index uint64) error {
	for {
		_, secured, changed := t.progress()
		if index <= secured {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return t.stopped(ctx)
		case <-t.ctx.Done():
			return ErrDeposed
		}
	}
}

// Secured returns the highest index for which Secure would not wait.
func (t *Term) Secured() uint64 {
	_, secured, _ := t.progress()
	return secured
}

func (t *Term) progress() (committed, secured uint64, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.committed, t.secured, t.changed
}

func (t *Term) note(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
	t.reckon()
}

func (t *Term) noteHeld(follower string, index uint64) { t.note(func() { t.held[follower] = index }) }

// reckon works out what is secured.
func (t *Term) reckon() {
	if t.secured < t.committed {
		if t.first == 0 {
			t.first = t.committed
		}
		// As with committing, an inherited entry is safe only under one of this term's.
		if index := min(t.committed, max(t.onExtraController(), t.inStore())); index >= t.first && index > t.secured {
			t.secured, t.waitingSince = index, time.Time{}
		}
	}
	if t.secured < t.committed && t.waitingSince.IsZero() {
		t.waitingSince = time.Now()
	}
	if now := [2]uint64{t.committed, t.secured}; now != t.announced {
		close(t.changed)
		t.announced, t.changed = now, make(chan struct{})
	}
}

// onExtraController returns the highest index that every majority holds twice.
func (t *Term) onExtraController() uint64 {
	voters, _ := t.r.members()
	if len(voters) < 2 {
		return 0
	}
	held := make([]uint64, len(voters))
	for i, name := range voters {
		if held[i] = t.held[name]; name == t.r.name {
			held[i] = t.committed
		}
	}
	slices.Sort(held)
	return held[len(voters)-min(len(voters)/2+2, len(voters))]
}

func (t *Term) inStore() (highest uint64) {
	stores := names(t.lodged, api.Role_ROLE_STORE)
	// With no stores, nobody is vouched for by witnesses, and so what is committed cannot be lost.
	if t.waived || t.lodged != nil && len(stores) == 0 {
		return t.committed
	}
	for _, name := range stores {
		highest = max(highest, t.marked[name])
	}
	return highest
}

func (t *Term) unsecured() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waitingSince.IsZero() || time.Since(t.waitingSince) < unsecuredAfter {
		return ""
	}
	return "decisions are held back until a store, or one controller more than a majority, has a record of them"
}

// waive reports whether there was anything to waive.
func (t *Term) waive() bool {
	if t.unsecured() == "" {
		return false
	}
	t.note(func() { t.waived = true })
	return true
}

// keepWitnesses keeps the mark up to date in every store, whether or not anybody waits for it. Each store is on its
// own, so the nearest that is not busy decides how long Secure takes.
func (t *Term) keepWitnesses() {
	for t.ctx.Err() == nil {
		changed, roster := t.r.id.RosterChanged(), t.r.id.Roster()
		if t.poll(roster.GetVersion()) != nil {
			wait.Sleep(t.ctx, retryEvery)
			continue
		}
		if t.r.id.Roster().GetVersion() != roster.GetVersion() {
			continue
		}
		t.note(func() { t.lodged = roster })
		ctx, cancel := context.WithCancel(t.ctx)
		var markers sync.WaitGroup
		stores := names(roster, api.Role_ROLE_STORE)
		for _, store := range stores {
			markers.Go(func() { t.keepMarked(ctx, store, stores) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		cancel()
		markers.Wait()
	}
}

func (t *Term) keepMarked(ctx context.Context, store string, witnesses []string) {
	var nonce []byte
	for ctx.Err() == nil {
		committed, _, changed := t.progress()
		if committed > 0 {
			mark := t.r.sign(&api.Mark{Term: t.Number, Index: committed, Witnesses: witnesses})
			reply, _ := t.r.link(store, wire.Guard).call(ctx, &api.GuardCall{Probe: true, Mark: mark, Nonce: nonce})
			says, err := examine(t.r.id, reply.GetTestimony())
			switch {
			case err != nil:
				wait.Sleep(ctx, retryEvery)
				continue
			case says.fence > t.Number:
				// Another leads, or somebody fenced the stores and then failed. Only a later term can mark them now.
				_ = t.r.raiseTerm(ctx, says.fence)
			case says.mark == nil:
				// A deposed leader's mark would pass for all that there is to know.
				if !slices.Equal(nonce, says.nonce) && wait.Sleep(ctx, roundGap) && t.Confirm(ctx) == nil {
					nonce = says.nonce
					continue
				}
			case says.mark.Term == t.Number:
				t.note(func() { t.marked[store] = says.mark.Index })
			}
		}
		for refresh, now := time.After(remarkEvery), committed; now == committed && refresh != nil; {
			select {
			case <-changed:
				now, _, changed = t.progress()
			case <-refresh:
				refresh = nil
			case <-ctx.Done():
				return
			}
		}
	}
}
