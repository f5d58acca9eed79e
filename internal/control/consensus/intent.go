package consensus

import (
	"context"
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// An intent is a leader's notice that it may propose an entry which must not be lost once it is committed, and must not come
// back once another has been committed in its place. The witnesses can promise neither, so they do not vouch while the newest
// log that answers has an open intent. Every entry says whether one is open, so the end of a log tells without the FSM.

// intent is a term's record of whether an intent is open.
type intent struct {
	// settling is held while the log is brought into line with wanted and inherited. It guards both.
	settling wait.Mutex
	// wanted means that this leader needs an intent. inherited means that an earlier leader's is open, and that no entry of
	// this term is durable yet. Until one is, that leader's log could still win an election.
	wanted, inherited bool
	// flagsEntries means that new entries say that one is open. Term.mu guards it.
	flagsEntries bool
}

// OpenIntent returns nil once an intent of this term is durable. After an error one may be open all the same.
func (t *Term) OpenIntent(ctx context.Context) error {
	// A leader that has been cut off would leave an intent in its own log alone, and later be kept waiting by it for nothing.
	if err := t.Confirm(ctx); err != nil {
		return err
	}
	index, err := t.settleIntent(ctx, func() { t.wanted = true })
	if err != nil {
		return err
	}
	return t.MakeDurable(ctx, index)
}

// CloseIntent ends this term's intent. Every entry that needed it must be durable.
func (t *Term) CloseIntent(ctx context.Context) error {
	_, err := t.settleIntent(ctx, func() { t.wanted = false })
	return err
}

func (t *Term) closeInheritedIntent() {
	if t.MakeDurable(t.ctx, t.Start) == nil {
		_, _ = t.settleIntent(t.ctx, func() { t.inherited = false }) // It fails only if the term is over.
	}
}

// settleIntent makes a change, and commits an entry that says whether an intent is now open. It first waits for the
// proposals that were flagged the other way.
func (t *Term) settleIntent(ctx context.Context, change func()) (index uint64, err error) {
	if err := t.settling.Lock(ctx); err != nil {
		return 0, err
	}
	defer t.settling.Unlock()
	change()
	t.mu.Lock()
	t.flagsEntries = t.wanted || t.inherited
	last := t.lastSerial
	for slices.ContainsFunc(slices.Collect(maps.Keys(t.proposals)), func(serial uint64) bool { return serial <= last }) {
		changed := t.changed
		t.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, t.stopped(ctx)
		case <-t.ctx.Done():
			return 0, ErrDeposed
		}
		t.mu.Lock()
	}
	t.mu.Unlock()
	barrier, err := t.propose(ctx, nil, true)
	return barrier.index, err
}

// openIntent reports whether the log ends with an open intent.
func (d *disk) openIntent() bool { return d.lastRemarks().Intent }
