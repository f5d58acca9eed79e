package branch

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

const (
	maxSubjectBytes  = 200
	maxFailureBytes  = 2000
	maxMergedCommits = 500
	maxNamedCommits  = 50
)

// Commit returns the commit with that number, or nil.
func (br *Branch) Commit(seq uint64) *api.Commit {
	newest := lists.At(br.Commits, len(br.Commits)-1).GetSeq()
	if seq == 0 || seq > newest {
		return nil
	}
	c := lists.At(br.Commits, len(br.Commits)-1-int(newest-seq)) // The latest commits have no gaps.
	if c.GetSeq() != seq {
		c = lists.At(br.Commits, br.countUpTo(seq)-1)
	}
	if c.GetSeq() != seq {
		return nil
	}
	return c
}

// CommitByID returns the newest record of a commit, or nil. A force push can take one off the branch and put it back.
func (br *Branch) CommitByID(id string) *api.Commit {
	if c := br.Commit(br.seqOf[id]); c.GetId() == id {
		return c
	}
	return nil
}

func (br Editor) indexCommits() {
	br.seqOf = make(map[string]uint64, len(br.Commits))
	for _, c := range br.Commits {
		br.seqOf[c.Id] = c.Seq
	}
}

// FindCommit returns the commit whose id starts with prefix, or the merge commit that brought it in.
func (br *Branch) FindCommit(prefix string) (*api.Commit, error) {
	search := rejection.NewSearch[*api.Commit]("commit", prefix)
	for _, c := range br.Commits {
		search.Consider(c.Id, c)
		for _, merged := range c.Merged {
			search.Consider(merged, c)
		}
	}
	return search.Result()
}

// Queue returns the commits after the last that shipped, oldest first, dropped ones included.
func (br *Branch) Queue() []*api.Commit { return br.Commits[br.countUpTo(br.ShippedSeq):] }

// Shippable reports whether the train may take a commit, as far as the replicated state can tell.
func (br *Branch) Shippable(c *api.Commit) bool {
	return br.MayPrefetch(c) && !br.line.Entry(c).Provisional && br.Build(c.Build).GetReady() != nil
}

// MayPrefetch reports whether hosts may be sent a commit's build ahead of its train. It need not be ready yet.
func (br *Branch) MayPrefetch(c *api.Commit) bool {
	e := br.line.Entry(c)
	if e == nil || !e.MayShip() || br.BelowFloor(c) || br.losesHotfix(c) || br.Build(buildOf(c)) == nil || br.Barred(buildOf(c)) != nil || br.Awaits(e) != nil || br.awaitsItsTurn(e) {
		return false
	}
	// A commit on top of a culprit that is about to be reverted would only expose more hosts to the fault.
	return !Unpushed(e) && (e.Fault == nil || !br.RevertPending(e.Fault.Commit))
}

// BelowFloor reports whether a commit's tree may have a fault that was rolled back, and lack the fix.
func (br *Branch) BelowFloor(c *api.Commit) bool { return c.Seq < br.Floor() }

// Unpushed reports whether the source of an entry's build is not in the repository. Such a build never ships.
func Unpushed(e *judge.Entry) bool { return len(e.Lacks) > 0 && e.Settled.GetBuiltFrom() == "" }

// Untriable returns the commits, oldest first, that may be why an entry has failed in a wave, and that no rollout may try.
func (br *Branch) Untriable(failed *judge.Entry) (ids []string) {
	for p := failed.Parent; failed.Status == judge.Barred && p != nil && p.Waits && p.Status == judge.Untried && Unpushed(p); p = p.Parent {
		ids = append(ids, p.Id)
	}
	slices.Reverse(ids)
	return ids
}

// NextBuild returns the build that hosts are fetching for the next train, or nil.
func (br *Branch) NextBuild() *api.Build { return br.Build(buildOf(br.Commit(br.Next.GetSeq()))) }

func buildOf(c *api.Commit) string { return cmp.Or(c.GetBuild(), c.GetStoring()) }

// BuildLost reports whether no store holds a train's build any more, while another build that contains its commits is
// ready to replace it.
func (br *Branch) BuildLost(r *api.Rollout) bool {
	return r.ToSeq != 0 && len(br.Build(r.Release.Build).GetStores()) == 0 &&
		slices.ContainsFunc(br.Queue(), func(c *api.Commit) bool { return c.Seq >= r.ToSeq && br.Shippable(c) })
}

// observeCommits appends to the queue only at the head that the builder saw, so however many builders report the same
// push, each commit is queued once and none is skipped.
func (br Editor) observeCommits(seen *api.ObserveCommitsRequest) error {
	switch {
	case seen.After != br.Head:
		return rejection.Conflictf("the newest commit of %s is %q, not %q", br.Name(), br.Head, seen.After)
	case seen.ReadingDigest != "" && seen.ReadingDigest != fleet.ReadingDigest(br.Spec.Source):
		return rejection.Conflictf("the source of %s has changed since its branch was read", br.Name())
	case seen.Doubted:
		return br.noteWaitingTip(seen.Tip)
	case len(br.Queue())+len(seen.Commits) > MaxQueuedCommits && !seen.Rewritten && br.mayShipAsItIs():
		return rejection.Conflictf("%s has %d commits waiting: more are taken when some have shipped",
			br.Name(), len(br.Queue()))
	case slices.ContainsFunc(seen.Commits, func(c *api.Commit) bool { return improperID(c.Id) }):
		return rejection.Invalidf("a commit has no proper id")
	}

	var needed []*api.Commit
	if seen.Rewritten {
		doubted := br.doubtedForNewPaths()
		needed = br.dropAfter(seen.Fork, br.HeadOfOtherBranch)
		if slices.ContainsFunc(doubted, (*api.Commit).GetDropped) {
			br.doubtIgnoredHead() // The fork takes over, for the ignored commits that are left.
		}
	}
	accepted := br.AcceptedTip
	br.endWaitForTip()
	if br.HeadOfOtherBranch = false; seen.Partial {
		br.AcceptedTip = accepted // The commits that follow may be dropped ones, which need the order too.
	}
	if len(br.seqOf) > 2*len(br.Commits) {
		br.indexCommits()
	}
	seq, published := lists.At(br.Commits, len(br.Commits)-1).GetSeq(), br.publishedForDropped()
	for _, c := range seen.Commits {
		seq++
		br.Commits = append(br.Commits, &api.Commit{
			Id: c.Id, Seq: seq, Seen: br.registry.Now(), Merged: slices.Clip(c.Merged[:min(len(c.Merged), fleet.MaxMerged)]),
			Subject: fleet.Line(c.Subject, maxSubjectBytes), Author: fleet.Line(c.Author, maxSubjectBytes),
			Ignored: c.Ignored, Reverts: c.Reverts[:min(len(c.Reverts), maxMergedCommits)], InOrder: c.InOrder,
			DependsOn: br.withRebased(needsOf(c)), Repeats: c.Repeats, AbsentPath: fleet.Line(c.AbsentPath, maxSubjectBytes),
		})
		br.Commit(seq).UnknownNeeds = br.stillUnknown(c.UnknownNeeds)
		for _, merged := range c.MergedCommits[:min(len(c.MergedCommits), maxNamedCommits)] {
			br.Commit(seq).MergedCommits = append(br.Commit(seq).MergedCommits, &api.Commit{
				Id: fleet.Line(merged.Id, maxSubjectBytes), Subject: fleet.Line(merged.Subject, maxSubjectBytes),
				Author: fleet.Line(merged.Author, maxSubjectBytes),
			})
		}
		br.Commit(seq).Results = slices.Clone(published[c.Id])
		if order := br.inheritedHold(c); order != nil {
			// A commit with none before it stands for its whole history, so the held change cannot be taken out.
			br.Commit(seq).HoldOrder, br.Commit(seq).MayHaveLiveChange = order, br.Head == ""
		}
		br.Commit(seq).RunDoubt = br.doubtAbout(br.Commit(seq))
		br.Head, br.seqOf[c.Id] = c.Id, seq
		br.stopFloorAt(br.Commit(seq))
		br.completeCutMerge(br.Commit(seq))
		br.recogniseProposals(br.Commit(seq))
		br.noteReverts(br.Commit(seq))
	}
	if len(needed) > 0 {
		br.raiseFloorOverRewrite(needed, br.Commits[len(br.Commits)-len(seen.Commits):], seen.Partial)
	}
	return nil
}

// completeCutMerge takes the unknown commits that a new one needs or reverts for parts of the last merge whose list was cut, if any was.
func (br *Branch) completeCutMerge(c *api.Commit) {
	named := slices.Concat(c.DependsOn, c.Reverts)
	if len(named) == 0 {
		return
	}
	for _, merge := range slices.Backward(br.rememberedUpTo(c.Seq - 1)) {
		if merge.Dropped || len(merge.Merged) < fleet.MaxMerged {
			continue
		}
		for _, id := range named {
			if known, _ := br.FindCommit(id); known == nil && !improperID(id) {
				merge.Merged = append(merge.Merged, id)
			}
		}
		return
	}
}

// AbsentPath returns a file or folder of source.paths that the branch lacks, if its newest commit has been ignored.
func (br *Branch) AbsentPath() string {
	head := br.CommitByID(br.Head)
	if !head.GetIgnored() {
		return ""
	}
	return head.AbsentPath
}

// needsOf returns what a reported commit's trailers name, apart from the commits that it has merged itself.
func needsOf(c *api.Commit) []string {
	needs := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(c.DependsOn))), func(prefix string) bool {
		return improperID(prefix) || slices.ContainsFunc(c.Merged, func(id string) bool { return strings.HasPrefix(id, prefix) })
	})
	if len(needs) > maxMergedCommits {
		return []string{judge.AnyCommit}
	}
	return needs
}

// stillUnknown returns those of the needs that a builder could not find which are no dropped commits either.
func (br *Branch) stillUnknown(needs []string) (unknown []string) {
	for _, need := range needs[:min(len(needs), fleet.MaxUnknownNeeds)] {
		if known, _ := br.FindCommit(need); known == nil {
			unknown = append(unknown, fleet.Line(need, maxSubjectBytes))
		}
	}
	return unknown
}

// ExplainUnknownNeeds says which of a commit's Depends-On trailers hold nothing back, or is empty.
func ExplainUnknownNeeds(c *api.Commit) string {
	if len(c.UnknownNeeds) == 0 {
		return ""
	}
	return fmt.Sprintf("its Depends-On names %q, which is no earlier commit or merged request of this branch, so it does not wait for that",
		strings.Join(c.UnknownNeeds, ", "))
}

func improperID(id string) bool { return fleet.CheckName("", id) != nil }

// mayShipAsItIs reports whether the queue may empty without any further commit. If not, refusing one would keep out the fix for good.
func (br *Branch) mayShipAsItIs() bool {
	if br.UnreadSinceMs != 0 {
		return false // After a thaw nothing ships until the whole branch has been read.
	}
	head := br.line.Head()
	return head != nil && head.MayShip() && head.Fault == nil && !(br.BuildsElsewhere() && head.Status == judge.Unbuilt)
}

// finishCommit records one attempt at a job.
func (br Editor) finishCommit(builder string, done *api.FinishCommitRequest) error {
	c := br.CommitByID(done.Commit)
	_, ofRound := judge.CommitOf(done.Job)
	switch {
	case c == nil:
		return rejection.NotFoundf("%s has no commit %s", br.Name(), fleet.Short(done.Commit))
	case (done.Build == "") == (done.Failure == "") && !done.Conflicts:
		return rejection.Invalidf("give either the build or the failure")
	case done.Build != "" && br.Build(done.Build) == nil:
		return rejection.NotFoundf("build %s is not registered", fleet.Short(done.Build))
	case done.ControlBuild != "" && br.Build(done.ControlBuild) == nil:
		return rejection.NotFoundf("build %s is not registered", fleet.Short(done.ControlBuild))
	case done.CommandsDigest != "" && done.CommandsDigest != fleet.CommandsDigest(br.Spec.Source),
		done.ImageDigest != "" && done.ImageDigest != fleet.ImageDigest(br.Spec):
		return nil // The job is still wanted, under the new commands.
	case strings.HasSuffix(done.Job, fleet.ProbeSuffix):
		if _, wanted := br.WantedJob(done.Job); wanted {
			br.finishProbe(c, builder, done, br.registry.Now())
		}
		return nil
	case ofRound:
		if job, wanted := br.WantedJob(done.Job); wanted && job.IsRepeat {
			br.finishRepeat(job, builder, done)
		} else if wanted {
			br.finishRoundBuilds(job, builder, done)
		}
		return nil
	case done.Build == "" && done.Attempt != c.Rebuilds+1:
		return nil // The report is late, or has been repeated.
	case br.attemptsAt(c, done.Without, 0).Settled != nil && (done.Conflicts || !br.MayBuild(c) || !slices.Equal(done.Without, c.Without)):
		return nil // Another builder finished first.
	}
	c.Results = withResult(c.Results, br.resultsToKeep(), &api.BuildResult{
		Without: done.Without, Builder: builder, Ended: br.registry.Now(), TookMs: done.TookMs, Build: done.Build,
		Failure: fleet.Clip(done.Failure, maxFailureBytes), BuiltFrom: fleet.Line(done.BuiltFrom, maxSubjectBytes), Conflicts: done.Conflicts,
		Overdue: done.Overdue, Unclear: done.Unclear,
		ConflictsWith: slices.DeleteFunc(slices.Clone(done.Without), func(id string) bool { return !slices.Contains(done.ConflictsWith, id) }),
	})
	if done.Build == "" {
		br.requeue(c)
		return nil
	}
	if slices.Equal(done.Without, c.Without) {
		c.Storing = ""
	}
	br.noteBuildsWork(done)
	return nil
}

// resultsToKeep allows for the commits that are left out. If they return together, each may take a failure or two of the commit that
// carries them to become a suspect. To forget the first of those would begin that search again, for ever.
func (br *Branch) resultsToKeep() int {
	n := keptBuildResults
	for _, e := range br.line {
		if e.Out {
			n += 2
		}
	}
	return n
}

// withResult adds a commit's latest result. If there are too many, it drops the oldest that is a failure or has been replaced.
func withResult(results []*api.BuildResult, kept int, latest *api.BuildResult) []*api.BuildResult {
	if results = append(results, latest); len(results) <= kept {
		return results
	}
	for i, r := range results[:len(results)-1] {
		replaces := func(later *api.BuildResult) bool {
			return later.Failure == "" && slices.Equal(later.Without, r.Without)
		}
		if r.Failure != "" || slices.ContainsFunc(results[i+1:], replaces) {
			return slices.Delete(results, i, i+1)
		}
	}
	return results[1:]
}

// requeue makes the attempts at a commit that are under way obsolete.
func (br Editor) requeue(c *api.Commit) {
	c.Storing = ""
	c.Rebuilds, c.SparedRebuilds = c.Rebuilds+1, 0
	if br.Next.GetSeq() == c.Seq {
		br.Next = nil
	}
}

const keptFormerBuilds = 4

// startAfresh forgets every attempt to build a commit, its trial, and what the canaries showed about its build unless that is barred.
func (br Editor) startAfresh(c *api.Commit) {
	if br.heldBack(c.Build) && br.Barred(c.Build) == nil {
		br.forgetCanaryRuns(c.Build)
	}
	for _, result := range c.Results {
		if result.Build != "" && len(result.Without) == 0 && !slices.Contains(c.FormerBuilds, result.Build) {
			c.FormerBuilds = lists.Newest(append(c.FormerBuilds, result.Build), keptFormerBuilds)
		}
	}
	c.BuiltOtherwise = false
	c.Results, c.Revert, c.Trial, c.PossibleFixes, c.Probe, c.ProbeWith = nil, nil, nil, nil, nil, nil
	br.requeue(c)
}

// worthRebuilding reports whether building a commit again could let it ship: it has no build, or its build has failed on hosts.
// A build that an operator rejected stays on record, because the train must keep avoiding that commit.
func (br *Branch) worthRebuilding(c *api.Commit) bool {
	e, failed := br.line.Entry(c), br.Barred(c.Build).GetCause() == api.Cause_CAUSE_VERDICT || br.heldBack(c.Build)
	return e != nil && (c.Build == "" || e.Waits && (failed || e.OnTrial || Unpushed(e)))
}

// rebuildOutdated sends the waiting commits that former commands have built back to the builders, once no rollout carries them.
func (br Editor) rebuildOutdated() {
	for _, c := range br.window() { // A dry run shares the others with the real state.
		waits := c.ShippedIn == "" || c.ShipsAgain
		if c.BuiltOtherwise && waits && !c.Ignored && c.Seq > br.hosts.Running().GetToSeq() && br.Barred(c.Build) == nil {
			br.startAfresh(c)
		}
	}
}

// forgetSpareBuilds takes away what former commands have built of a commit, where rebuildOutdated would not. A commit that has shipped may
// yet carry one that was held, in a tree that was built long ago.
func (br Editor) forgetSpareBuilds(e *judge.Entry) {
	carriesReturning := e.Waits && e.ShippedIn != ""
	e.Results = slices.DeleteFunc(slices.Clone(e.Results), func(result *api.BuildResult) bool {
		setOut := slices.ContainsFunc(br.Rollouts, func(r *api.Rollout) bool { return r.Release.Build == result.Build })
		return !setOut && (carriesReturning || !slices.Equal(result.Without, e.Lacks))
	})
	if carriesReturning {
		br.requeue(e.Commit)
	}
}

// shipAgainIfOutputChanges has the commits that hosts have or are getting built again, if a file names another output or another variant of
// an image. With other commands alone, hosts are taken to have what was meant.
func (br Editor) shipAgainIfOutputChanges(spec *api.Service) {
	old, next := br.Spec.Source, spec.Source
	newVariant := old.GetPlatform() != next.GetPlatform() && fleet.ImageDigest(br.Spec) != fleet.ImageDigest(spec)
	if old.GetBuildCommand() == "" || next.GetBuildCommand() == "" || !fleet.SameBranch(old, next) || br.RunsOnce() || old.Output == next.Output && !newVariant {
		return
	}
	for _, release := range []*api.Release{br.hosts.Stable(), br.hosts.Running().GetRelease()} {
		// If an operator has gone back from a later commit, the train must not undo that.
		e := br.line.Entry(br.CommitByID(release.GetCommit()))
		if e != nil && !slices.ContainsFunc(br.line, func(later *judge.Entry) bool { return later.Seq > e.Seq && later.ShippedIn != "" }) {
			e.Commit.ShipsAgain, e.Commit.BuiltOtherwise = true, true
		}
	}
}

// SourceChanged forgets the failures of the waiting commits, which may have been the fault of the old build settings. With other
// paths, the commits that have been ignored since the last build may matter after all.
func (br Editor) SourceChanged(spec *api.Service) {
	next := spec.Source
	if next == nil {
		br.UnreadSinceMs = 0 // There is no branch to read.
	}
	if old := br.Spec.Source; old != nil && !fleet.SameBranch(old, next) {
		br.endWaitForTip()
		br.HeadOfOtherBranch = br.HeadOfOtherBranch || old.Branch != next.GetBranch()
		if hadFloor := br.dropWaiting(); hadFloor && next != nil {
			br.UnreadSinceMs = br.registry.Now().FleetMs // The floor moves to the tip of the new branch.
		}
	}
	if next.GetBuildCommand() == "" {
		br.endIncident(api.Incident_KIND_BUILDS, br.registry.Now().FleetMs) // No builder could show that any more.
	}
	newImage := fleet.ImageDigest(br.Spec) != fleet.ImageDigest(spec)
	newCommands := next.GetBuildCommand() != "" && (fleet.CommandsDigest(br.Spec.Source) != fleet.CommandsDigest(next) || newImage)
	br.shipAgainIfOutputChanges(spec)
	for _, e := range br.line {
		if newCommands {
			br.forgetSpareBuilds(e)
		}
		switch {
		case !e.Waits || next.GetBuildCommand() == "":
		case br.worthRebuilding(e.Commit):
			br.startAfresh(e.Commit)
		case newCommands:
			e.Commit.BuiltOtherwise = true
		}
	}
	if len(next.GetInOrder()) > 0 && !slices.Equal(br.Spec.Source.GetInOrder(), next.InOrder) {
		for _, c := range br.Commits {
			if c.Seq > br.ShippedSeq || br.overtaken(c) {
				c.InOrder = true // Which files it changes is not known.
			}
		}
	}
	shipped := br.ShippedSeq
	for _, c := range slices.Backward(br.Commits) {
		if slices.Equal(br.Spec.Source.GetPaths(), next.GetPaths()) {
			break
		} else if br.RunsOnce() {
			br.doubtIgnoredHead()
			break
		} else if c.Ignored || c.Dropped {
			c.Ignored, br.ShippedSeq = false, min(br.ShippedSeq, c.Seq-1)
		} else if c.Seq <= shipped || br.described.Live(c) {
			break
		}
		if c.Seq <= shipped && br.hasGapWithin(c, 1) {
			break
		}
	}
}

func (br Editor) rebuild(by string, req *api.RebuildRequest) error {
	c, err := br.FindCommit(req.Commit)
	switch {
	case err != nil:
		return err
	case c.Dropped:
		return rejection.Conflictf("a force push took commit %s off the branch: push it again", fleet.Short(c.Id))
	case Skipped(c):
		return rejection.Conflictf("commit %[1]s is ignored or reverted, and is not built: see `fleetwave where %[1]s`", fleet.Short(c.Id))
	case br.Barred(c.Build).GetCause() == api.Cause_CAUSE_OPERATOR:
		return rejection.Conflictf("the build of commit %s was %s: merge a fix", fleet.Short(c.Id), br.Barred(c.Build).Reason)
	case !br.worthRebuilding(c):
		return rejection.Conflictf("commit %[1]s has been built, and nothing is wrong with its build: see `fleetwave where %[1]s`",
			fleet.Short(c.Id))
	}
	br.startAfresh(c)
	br.registry.Record(by, "asked for commit %s of %s to be built again", fleet.Short(c.Id), br.Name())
	return nil
}

// MayBuild reports whether a builder may take a commit's own tree. That is so if it has not been built, or its failure needs another look.
// It is also so for a build that is needed and cannot ship: the only copy may have been lost, or its source was not pushed.
func (br *Branch) MayBuild(c *api.Commit) bool {
	switch e := br.line.Entry(c); {
	case e == nil || e.Urgency == judge.Needless || e.OnTrial || br.BuildsElsewhere():
		return false
	case e.Status == judge.BuildFailed:
		// One failure may be an accident, which would hide the fix if the commit is one.
		return len(e.BuildFailures) == 1 && e.Urgency < judge.Spare && !e.Fixed || br.WorthRetrying(e)
	case e.Status == judge.Untried || e.Status == judge.Passed || e.Status == judge.Failed:
		return br.needed[e] && (br.Build(e.Build).GetReady() == nil || br.MustPush(e))
	default:
		return e.Status == judge.Unbuilt
	}
}

// MustPush reports whether an entry could ship if a builder pushed its source, as the last one failed to.
func (br *Branch) MustPush(e *judge.Entry) bool {
	return e.MayShip() && e.Status >= judge.Untried && Unpushed(e) && fleet.HoldsCommits(br.Spec.Source)
}

// NeedsBuilder reports whether a builder may take a job.
func (br *Branch) NeedsBuilder(job judge.Job) bool {
	if job.IsProbe {
		return job.NeedsProbe
	} else if job.Hedge != nil {
		return job.HedgeResult() == nil
	} else if job.IsRepeat {
		return job.Round.Repeat.Result == api.CanaryRun_RESULT_UNSPECIFIED
	} else if job.Round == nil {
		return br.MayBuild(job.Commit)
	}
	lacksBuild := func(side *api.Round_Side) bool {
		return side.Result == api.CanaryRun_RESULT_UNSPECIFIED && br.Build(side.Build).GetReady() == nil
	}
	return !br.BuildsElsewhere() && (lacksBuild(job.Round.Suspect) || lacksBuild(job.Round.Control))
}

// Job returns the job with an id, unless its tree or its round is no longer wanted.
func (br *Branch) Job(id string) (job judge.Job, found bool) {
	commit, ofRound := judge.CommitOf(id)
	if e := br.line.Entry(br.CommitByID(commit)); ofRound {
		for _, round := range e.RoundJobs() {
			if round.ID() == id {
				job, found = round, true
			}
		}
	} else if strings.HasSuffix(id, fleet.ProbeSuffix) {
		job, found = e.ProbeOf(id)
	} else if e != nil {
		if job, found = e.Job(), e.Job().ID() == id; !found && br.described.Slow {
			job, found = e.HedgeOf(id)
		}
	}
	return job, found
}

// WantedJob returns the job with an id, if a builder may take it.
func (br *Branch) WantedJob(id string) (judge.Job, bool) {
	job, found := br.Job(id)
	return job, found && br.NeedsBuilder(job)
}

// WorthRetrying reports whether a failing entry that can have no trial should be tried again from time to time. If the newest
// commit failed by accident, nothing else would ever ship it.
func (br *Branch) WorthRetrying(e *judge.Entry) bool {
	return e.Waits && !e.OnTrial && (e.Fault == nil || !e.Fault.Suspect()) && e == br.line.Head()
}

// BuildJob returns what a builder needs to know to do a job.
func (br *Branch) BuildJob(job judge.Job) *api.ClaimCommitResponse {
	changes := func(tree *api.Tree) (all []*api.Change) {
		for _, id := range tree.Without {
			all = append(all, br.Change(br.CommitByID(id)))
		}
		return all
	}
	claim := &api.ClaimCommitResponse{Service: br.Spec, Commit: proto.CloneOf(job.Commit), Job: job.ID(), Tree: job.Tree()}
	if round := job.Round; round != nil {
		if claim.Tree = round.Suspect.Tree; !job.IsRepeat {
			claim.Control, claim.ControlLeaveOut = round.Control.Tree.Commit, changes(round.Control.Tree)
			claim.PublishControl, claim.RepeatedElsewhere = round.OnHosts, round.Repeat != nil
		}
		// Later commits wait for the first round, so that must be quick. A revert needs a second.
		claim.WithoutSharedCache = round.Number > 1
	} else if job.IsProbe {
		br.describeProbe(claim, job)
	}
	if job.IsProbe || job.Hedge != nil {
		claim.Commit.Rebuilds = math.MaxUint32 - 1 // Its upload and its failure must not pass for an attempt at the commit's own tree.
	}
	claim.Tree, claim.LeaveOut = proto.CloneOf(claim.Tree), changes(claim.Tree)
	return claim
}

// passIgnored takes ignored commits off the front of the queue, since no rollout has to carry them.
func (br Editor) passIgnored() {
	for lists.At(br.Queue(), 0).GetIgnored() {
		br.ShippedSeq = br.Queue()[0].Seq
	}
}
