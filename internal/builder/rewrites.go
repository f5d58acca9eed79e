package builder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A git replica that is behind gives the same answers as a force push, and no amount of waiting tells them apart. So a builder follows
// only a fast-forward that brings back no dropped commit. It reports any other tip, and goes there once an operator has accepted it.
// See journal/only-fast-forwards.md.

const (
	// waitingPoll is the longest pause between two polls while a tip waits, since the train waits too.
	waitingPoll = 5 * time.Second
	// readMargin is how much longer than two polls it may take the leader to hear that a builder has seen the head.
	readMargin = 5 * time.Second
)

// A waitingTip is the error of a poll that has found a tip which may not be followed unasked.
type waitingTip struct{ head, tip string }

func (e waitingTip) Error() string {
	return fmt.Sprintf("the repository shows %s, which is no fast-forward from %s or has a dropped commit", fleet.Short(e.tip), fleet.Short(e.head))
}

// commitToFollow returns how far the controllers may be taken towards a tip: to the tip itself, or to the commit that an operator has
// accepted. Otherwise it tells them that the tip waits, and returns a waitingTip.
func (b *builder) commitToFollow(ctx context.Context, w *watcher, m *mirror, known *api.GetServiceResponse, tip string) (string, error) {
	if tip == known.Head || known.Head == "" || known.HeadOfOtherBranch { // To name another branch in the file is an order too.
		return tip, nil
	}
	if plain, err := m.isPlainFastForward(ctx, known, tip); err != nil || plain {
		return tip, err
	}
	if accepted := known.AcceptedTip; accepted != "" && accepted != known.Head {
		// A busy branch has moved on since the order. The next poll looks at what came after.
		if under, err := m.includes(ctx, tip, accepted); err != nil || under {
			return accepted, err
		}
	}

	waiting := waitingTip{known.Head, tip}
	if w.reported != waiting || len(known.WaitingTips) == 0 && !headSeenLately(known) {
		report := w.reportAfter(known.Head)
		report.Doubted, report.Tip = true, tip
		if _, err := call(ctx, b.controllers.ObserveCommits, report); err != nil {
			return "", err
		}
		w.reported = waiting
	}
	return "", waiting
}

// headSeenLately reports whether some builder still finds the controllers' head at the tip. A builder whose own mirror is behind must
// not keep stopping the train then.
func headSeenLately(known *api.GetServiceResponse) bool {
	ago := known.BranchReadMsAgo
	return ago != nil && fleet.Millis(*ago) < 2*fleet.Millis(known.Service.GetSource().GetPollMs())+readMargin
}

// isPlainFastForward reports whether a tip contains the controllers' head, and adds to it no commit that a force push has dropped.
func (m *mirror) isPlainFastForward(ctx context.Context, known *api.GetServiceResponse, tip string) (bool, error) {
	if forward, err := m.includes(ctx, tip, known.Head); err != nil || !forward || len(known.Dropped) == 0 {
		return forward, err
	}
	listed, err := m.git(ctx, "rev-list", tip, "^"+known.Head, "--")
	added := setOf(strings.Fields(listed))
	return err == nil && !slices.ContainsFunc(known.Dropped, func(id string) bool { return added[id] }), err
}

// findChange returns how the branch has changed from the controllers' head to a commit that may be followed.
func (b *builder) findChange(ctx context.Context, w *watcher, m *mirror, known *api.GetServiceResponse, tip string) (branchChange, error) {
	head := known.Head
	if tip == head {
		return branchChange{}, nil
	}
	if commits, err := m.since(ctx, head, tip); err != nil || len(commits) > 0 {
		return branchChange{commits: commits, held: known.Held}, err
	}
	known, err := call(ctx, b.controllers.GetService, &api.GetServiceRequest{Service: w.service, WithBranch: true})
	if err != nil {
		return branchChange{}, err
	} else if known.Head != head {
		return branchChange{}, errors.New("the controllers' head has moved")
	}
	_ = m.obtain(ctx, w.source, head) // The server may have pruned it. Rebased commits are then known only by their titles.
	found, err := m.rewrite(ctx, w.source, known.Branch, head, tip)
	if found.held = known.Held; err == nil {
		err = m.noteRepeats(ctx, found.commits, head, tip)
	}
	return found, err
}
