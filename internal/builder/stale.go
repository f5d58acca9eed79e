package builder

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A git server with replicas can answer with a tip that the branch had earlier. That looks just like a force push back to that commit,
// and to believe it would roll older code out. So an earlier tip is believed only once it has lasted. One that would bring back a commit
// whose revert is live is never believed, until there is a new commit on top of it. See journal/stale-tips.md.

const (
	// rewindAfter is how long an earlier tip must last, with no builder seeing the controllers' head meanwhile.
	rewindAfter = 30 * time.Second
	// doubtPoll is the longest pause between two polls while a tip is in doubt.
	doubtPoll = time.Second
	// maxAnswerWeight is the most that one answer adds to how long a tip has lasted. Nothing is known of a longer gap between two.
	maxAnswerWeight = 5 * time.Second
)

// A doubt is how long the repository has kept showing an earlier tip in place of the controllers' head.
type doubt struct {
	head, tip string
	lasted    time.Duration
	seen      time.Time
}

// note records one more answer with an earlier tip. Known is what the controllers said just before.
func (d *doubt) note(known *api.GetServiceResponse, tip string, now time.Time) {
	if d.head != known.Head || d.tip != tip {
		*d = doubt{head: known.Head, tip: tip, seen: now}
	}
	d.lasted, d.seen = d.lasted+min(now.Sub(d.seen), maxAnswerWeight), now
	if ago := known.BranchReadMsAgo; ago != nil { // Another builder may be reading a replica that is up to date.
		d.lasted = min(d.lasted, fleet.Millis(*ago))
	}
}

// A staleTip is the error of a poll whose answer is not believed yet.
type staleTip struct {
	head, tip    string
	undoesRevert bool
}

func (e staleTip) Error() string {
	if e.undoesRevert {
		return fmt.Sprintf("the repository shows %s in place of %s, which may bring back reverted code. A replica may be behind, so the fleet "+
			"stays as it is. If that was a force push, push a commit on top, as from `git commit --allow-empty`", fleet.Short(e.tip), fleet.Short(e.head))
	}
	return fmt.Sprintf("the repository shows %s in place of %s. A replica may be behind, so that counts as a force push only after %v",
		fleet.Short(e.tip), fleet.Short(e.head), rewindAfter)
}

// awaitRewind returns a staleTip if a tip that does not contain the controllers' head may be an earlier one, and is not to be believed yet.
func (b *builder) awaitRewind(ctx context.Context, w *watcher, m *mirror, known *api.GetServiceResponse, tip string) error {
	if !slices.Contains(known.Dropped, tip) {
		if earlier, err := m.mayBeEarlier(ctx, w.source, known.Branch, known.Head, tip); err != nil || !earlier {
			return err
		}
	}
	if undoes, err := m.mayUndoLiveRevert(ctx, w.source, known, tip); err != nil {
		return err
	} else if undoes {
		return staleTip{head: known.Head, tip: tip, undoesRevert: true}
	}
	if w.doubt.note(known, tip, time.Now()); w.doubt.lasted < cmp.Or(b.rewindAfter, rewindAfter) {
		return staleTip{head: known.Head, tip: tip}
	}
	return nil
}

// mayUndoLiveRevert reports whether the branch has been at a tip before, and that may have a commit which a stable release has reverted.
func (m *mirror) mayUndoLiveRevert(ctx context.Context, src *api.Source, known *api.GetServiceResponse, tip string) (bool, error) {
	seen := slices.Concat(known.Branch, known.Dropped)
	if !slices.Contains(seen, tip) {
		return false, nil
	}
	stable := []string{known.GetGoal().GetStable().GetCommit()}
	for _, stage := range known.Stages {
		stable = append(stable, stage.StableCommit)
	}
	for _, live := range slices.Compact(stable) {
		if !slices.Contains(seen, live) {
			continue // It was shipped by hand.
		}
		if m.obtain(ctx, src, live) != nil {
			return true, nil // A replica that is behind lacks it, so nothing shows what would be lost.
		}
		lost, err := m.log(ctx, live, "^"+tip)
		if err != nil {
			return false, err
		}
		for _, c := range lost {
			ids, err := m.reverts(ctx, c)
			if err != nil {
				return false, err
			}
			for _, reverted := range ids {
				if !m.has(ctx, reverted) {
					continue
				}
				if back, err := m.contains(ctx, tip, reverted); err != nil || back {
					return back, err
				}
			}
		}
	}
	return false, nil
}

// mayBeEarlier reports whether a branch may have been at a tip before it came, through some known commits, to a head.
func (m *mirror) mayBeEarlier(ctx context.Context, src *api.Source, known []string, head, tip string) (bool, error) {
	switch {
	case tip == head:
		return false, nil
	case slices.Contains(known, tip):
		return true, nil
	case m.obtain(ctx, src, head) != nil:
		return true, nil // A replica that is behind lacks the head too.
	}
	return m.contains(ctx, head, tip)
}
