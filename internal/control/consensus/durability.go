package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/guardcall"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
	"github.com/fleetwave/fleetwave/internal/transport/witness"
)

const (
	// remarkEvery is how often a mark is repeated. It bounds how long a store with an old or empty disk stays out of
	// date.
	remarkEvery = 500 * time.Millisecond
	// Status reports decisions that have waited this long to be durable.
	notDurableAfter = 3 * time.Second
)

// durability tracks which of a term's entries are durable. Term.mu guards it.
type durability struct {
	first              uint64            // the index of the term's first entry, its barrier
	committed, durable uint64            // the highest such indexes; durable <= committed
	proven             uint64            // the highest index that this leader, or an earlier one, has seen become truly durable
	held               map[string]uint64 // by follower: the highest index that it is known to hold
	marked             map[string]uint64 // by store: the highest index that it has marked in this term
	refused            map[string]string // by store: why it has not taken the last mark, if it has said
	// majorityList is a member list that a majority is known to have saved. Only marks in its stores count, because those are
	// the stores that a booting controller is sure to ask.
	majorityList *api.MemberList
	// waivedAt is the committed index at which an operator declared committed entries durable, or zero. That covers one outage,
	// which is over once that entry is truly durable.
	waivedAt     uint64
	waitingSince time.Time     // since when durable has been below committed without rising, or zero
	changed      chan struct{} // closed when committed or durable rises
	announced    [2]uint64     // committed and durable when changed was last replaced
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

func (t *Term) update(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
	t.updateDurable()
}

func (t *Term) noteHeld(follower string, index uint64) { t.update(func() { t.held[follower] = index }) }

// updateDurable recomputes the durable index, and wakes those who wait for it.
func (t *Term) updateDurable() {
	if t.waivedAt > 0 && t.trulyDurable() >= t.waivedAt {
		t.waivedAt = 0
		t.r.log.Info("decisions are durable again, so the overrule has ended", "term", t.Number)
	}
	if t.durable < t.committed {
		if t.first == 0 {
			t.first = t.committed
		}
		index := t.trulyDurable()
		if index >= t.first {
			t.proven = max(t.proven, index)
		}
		if t.waivedAt > 0 {
			index = t.committed
		}
		// As in Raft's commit rule, an entry from an earlier term is safe only once an entry of this term after it is.
		if index >= t.first && index > t.durable {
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

// trulyDurable is the highest index that is durable without an operator's word.
func (t *Term) trulyDurable() uint64 {
	return min(t.committed, max(t.onEveryController(), t.inStore()))
}

// onEveryController returns the highest index that all voters hold. Every majority then has it on at least two disks. One voter more than
// a majority would do for that, but a voter that is cut off may have been restored, and only the stores would know.
func (t *Term) onEveryController() uint64 {
	voters, _ := t.r.members()
	if len(voters) < 2 {
		return 0
	}
	held := t.committed
	for _, name := range voters {
		if name != t.r.name {
			held = min(held, t.held[name])
		}
	}
	return held
}

// inStore returns the highest index that a witness has marked, or the committed index if no mark is needed.
func (t *Term) inStore() (highest uint64) {
	stores := names(t.majorityList, api.Role_ROLE_STORE)
	// In a fleet with no stores, witnesses never vouch, so committed entries cannot be lost.
	if t.majorityList != nil && len(stores) == 0 {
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
	if t.majorityList.GetVersion() < t.r.id.MemberList().GetVersion() {
		return "decisions are held back until the leader and a majority of controllers have saved the member list: " +
			"check that each can write to its identity folder"
	}
	return "decisions are held back until a store, or every controller, has a record of them"
}

func (t *Term) refusedMarks() map[string]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.refused)
}

func (t *Term) noteRefusal(store string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if refusal, ok := errors.AsType[guardcall.Refusal](err); ok {
		t.refused[store] = fmt.Sprintf("%.*s", fleet.MaxTroubleBytes, string(refusal))
	} else {
		delete(t.refused, store)
	}
}

// waive treats committed entries as durable until the outage ends. It does nothing, and returns false, unless some have been held
// back.
func (t *Term) waive() bool {
	if t.notDurable() == "" {
		return false
	}
	t.update(func() { t.waivedAt = t.committed })
	return true
}

// pollSaved waits until a majority that includes this controller has a member list on its disks, or a later one.
func (t *Term) pollSaved(memberList *api.MemberList) error {
	if err := t.poll(memberList.GetVersion()); err != nil {
		return err
	}
	if t.r.id.SavedMemberListVersion() < memberList.GetVersion() {
		return errors.New("this controller has not saved the member list")
	}
	return nil
}

// keepWitnesses keeps the mark up to date in every store. The stores are marked independently, so the fastest one
// decides how long MakeDurable takes.
func (t *Term) keepWitnesses() {
	for t.ctx.Err() == nil {
		changed, memberList := t.r.id.MemberListChanged(), t.r.id.MemberList()
		if t.pollSaved(memberList) != nil {
			wait.Sleep(t.ctx, retryEvery)
			continue
		}
		if t.r.id.MemberList().GetVersion() != memberList.GetVersion() {
			continue
		}
		t.update(func() { t.majorityList = memberList })
		ctx, cancel := context.WithCancel(t.ctx)
		var markers sync.WaitGroup
		for _, server := range memberList.GetServers() {
			if server.Role == api.Role_ROLE_STORE {
				markers.Go(func() { t.keepMarked(ctx, server, memberList) })
			}
		}
		wait.For(ctx, changed)
		cancel()
		markers.Wait()
	}
}

// compareMark reports whether a store's mark may be replaced. Within an era no committed entry is lost, unless several disks go back in
// time together. If the mark proves that they have, the term ends, and the next begins as after a restore.
func (t *Term) compareMark(ctx context.Context, store string) bool {
	reply, err := t.r.link(store, wire.Guard).Call(ctx, &api.GuardCall{Probe: true})
	t.noteRefusal(store, err)
	said, err := witness.Verify(t.r.id, reply.GetTestimony())
	if err != nil {
		return false
	}
	mark := markOf(said.Mark)
	if said.Mark == nil || era(mark.term) != era(t.Number) || mark.term > t.Number {
		return true
	}
	log := localLog{snapshot: t.r.disk.snapshot(), last: t.r.disk.last().index, termAt: t.r.disk.termAt}
	if mark.index <= log.last && !log.differs(mark) {
		return true
	}
	if t.Confirm(ctx) == nil {
		t.r.log.Error("a store has marked an entry that the log lacks, so the controllers' disks are old, and decisions may be lost",
			"store", store, "mark", mark.String())
		_ = t.Outrank(ctx, said.Fence) // It fails only if the term is over.
	}
	return false
}

func (t *Term) keepMarked(ctx context.Context, node *api.Node, memberList *api.MemberList) {
	store, witnesses := node.Name, names(memberList, api.Role_ROLE_STORE)
	defer t.noteRefusal(store, nil)
	var nonce []byte
	var lastHeard *api.WitnessTime
	ours, compared := t.r.foreign == nil, false
	for ctx.Err() == nil {
		committed, _, changed := t.progress()
		if committed > 0 && !ours { // Only now has the FSM applied the entries of earlier terms.
			ours = !t.r.foreign(node)
		}
		if committed > 0 && ours && !compared {
			if compared = t.compareMark(ctx, store); !compared {
				wait.Sleep(ctx, retryEvery)
			}
			continue
		}
		if committed > 0 && ours {
			mark := t.r.sign(&api.Mark{Term: t.Number, Index: committed, Witnesses: witnesses, StoreRetirements: memberList.StoreRetirements})
			note := &api.ClockNote{After: lastHeard}
			note.Bounds, _ = t.r.bounds.read()
			reply, err := t.r.link(store, wire.Guard).Call(ctx, &api.GuardCall{Probe: true, Mark: mark, Nonce: nonce, ClockNote: note})
			lastHeard = reply.GetTestimony().GetNow()
			t.noteRefusal(store, err)
			state, err := witness.Verify(t.r.id, reply.GetTestimony())
			switch {
			case err != nil:
				wait.Sleep(ctx, retryEvery)
				continue
			case state.Mark.GetTerm() > t.Number && t.Confirm(ctx) == nil:
				// A later term has committed entries, and yet a majority still follows this one. So the log was restored without
				// the store's word. To go on in the lost log's era would use its epochs again.
				_ = t.Outrank(ctx, state.Fence)
			case state.Fence > t.Number:
				// Either another controller leads, or one fenced the stores and then failed. Only a later term can mark
				// them now, so step down.
				_ = t.r.raiseTerm(ctx, state.Fence)
			case state.Mark == nil:
				// The store has no mark, and would take a deposed leader's for the latest. So confirm the leadership
				// after receiving the store's nonce, and only then send the nonce back.
				if !slices.Equal(nonce, state.Nonce) && wait.Sleep(ctx, roundGap) && t.Confirm(ctx) == nil {
					nonce = state.Nonce
					continue
				}
			case state.Mark.Term == t.Number:
				t.update(func() { t.marked[store] = state.Mark.Index })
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
