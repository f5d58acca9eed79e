package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// With run.once, a commit runs unasked only if it is an ordinary addition to the branch. One that a force push, new paths or a new beginning
// has queued may have nothing to do but repeat a run, and its bytes do not tell, since many builds have their commit's id in them.
// This file marks such a commit, which then waits for a person. See journal/no-run-in-doubt.md.

// doubtAbout is for a commit that a builder has just reported, before it becomes the head.
func (br *Branch) doubtAbout(c *api.Commit) api.RunDoubt {
	if !br.RunsOnce() || c.Ignored {
		return api.RunDoubt_RUN_DOUBT_UNSPECIFIED
	}
	ranSince := false
	for _, old := range slices.Backward(br.Commits) {
		switch {
		case !br.mayHaveRun(old):
		case !old.Dropped:
			ranSince = true
		case br.CommitByID(old.Id) != old: // It is back on the branch.
		case !ranSince || shareATitle(old, c):
			return api.RunDoubt_RUN_DOUBT_REWRITTEN
		}
	}
	if br.Head == "" && len(br.DoneRuns) > 0 {
		return api.RunDoubt_RUN_DOUBT_FIRST_COMMIT
	}
	return api.RunDoubt_RUN_DOUBT_UNSPECIFIED
}

// mayHaveRun reports whether some of a commit's work may have been done, and nobody has said that it may be done again.
func (br *Branch) mayHaveRun(c *api.Commit) bool {
	if run := br.SingleRun; run.GetCommit() == c.Id && !run.Repeats && !run.Lost {
		return run.Result != api.SingleRun_RESULT_TO_RETRY && run.Result != api.SingleRun_RESULT_SKIPPED
	}
	return !c.Ignored && (c.ShippedIn != "" || c.Waiver.GetDone())
}

func shareATitle(a, b *api.Commit) bool {
	return slices.ContainsFunc(parts(a), func(one *api.Commit) bool {
		return slices.ContainsFunc(parts(b), func(other *api.Commit) bool { return sameTitle(one, other) })
	})
}

// doubtIgnoredHead follows new paths. The head stands for all the commits that have been ignored since the last run, as a service's first
// commit does for the history before it.
func (br Editor) doubtIgnoredHead() {
	if head := br.CommitByID(br.Head); head.GetIgnored() {
		head.Ignored, head.RunDoubt, br.ShippedSeq = false, api.RunDoubt_RUN_DOUBT_NEW_PATHS, min(br.ShippedSeq, head.Seq-1)
	}
}

// doubtedForNewPaths returns the commits that doubtIgnoredHead has queued, and that still wait.
func (br *Branch) doubtedForNewPaths() (doubted []*api.Commit) {
	if !br.RunsOnce() {
		return nil
	}
	for _, c := range br.Queue() {
		if c.RunDoubt == api.RunDoubt_RUN_DOUBT_NEW_PATHS && !c.Dropped {
			doubted = append(doubted, c)
		}
	}
	return doubted
}

// ignoredInDoubt returns the seqs of the ignored commits that those stand for. Any may have a migration, so later services wait for them.
func (br *Branch) ignoredInDoubt() map[uint64]bool {
	seqs := map[uint64]bool{}
	for _, head := range br.doubtedForNewPaths() {
		for _, c := range slices.Backward(br.Commits[:br.countUpTo(head.Seq-1)]) {
			if !c.Ignored && !c.Dropped {
				break
			} else if !c.Dropped {
				seqs[c.Seq] = true
			}
		}
	}
	return seqs
}
