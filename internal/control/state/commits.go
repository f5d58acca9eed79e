package state

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	maxSubjectBytes  = 200
	maxFailureBytes  = 2000
	maxMergedCommits = 500

	// failuresToBlame is how often a commit's build must fail before the commit is taken not to build.
	failuresToBlame = 2
)

// Commit returns the commit with that number, or nil.
func (svc *Service) Commit(seq uint64) *api.Commit {
	if len(svc.Commits) == 0 || seq < svc.Commits[0].Seq {
		return nil
	}
	return at(svc.Commits, int(seq-svc.Commits[0].Seq))
}

// CommitByID returns the newest record of a commit, or nil. A force push can take one off the branch and put it back.
func (svc *Service) CommitByID(id string) *api.Commit {
	for _, c := range slices.Backward(svc.Commits) {
		if c.Id == id {
			return c
		}
	}
	return nil
}

// FindCommit returns the commit whose id starts with prefix, or the merge commit that brought it in.
func (svc *Service) FindCommit(prefix string) (*api.Commit, error) {
	search := search[*api.Commit]{what: "commit", prefix: prefix}
	for _, c := range svc.Commits {
		search.consider(c.Id, c)
		for _, merged := range c.Merged {
			search.consider(merged, c)
		}
	}
	return search.result()
}

// Queue returns the commits after the last that shipped, oldest first, dropped ones included.
func (svc *Service) Queue() []*api.Commit {
	if len(svc.Commits) == 0 || svc.ShippedSeq < svc.Commits[0].Seq {
		return svc.Commits
	}
	return svc.Commits[svc.ShippedSeq-svc.Commits[0].Seq+1:]
}

// neighbour returns the commit before (step -1) or after (step 1) this one on the branch, or nil. It passes over those that
// are Skipped.
func (svc *Service) neighbour(c *api.Commit, step int) *api.Commit {
	for {
		if c = svc.Commit(c.Seq + uint64(step)); !Skipped(c) {
			return c
		}
	}
}

// IsNewest reports whether no later commit on the branch needs a build.
func (svc *Service) IsNewest(c *api.Commit) bool { return svc.neighbour(c, 1) == nil }

// Shippable reports whether the train may take a commit.
func (svc *Service) Shippable(c *api.Commit) bool {
	return svc.Stageable(c) && svc.Build(c.Build).GetReady() != nil
}

// Stageable reports whether hosts may be sent a commit's build ahead of its train. It need not be ready yet.
func (svc *Service) Stageable(c *api.Commit) bool {
	return c != nil && c.Seq > svc.ShippedSeq && !Skipped(c) && len(c.Without) == 0 &&
		svc.Build(buildOf(c)) != nil && svc.Barred(buildOf(c)) == nil && !svc.awaitsRevert(c)
}

// NextBuild returns the build that is staged for the next train, or nil.
func (svc *Service) NextBuild() *api.Build { return svc.Build(buildOf(svc.Commit(svc.Next.GetSeq()))) }

func buildOf(c *api.Commit) string { return cmp.Or(c.GetBuild(), c.GetStoring()) }

// BuildLost reports whether no store holds a train's build any more, while another build that contains its commits is
// ready to replace it.
func (svc *Service) BuildLost(r *api.Rollout) bool {
	return r.ToSeq != 0 && len(svc.Build(r.Release.Build).GetStores()) == 0 &&
		slices.ContainsFunc(svc.Queue(), func(c *api.Commit) bool { return c.Seq >= r.ToSeq && svc.Shippable(c) })
}

// observeCommits appends to the queue only at the head that the builder saw, so however many builders report the same
// push, each commit is queued once and none is skipped.
func (s *State) observeCommits(svc *Service, seen *api.ObserveCommitsRequest) error {
	switch {
	case seen.After != svc.Head:
		return reject(Conflict, "the newest commit of %s is %q, not %q", svc.Name(), svc.Head, seen.After)
	case len(svc.Queue())+len(seen.Commits) > maxQueuedCommits:
		return reject(Conflict, "%s has %d commits waiting: more are taken when some have shipped",
			svc.Name(), len(svc.Queue()))
	case slices.ContainsFunc(seen.Commits, func(c *api.Commit) bool { return fleet.CheckName("", c.Id) != nil }):
		return reject(Invalid, "a commit has no proper id")
	}

	if seen.Rewritten {
		fork := svc.CommitByID(seen.Fork)
		for _, c := range svc.Commits {
			c.Dropped = c.Dropped || c.Seq > fork.GetSeq()
		}
		svc.Head, svc.Next = seen.Fork, nil
		svc.forgetDroppedReverts()
	}
	seq := at(svc.Commits, len(svc.Commits)-1).GetSeq()
	for _, c := range seen.Commits {
		seq++
		svc.Commits = append(svc.Commits, &api.Commit{
			Id: c.Id, Seq: seq, Seen: s.data.Now, Merged: c.Merged[:min(len(c.Merged), maxMergedCommits)],
			Subject: fleet.Line(c.Subject, maxSubjectBytes), Author: fleet.Line(c.Author, maxSubjectBytes),
			Ignored: c.Ignored, Reverts: c.Reverts[:min(len(c.Reverts), maxMergedCommits)],
		})
		svc.Head = c.Id
		s.noteReverts(svc, svc.Commit(seq))
	}
	svc.leaveOutReverted()
	return nil
}

func (s *State) finishCommit(svc *Service, builder string, done *api.FinishCommitRequest) error {
	c := svc.CommitByID(done.Commit)
	switch {
	case c == nil:
		return reject(NotFound, "%s has no commit %s", svc.Name(), fleet.Short(done.Commit))
	case done.Attempt < c.FirstValidAttempt:
		return nil
	case done.Conflicts:
		if len(c.Without) > 0 && c.Built == nil {
			c.Built = s.data.Now
		}
		return nil
	case (done.Build == "") == (done.Failure == ""):
		return reject(Invalid, "give either the build or the failure")
	case done.Build != "" && svc.Build(done.Build) == nil:
		return reject(NotFound, "build %s is not registered", fleet.Short(done.Build))
	case !svc.MayBuild(c) && (c.Build != "" || done.Build == ""):
		// Another builder finished first. A later result replaces the earlier one only if it is a success and that was
		// a failure.
		return nil
	}
	if done.Failure != "" {
		if done.Attempt != c.Rebuilds+1 {
			return nil
		}
		c.FailedOn = append(c.FailedOn, builder)
		if len(c.FailedOn) < failuresToBlame {
			c.FirstFailure, c.FirstFailed = fleet.Clip(done.Failure, maxFailureBytes), s.data.Now
			svc.requeue(c)
			return nil
		}
	}
	c.Build, c.BuildFailure, c.CulpritBecause = done.Build, fleet.Clip(done.Failure, maxFailureBytes), ""
	c.Builder, c.BuildTookMs, c.Built, c.Storing = builder, done.TookMs, s.data.Now, ""
	if c.Build != "" {
		c.FailedOn, c.FirstFailure, c.FirstFailed = nil, "", nil
	}

	// A commit broke the build if it fails and its parent builds. Builds finish in any order, so this result may also
	// decide that question for the next commit.
	for _, suspect := range []*api.Commit{c, svc.neighbour(c, 1)} {
		if suspect.GetBuildFailure() == "" {
			continue
		}
		if parent := svc.neighbour(suspect, -1); parent == nil || parent.Build != "" {
			svc.blame(suspect, "it broke the build", suspect.FailedOn)
		}
	}
	return nil
}

// requeue makes a commit wait for a builder again. Failures of attempts that are already under way will be ignored.
func (svc *Service) requeue(c *api.Commit) {
	c.Build, c.BuildFailure, c.CulpritBecause, c.Storing = "", "", "", ""
	c.Builder, c.BuildTookMs, c.Built = "", 0, nil
	c.Canary, c.CulpritProvedBy = nil, nil
	c.Rebuilds++
	if svc.Next.GetSeq() == c.Seq {
		svc.Next = nil
	}
}

// startAfresh requeues a commit and forgets its earlier failures.
func (svc *Service) startAfresh(c *api.Commit) {
	c.FailedOn, c.FirstFailure, c.FirstFailed = nil, "", nil
	if c.Revert.GetCommit() == "" {
		c.Revert = nil
	}
	svc.requeue(c)
}

// worthRebuilding reports whether building a commit again could let it ship: it has no build, or a health verdict
// rejected its build. A build that an operator rejected stays on record, because the train must keep avoiding that
// commit.
func (svc *Service) worthRebuilding(c *api.Commit) bool {
	return !Skipped(c) && (c.Build == "" || c.Seq > svc.ShippedSeq && svc.Barred(c.Build).GetCause() == api.Cause_CAUSE_VERDICT)
}

// sourceChanged forgets the failures of the waiting commits, which may have been the fault of the old build settings.
func (svc *Service) sourceChanged() {
	for _, c := range svc.Queue() {
		if svc.worthRebuilding(c) {
			svc.startAfresh(c)
		}
	}
}

func (s *State) rebuild(svc *Service, by string, req *api.RebuildRequest) error {
	c, err := svc.FindCommit(req.Commit)
	switch {
	case err != nil:
		return err
	case c.Dropped:
		return reject(Conflict, "a force push took commit %s off the branch: push it again", fleet.Short(c.Id))
	case Skipped(c):
		return reject(Conflict, "commit %[1]s is ignored or reverted, and is not built: see `fleetwave where %[1]s`", fleet.Short(c.Id))
	case svc.Barred(c.Build).GetCause() == api.Cause_CAUSE_OPERATOR:
		return reject(Conflict, "the build of commit %s was %s: merge a fix", fleet.Short(c.Id), svc.Barred(c.Build).Reason)
	case !svc.worthRebuilding(c):
		return reject(Conflict, "commit %[1]s has been built, and nothing is wrong with its build: see `fleetwave where %[1]s`",
			fleet.Short(c.Id))
	}
	svc.startAfresh(c)
	s.record(by, "asked for commit %s of %s to be built again", fleet.Short(c.Id), svc.Name())
	return nil
}

// MayBuild reports whether a builder may take a commit. That is so if it has not been built. It is also so for the
// newest commit that could ship, until its build is stored in two regions, because the only copy may have been lost.
func (svc *Service) MayBuild(c *api.Commit) bool {
	if Skipped(c) || len(c.Without) > 0 && c.Seq <= svc.ShippedSeq {
		return false
	}
	if c.Built == nil {
		return true
	}
	if c.Seq <= svc.ShippedSeq || len(c.Without) > 0 || svc.unshippable(c) {
		return false
	}
	for later := svc.neighbour(c, 1); later != nil; later = svc.neighbour(later, 1) {
		if !svc.unshippable(later) {
			return false
		}
	}
	return svc.Build(c.Build).GetReady() == nil
}

// unshippable reports whether a commit failed to build or had its build barred, and so can ship only as part of a later
// one.
func (svc *Service) unshippable(c *api.Commit) bool {
	return c.BuildFailure != "" || c.Build != "" && svc.bars[barKey{build: c.Build}] != nil
}

// nameCulprit blames a commit whose build failed its verdict, once the commit just before it has shipped, unless the
// settings may be at fault.
func (svc *Service) nameCulprit() {
	for _, c := range svc.Queue() {
		if Skipped(c) {
			continue
		}
		if bar := svc.Barred(c.Build); svc.blamesOwnCommit(bar) && !svc.FailedUnderUntriedSettings(c.Build) {
			svc.blame(c, bar.Reason, bar.ProvedBy)
		}
		return
	}
}

func (s *State) stageNext(svc *Service, pick *api.Pick) error {
	if err := svc.checkPick(pick, svc.Stageable); err != nil {
		return err
	}
	svc.Next = &api.Pick{Seq: pick.Seq, Because: pick.Because, At: s.data.Now}
	return nil
}

func (s *State) depart(svc *Service, pick *api.Pick) (*api.Rollout, error) {
	if err := svc.checkPick(pick, svc.Shippable); err != nil {
		return nil, err
	}
	if r := svc.Running(); r != nil {
		return nil, reject(Conflict, "rollout %s is running, and a train overtakes nothing", r.Id)
	}
	c := svc.Commit(pick.Seq)
	r, err := s.newRollout(svc, "train", svc.Build(c.Build), c)
	if err != nil {
		return nil, err
	}
	r.ChosenBecause = pick.Because
	svc.accept(r)
	return r, nil
}

func (svc *Service) checkPick(pick *api.Pick, fit func(*api.Commit) bool) error {
	if svc.FrozenBecause != "" {
		return reject(Conflict, "%s is frozen (%s)", svc.Name(), svc.FrozenBecause)
	}
	if !fit(svc.Commit(pick.Seq)) {
		return reject(Conflict, "commit number %d of %s is shipped, dropped, barred or not ready", pick.Seq, svc.Name())
	}
	return nil
}

// markShipped records that a success carried every commit up to its own.
func (svc *Service) markShipped(r *api.Rollout) {
	for _, c := range svc.Queue() {
		if c.Seq <= r.ToSeq && (!c.Dropped || c.Seq == r.ToSeq) && !c.Ignored && !svc.undoneBy(c, r.ToSeq) {
			c.ShippedIn, c.Shipped = r.Id, r.Ending.Ended
		}
	}
	svc.ShippedSeq = max(svc.ShippedSeq, r.ToSeq)
}

// markWithdrawn puts back in the queue the commits that went out with a release which has been taken back.
func (svc *Service) markWithdrawn(takenBack func(*api.Release) bool) {
	brought := map[string]bool{}
	for _, r := range svc.Rollouts {
		brought[r.Id] = takenBack(r.Release)
	}
	for c := svc.Commit(svc.ShippedSeq); c != nil && (c.ShippedIn == "" || brought[c.ShippedIn]); c = svc.Commit(c.Seq - 1) {
		c.ShippedIn, c.Shipped, svc.ShippedSeq = "", nil, c.Seq-1
	}
}

// undoneBy reports whether a commit was reverted because of a culprit, by the commit with the given number or an earlier one.
func (svc *Service) undoneBy(c *api.Commit, seq uint64) bool {
	return c.RevertedWith != "" && svc.CommitByID(c.RevertedBy).GetSeq() <= seq
}

// passIgnored takes ignored commits off the front of the queue, since no rollout has to carry them.
func (svc *Service) passIgnored() {
	for at(svc.Queue(), 0).GetIgnored() {
		svc.ShippedSeq = svc.Queue()[0].Seq
	}
}
