package builder

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A git server with replicas can answer with a tip that the branch had earlier. That looks just like a force push back to that commit,
// and to believe it would roll older code out. So an earlier tip is believed only once it has lasted, and no commit sets out meanwhile. One
// that lacks a live commit is never believed: that takes a new commit on top, a rollback or another source.branch. Nor is one that has been
// dropped. See journal/stale-tips.md.

const (
	// rewindAfter is how long an earlier tip must last, with no builder seeing the controllers' head meanwhile.
	rewindAfter = 30 * time.Second
	// doubtPoll is the longest pause between two polls while a tip is in doubt.
	doubtPoll = time.Second
	// maxAnswerWeight is the most that one answer adds to how long a tip has lasted. Nothing is known of a longer gap between two.
	maxAnswerWeight = 5 * time.Second
	// namedWithin is how many of a tip's newest commits are searched for the id of the head.
	namedWithin = 100
)

// A doubt is how long the repository has kept showing earlier tips in place of the controllers' head.
type doubt struct {
	head     string
	reported bool // whether the controllers have been told
	lasted   time.Duration
	seen     time.Time
}

// note records one more answer with an earlier tip. Known is what the controllers said just before.
func (d *doubt) note(known *api.GetServiceResponse, now time.Time) {
	if d.head != known.Head {
		*d = doubt{head: known.Head, seen: now}
	}
	d.lasted, d.seen = d.lasted+min(now.Sub(d.seen), maxAnswerWeight), now
	if ago := known.BranchReadMsAgo; ago != nil { // Another builder may be reading a replica that is up to date.
		d.lasted = min(d.lasted, fleet.Millis(*ago))
	}
}

// A staleTip is the error of a poll whose answer is not believed yet.
type staleTip struct {
	head, tip string
	// No time settles the doubt about a tip that lacks a live commit, or that has been dropped before.
	dropsLive, wasDropped bool
}

func (e staleTip) Error() string {
	if e.wasDropped {
		return fmt.Sprintf("the repository shows %s in place of %s, but that commit has been dropped. A replica may be behind, so it does not ship. "+
			"If it is meant to be back, push `git commit --allow-empty -m 'Restore %[1]s after %[2]s'` on top", fleet.Short(e.tip), fleet.Short(e.head))
	} else if e.dropsLive {
		return fmt.Sprintf("the repository shows %s in place of %s, so it lacks live commits. A replica may be behind, so hosts keep them. "+
			"If that was a force push, roll back, or push `git commit --allow-empty -m 'Drop %[2]s'` on top", fleet.Short(e.tip), fleet.Short(e.head))
	}
	return fmt.Sprintf("the repository shows %s in place of %s. A replica may be behind, so that counts as a force push only after %v",
		fleet.Short(e.tip), fleet.Short(e.head), rewindAfter)
}

// awaitRewind returns a staleTip if a tip that the branch may have had earlier is not to be believed yet.
func (b *builder) awaitRewind(ctx context.Context, w *watcher, m *mirror, known *api.GetServiceResponse, tip string) error {
	dropsLive, err := m.dropsLiveCommit(ctx, known, tip)
	if err != nil {
		return err
	}
	dropsLive = dropsLive && !known.HeadOfOtherBranch
	wasDropped := slices.Contains(known.Dropped, tip) && !known.HeadOfOtherBranch
	if b.hasLasted(w, known) && !dropsLive && !wasDropped {
		return nil
	}
	if !w.doubt.reported {
		report := w.reportAfter(known.Head)
		report.Doubted = true
		if _, err := call(ctx, b.controllers.ObserveCommits, report); err != nil {
			return err
		}
		w.doubt.reported = true
	}
	return staleTip{head: known.Head, tip: tip, dropsLive: dropsLive, wasDropped: wasDropped}
}

// hasLasted takes one more answer that is in doubt, and reports whether such answers have gone on for long enough.
func (b *builder) hasLasted(w *watcher, known *api.GetServiceResponse) bool {
	w.doubt.note(known, time.Now())
	return w.doubt.lasted >= cmp.Or(b.rewindAfter, rewindAfter)
}

// isNew reports whether a tip that does not contain the controllers' head is one that the branch cannot have had before.
func (b *builder) isNew(ctx context.Context, w *watcher, m *mirror, known *api.GetServiceResponse, tip string) (bool, error) {
	if slices.Contains(known.Branch, tip) || slices.Contains(known.Dropped, tip) {
		return false, nil
	}
	if m.obtain(ctx, w.source, known.Head) == nil {
		earlier, err := m.contains(ctx, known.Head, tip)
		return !earlier, err
	}

	// The server has pruned the head, or is a replica that never had it. A commit that names the head was made after it.
	newest, err := m.log(ctx, fmt.Sprint("-", namedWithin), tip)
	return slices.ContainsFunc(newest, func(c commit) bool { return strings.Contains(c.Subject, fleet.Short(known.Head)) }), err
}

// dropsLiveCommit reports whether a tip may lack a commit of the branch that is stable in some stage, or rolling out.
func (m *mirror) dropsLiveCommit(ctx context.Context, known *api.GetServiceResponse, tip string) (bool, error) {
	seen := slices.Concat(known.Branch, known.Dropped)
	if !slices.Contains(seen, tip) && !m.has(ctx, known.Head) && len(known.Branch) > 0 {
		// From their oldest commit on, the controllers know the tips that the branch has had. So this is none of them.
		if later, err := m.includes(ctx, tip, known.Branch[0]); err != nil || later {
			return false, err
		}
	}
	live := []string{known.GetGoal().GetStable().GetCommit(), known.GetGoal().GetCandidate().GetCommit()}
	for _, stage := range known.Stages {
		live = append(live, stage.StableCommit)
	}
	newest := live[0]
	if len(known.Stages) > 0 {
		newest = known.Stages[0].StableCommit
	}
	for _, id := range live {
		replaced := !slices.Contains(known.Branch, id) && slices.Contains(known.Branch, newest)
		olderOrByHand := slices.Contains(seen, tip) && !slices.Contains(seen, id)
		if id == "" || olderOrByHand || replaced {
			continue
		}
		if kept, err := m.includes(ctx, tip, id); err != nil || !kept {
			return true, err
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
