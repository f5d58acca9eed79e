package consensus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// remarkEvery bounds how long a store that came back with an old or an empty disk stays so.
	remarkEvery = 500 * time.Millisecond
	// Status reports decisions that have waited this long to be durable.
	notDurableAfter = 3 * time.Second
)

// security is what a Term knows of where its entries are. The Term's lock guards it.
type security struct {
	first, committed, durable uint64            // first is the index of the term's barrier
	held                      map[string]uint64 // by follower
	marked                    map[string]uint64 // by store
	// lodged is a member list that a majority has. Whoever is vouched for by the witnesses will ask all of its stores.
	lodged       *api.MemberList
	waived       bool
	waitingSince time.Time
	changed      chan struct{} // closed when committed or durable rises
	announced    [2]uint64
}

// MakeDurable waits until the entry at index can survive any one old or empty disk, whichever majority is left.
func (t *Term) MakeDurable(ctx context.Context, index uint64) error {
	for {
		_, durable, changed := t.progress()
		if index <= durable {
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

// Durable returns the highest index for which MakeDurable would not wait.
func (t *Term) Durable() uint64 {
	_, durable, _ := t.progress()
	return durable
}

func (t *Term) progress() (committed, durable uint64, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.committed, t.durable, t.changed
}

func (t *Term) note(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
	t.reckon()
}

func (t *Term) noteHeld(follower string, index uint64) { t.note(func() { t.held[follower] = index }) }

// reckon works out what is durable.
func (t *Term) reckon() {
	if t.durable < t.committed {
		if t.first == 0 {
			t.first = t.committed
		}
		// As with committing, an inherited entry is safe only under one of this term's.
		if index := min(t.committed, max(t.onExtraController(), t.inStore())); index >= t.first && index > t.durable {
			t.durable, t.waitingSince = index, time.Time{}
		}
	}
	if t.durable < t.committed && t.waitingSince.IsZero() {
		t.waitingSince = time.Now()
	}
	if now := [2]uint64{t.committed, t.durable}; now != t.announced {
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

func (t *Term) notDurable() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waitingSince.IsZero() || time.Since(t.waitingSince) < notDurableAfter {
		return ""
	}
	return "decisions are held back until a store, or one controller more than a majority, has a record of them"
}

// waive reports whether there was anything to waive.
func (t *Term) waive() bool {
	if t.notDurable() == "" {
		return false
	}
	t.note(func() { t.waived = true })
	return true
}

// keepWitnesses keeps the mark up to date in every store, whether or not anybody waits for it. Each store is on its
// own, so the nearest that is not busy decides how long MakeDurable takes.
func (t *Term) keepWitnesses() {
	for t.ctx.Err() == nil {
		changed, memberList := t.r.id.MemberListChanged(), t.r.id.MemberList()
		if t.poll(memberList.GetVersion()) != nil {
			wait.Sleep(t.ctx, retryEvery)
			continue
		}
		if t.r.id.MemberList().GetVersion() != memberList.GetVersion() {
			continue
		}
		t.note(func() { t.lodged = memberList })
		ctx, cancel := context.WithCancel(t.ctx)
		var markers sync.WaitGroup
		stores := names(memberList, api.Role_ROLE_STORE)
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
