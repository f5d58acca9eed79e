package branch

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps a service behind those that it comes after: no host is given a tree that has an awaited commit. It reads only the
// service's own record, into which earlier.go copies what the others have done. See journal/order-between-services.md.

// deriveAwaited lists the commits that have a note, and those that could get one.
func (br Editor) deriveAwaited() {
	if br.awaited, br.mayAwait = nil, nil; len(br.Spec.After)+len(br.Followers) == 0 {
		return
	}
	stable := br.ContentsOf(br.hosts.Stable())
	for _, c := range br.Commits {
		if c.Awaited != nil {
			br.awaited = append(br.awaited, c)
		}
		if c.Awaited != nil || c.HoldOrder.GetInherited() || !stable.Has(c) {
			br.mayAwait = append(br.mayAwait, c)
		}
	}
}

// awaitedIn returns the note of the oldest commit that keeps some contents from the hosts, among those that count. It may be nil.
func (br *Branch) awaitedIn(contents Contents, counts func(*api.Commit) bool) *api.Awaited {
	for _, c := range br.awaited {
		if counts(c) && contents.Has(c) && !br.isAsGoodAsLeftOut(c, contents) {
			return c.Awaited
		}
	}
	return nil
}

func anyCommit(*api.Commit) bool { return true }

// isAsGoodAsLeftOut reports whether the earlier services ship without a commit whose change no build of this service has, and
// nothing in some contents says that it needs that commit.
func (br *Branch) isAsGoodAsLeftOut(c *api.Commit, contents Contents) bool {
	if !c.Ignored || c.Awaited.Reason != api.Awaited_REASON_LEFT_OUT || !fleet.HoldsCommits(br.Spec.Source) {
		return false
	}
	return !slices.ContainsFunc(br.described.Commits, func(other *api.Commit) bool {
		return br.described.DependsOn(other, c) && contents.Has(other)
	})
}

func (br *Branch) contentsOfTree(tree *api.Tree) Contents {
	return br.ContentsOf(&api.Release{Commit: tree.Commit, Without: tree.Without})
}

// Awaits returns what keeps an entry's tree from the hosts, or nil. The entry may be nil.
func (br *Branch) Awaits(e *judge.Entry) *api.Awaited {
	if len(br.awaited) == 0 || e == nil {
		return nil
	}
	return br.awaitedIn(br.contentsOfTree(e.Tree()), anyCommit)
}

// JobAwaits returns what keeps a job's builds from the canaries, or nil. A probe also waits for the commits before its own, which it
// lacks: it may need what they change in an earlier service.
func (br *Branch) JobAwaits(job judge.Job) *api.Awaited {
	if len(br.awaited) == 0 {
		return nil
	} else if job.Round != nil {
		return br.awaitedInRound(job.Round, anyCommit)
	}
	awaited := br.Awaits(job.Entry)
	if c := job.Commit; awaited == nil && job.IsProbe && c.Probe != nil {
		return br.awaitedIn(br.contentsOfTree(br.treeOn(c, c.ProbeWith, c.ProbeBaseSeq, c.Probe.Without)), anyCommit)
	}
	return awaited
}

func (br *Branch) awaitedInRound(round *api.Round, counts func(*api.Commit) bool) *api.Awaited {
	return cmp.Or(br.awaitedIn(br.contentsOfTree(round.Suspect.Tree), counts), br.awaitedIn(br.contentsOfTree(round.Control.Tree), counts))
}

// RoundIsHeld reports whether a round would run a commit that an earlier service holds, or has passed by with its revert. Such a round
// could wait for ever.
func (br *Branch) RoundIsHeld(round *api.Round) bool {
	mayNeverShip := func(c *api.Commit) bool { return c.Awaited.Reason != api.Awaited_REASON_NOT_LIVE || c.RevertedBy != "" }
	return len(br.awaited) > 0 && round.GetOnHosts() && br.awaitedInRound(round, mayNeverShip) != nil
}

// checkRunInOrder refuses a canary run whose build has an awaited commit.
func (br *Branch) checkRunInOrder(run *api.CanaryRun) error {
	c := br.CommitByID(run.Commit)
	if len(br.awaited) == 0 || c == nil {
		return nil
	}
	e := cmp.Or(br.line.Entry(c), &judge.Entry{Commit: c, Lacks: c.Without})
	return br.rejectAwaited(br.JobAwaits(judge.Job{Entry: e, Round: br.OpenRound(run), IsProbe: run.Probe}))
}

// CheckOrder refuses a release that would bring hosts an awaited commit. Other settings for the stable build bring none.
func (br *Branch) CheckOrder(release *api.Release) error {
	stable := br.hosts.Stable()
	if len(br.awaited) == 0 || release.Build == stable.GetBuild() && release.Commit == stable.GetCommit() {
		return nil
	}
	return br.rejectAwaited(br.awaitedIn(br.ContentsOf(release), anyCommit))
}

func (br *Branch) rejectAwaited(awaited *api.Awaited) error {
	if awaited == nil {
		return nil
	}
	return rejection.Conflictf("%s: see `fleetwave where %s`", fleet.ExplainAwaited(awaited, br.Name()), fleet.Short(awaited.Commit))
}

// checkMayFree refuses to free a commit that only an earlier service holds.
func (br *Branch) checkMayFree(e *judge.Entry) error {
	if e == nil || e.Awaited.GetReason() == api.Awaited_REASON_NOT_LIVE || e.Hold != nil && !e.HoldOrder.GetInherited() {
		return nil
	}
	return rejection.Conflictf("%s, and %s comes after that: run `fleetwave free %s --service %s`",
		fleet.DescribeAwaited(e.Awaited), br.Name(), fleet.Short(e.Awaited.Commit), e.Awaited.EarlierService)
}

// WithdrawnIn returns the note of a commit that a release has, and that an earlier service has rolled back. It may be nil.
func (br *Branch) WithdrawnIn(release *api.Release) *api.Awaited {
	if len(br.awaited) == 0 || release == nil {
		return nil
	}
	contents := br.ContentsOf(br.LastFromBranch(release))
	for _, c := range br.awaited {
		if c.Awaited.Withdrawn && contents.Has(c) {
			return c.Awaited
		}
	}
	return nil
}

// LastFromBranch returns a release or, if that was made by hand, the one that it replaced, whose commits it is taken to have. That may be nil.
func (br *Branch) LastFromBranch(r *api.Release) *api.Release {
	for r != nil && r.Commit == "" && br.ContentsOf(r).tip == nil && br.HotfixIn(r) == nil {
		previous := br.hosts.Rollout(r.Rollout).GetPrevious()
		if previous.GetSequence() >= r.Sequence {
			return nil
		}
		r = previous
	}
	return r
}

// LostBetween returns the commits that one release has and another lacks, oldest first.
func (br *Branch) LostBetween(from, to *api.Release) []*api.Commit {
	before, after := br.ContentsOf(br.LastFromBranch(from)), br.ContentsOf(br.LastFromBranch(to))
	return slices.DeleteFunc(slices.Clone(br.Commits), func(c *api.Commit) bool {
		return c.Ignored || !before.Has(c) || after.Has(c) || after.CannotTell(c) || br.CommitByID(c.Id) != c
	})
}

// CancelWithdrawnRounds ends the rounds on the canaries that have a commit which an earlier service has rolled back.
func (br Editor) CancelWithdrawnRounds(reason string) {
	for _, round := range slices.Clone(br.CanaryRounds) {
		if slices.ContainsFunc(round.Sides, func(side *api.CanaryRound_Side) bool { return br.WithdrawnIn(side.Release) != nil }) {
			br.cancelRound(round, reason)
		}
	}
}
