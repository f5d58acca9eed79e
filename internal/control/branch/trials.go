package branch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file follows a trial's round from its beginning, through a builder and the canaries, to its outcome. The judge chooses its
// trees, and says what the outcome means.

// hearingsFrom is the first version of the state in which a trial may have several open rounds.
const hearingsFrom = 4

func (br *Branch) beginRound(begin *api.BeginRound) error {
	e := br.line.Entry(br.CommitByID(begin.Commit))
	if e == nil || e.Next == nil || e.Next.Round.InHearing && br.registry.FleetTime() < e.Next.Due {
		return rejection.Conflictf("commit %s needs no round", fleet.Short(begin.Commit))
	}
	if e.Trial = judge.Begin(e, begin.Coin, br.registry.Now()); br.BuildsElsewhere() {
		e.Trial.Open.Built = br.registry.Now()
	}
	return nil
}

// finishRoundBuilds takes a builder's report on both sides of a round.
func (br Editor) finishRoundBuilds(job judge.Job, builder string, done *api.FinishCommitRequest) {
	c := job.Commit
	c.Trial = proto.CloneOf(c.Trial)
	round := judge.OpenRound(c.Trial, job.Round.Number)
	round.Builder, round.Built = builder, br.registry.Now()
	take := func(side *api.Round_Side, build, failure string) {
		switch {
		case side.Result != api.CanaryRun_RESULT_UNSPECIFIED: // Only the other side's build had been lost.
		case done.Conflicts:
			side.Result = api.CanaryRun_RESULT_CANCELLED
		case failure != "":
			side.Result, side.FailedOn, side.Failure = api.CanaryRun_RESULT_FAILED, []string{builder}, fleet.Clip(failure, maxFailureBytes)
		case done.Failure != "" || !round.OnHosts:
			side.Result, side.Build = api.CanaryRun_RESULT_PASSED, build
		default:
			side.Build = build
		}
	}
	take(round.Suspect, done.Build, done.Failure)
	take(round.Control, done.ControlBuild, done.ControlFailure)
	round.Suspect.BuiltFrom = fleet.Line(done.BuiltFrom, maxSubjectBytes)
	if tree := round.Suspect.Tree; done.Failure != "" && tree.Commit == c.Id {
		c.Results = withResult(c.Results, br.resultsToKeep(), &api.BuildResult{
			Without: tree.Without, Builder: builder, Ended: br.registry.Now(), TookMs: done.TookMs, Failure: round.Suspect.Failure,
			Unclear: done.Unclear,
		})
	}
	if done.Failure != "" && c.Trial.OnHosts {
		round.Suspect.FailedOn = nil // A builder is not one of the two hosts that a conviction takes.
	}

	// If a later commit has been built, that was the cure for whatever the control lacks.
	control := br.CommitByID(round.Control.StandsFor)
	cured := slices.ContainsFunc(br.line, func(e *judge.Entry) bool { return e.Seq > control.GetSeq() && e.Settled.GetBuild() != "" && !e.Out })
	switch {
	case done.Conflicts:
	case done.Build != "" || done.ControlFailure == "":
		br.noteBuildsWork(done)
	case done.ControlUnclear: // The next round goes to another builder.
	case !cured && round.Control.EarlierBuild != "" && br.canBuild(round.Control.Tree):
		reason := fmt.Sprintf("commit %s was built before, and now fails to build on %s: %s", fleet.Short(control.GetId()), builder, done.ControlFailure)
		br.beginIncident(api.Incident_KIND_BUILDS, reason, nil, []string{builder})
	}
	br.settleRound(c, round)
}

// finishRepeat takes a builder's report on the suspect's tree of a round, which another builds beside the control.
func (br Editor) finishRepeat(job judge.Job, builder string, done *api.FinishCommitRequest) {
	c := job.Commit
	c.Trial = proto.CloneOf(c.Trial)
	round := judge.OpenRound(c.Trial, job.Round.Number)
	switch {
	case done.Conflicts:
		round.Repeat.Result, round.Suspect.Result = api.CanaryRun_RESULT_CANCELLED, api.CanaryRun_RESULT_CANCELLED
	case done.Failure != "":
		round.Repeat.Result, round.Repeat.FailedOn = api.CanaryRun_RESULT_FAILED, []string{builder}
	default:
		round.Repeat.Result, round.Builder, round.Built = api.CanaryRun_RESULT_PASSED, builder, br.registry.Now()
		round.Suspect = &api.Round_Side{
			Tree: round.Suspect.Tree, Result: api.CanaryRun_RESULT_PASSED, Build: done.Build, BuiltFrom: fleet.Line(done.BuiltFrom, maxSubjectBytes),
		}
		br.noteBuildsWork(done)
	}
	br.settleRound(c, round)
}

// canBuild reports whether trees like this one have been built. A command that only fetches what was made elsewhere knows none that
// leaves commits out.
func (br *Branch) canBuild(tree *api.Tree) bool {
	return len(tree.Without) == 0 || slices.ContainsFunc(br.line, func(e *judge.Entry) bool { return len(e.Lacks) > 0 && e.Build != "" })
}

// OpenRound returns the round that a canary run belongs to, or nil if that has ended or the run is part of none.
func (br *Branch) OpenRound(run *api.CanaryRun) *api.Round {
	if round := judge.OpenRound(br.CommitByID(run.Trial).GetTrial(), run.Round); round != nil && SideOf(round, run).Build == run.Build {
		return round
	}
	return nil
}

// SideOf returns the side of a round that a run is for.
func SideOf(round *api.Round, run *api.CanaryRun) *api.Round_Side {
	if run.Control {
		return round.Control
	}
	return round.Suspect
}

// takeRuns records the results of one or both sides of a round.
func (br Editor) takeRuns(runs []*api.CanaryRun) {
	if br.OpenRound(runs[0]) == nil {
		return
	}
	c := br.CommitByID(runs[0].Trial)
	c.Trial = proto.CloneOf(c.Trial)
	round := br.OpenRound(runs[0])
	for _, run := range runs {
		if run.Superseded {
			continue // Its side is dealt again.
		}
		side := SideOf(round, run)
		side.Result, side.FailedOn, side.Failure = run.Result, run.FailedOn, run.Reason
		if run.Result == api.CanaryRun_RESULT_FAILED && lists.Includes(br.DoubtedHosts, run.FailedOn) && !run.Control {
			side.Result = api.CanaryRun_RESULT_CANCELLED // Sound releases fail there too.
		}
		if run.Control && run.Result == api.CanaryRun_RESULT_FAILED && !run.HadPassed {
			br.adoptControl(round)
		}
	}
	br.settleRound(c, round)
}

// setAsidePassElsewhere takes the ended runs of both sides of a round. A suspect's pass says nothing about its failure if it ran in none of
// the regions where it has failed, unless the control has failed there too. It then runs again, by itself, and so can have the control's canary.
func (br *Branch) setAsidePassElsewhere(suspect, control *api.CanaryRun) {
	regions := br.CommitByID(suspect.Trial).GetTrial().GetRegions()
	hasFailedIn := func(region string) bool { return slices.Contains(regions, region) }
	if suspect.Result == api.CanaryRun_RESULT_PASSED && len(regions) > 0 && !slices.ContainsFunc(suspect.Regions, hasFailedIn) &&
		!slices.ContainsFunc(br.registry.RegionsOf(br.registry.HostsNamed(control.FailedOn)), hasFailedIn) {
		suspect.Result, suspect.Superseded, suspect.Regions = api.CanaryRun_RESULT_CANCELLED, true, nil
		suspect.Reason += ", but it has yet to pass where it has failed: " + strings.Join(regions, ", ")
	}
}

// adoptControl takes a control that has failed where its tree had never passed. The fault may have begun there, so its build
// becomes that tree's own.
func (br *Branch) adoptControl(round *api.Round) {
	for _, e := range br.line {
		if control := round.Control; e.Build != "" && e.Build == control.EarlierBuild && e.Build != control.Build && e.Settled != nil {
			result := proto.CloneOf(e.Settled)
			result.Build, result.Builder, result.Ended = control.Build, round.Builder, round.Built
			e.Results = withResult(e.Results, br.resultsToKeep(), result)
		}
	}
}

// settleRound ends a commit's open round if its results are enough.
func (br Editor) settleRound(c *api.Commit, round *api.Round) {
	if bar := br.Barred(round.Suspect.Build); bar != nil && round.Suspect.Result == api.CanaryRun_RESULT_UNSPECIFIED {
		round.Suspect.Result, round.Suspect.Failure = api.CanaryRun_RESULT_FAILED, "its build is barred: "+bar.Reason
	}
	if br.Barred(round.Control.Build) != nil && round.Control.Result == api.CanaryRun_RESULT_UNSPECIFIED {
		round.Control.Result = api.CanaryRun_RESULT_CANCELLED
	}
	if outcome := judge.Outcome(round); outcome != api.Round_OUTCOME_UNSPECIFIED {
		round.OnLoneCanary = outcome == api.Round_OUTCOME_LOST && br.controlRanWhereSuspectFailed(c, round)
		br.endRound(c, round, outcome)
	}
}

// controlRanWhereSuspectFailed reports whether both sides of a commit's open round have had the same hosts.
func (br *Branch) controlRanWhereSuspectFailed(c *api.Commit, round *api.Round) bool {
	return slices.ContainsFunc(br.CanaryRuns, func(run *api.CanaryRun) bool {
		isControl := run.Control && run.Trial == c.Id && run.Round == round.Number
		return isControl && slices.Equal(run.Hosts, round.Suspect.FailedOn)
	})
}

func (br Editor) endRound(c *api.Commit, round *api.Round, outcome api.Round_Outcome) {
	wasHeld, freed := c.Trial.Held != nil, false
	c.Trial, freed = judge.End(c.Trial, round.Number, outcome, br.returnSeq(), br.registry.Now())
	if !wasHeld && c.Trial.Held != nil && c.ShippedIn == "" {
		br.announceHold(c, "held")
	}
	if !freed {
		return
	}
	if wasHeld {
		br.announceHold(c, "freed")
	}
	for _, other := range br.line {
		if other.Commit != c && judge.Joined(round, other) {
			other.Trial = judge.Free(other.Trial, other.Out && !other.Suspect(), "", br.returnSeq(), br.registry.Now())
			br.announceHold(other.Commit, "freed")
		}
	}
	// The line may want this very tree, and its earlier build may have been spoilt.
	if side, tip := round.Suspect, br.CommitByID(round.Suspect.Tree.Commit); tip != nil && round.Builder != "" {
		tip.Results = withResult(tip.Results, br.resultsToKeep(), &api.BuildResult{
			Without: side.Tree.Without, Builder: round.Builder, Ended: round.Built, TookMs: round.Built.FleetMs - round.Began.FleetMs,
			Build: side.Build, BuiltFrom: side.BuiltFrom,
		})
	}
}

func (br Editor) announceHold(c *api.Commit, event string) {
	br.Announce(fmt.Sprintf("%s-%s-%d", fleet.Short(c.Id), event, br.registry.Index()), &api.Notice{Type: "commit." + event, Commit: c.Id})
}

// returnSeq returns the position from which trees have a commit again that is freed now. That is the head, unless its build is slow: each
// freed commit would begin that build again.
func (br *Branch) returnSeq() uint64 {
	head := lists.At(br.Commits, len(br.Commits)-1).GetSeq()
	if br.described.Slow {
		return head + 1
	}
	return head
}

// endIdleRounds ends the rounds that can no longer show anything, and reports whether there were any.
func (br Editor) endIdleRounds() (ended bool) {
	for _, e := range br.line {
		for _, round := range judge.OpenRounds(e.Trial) {
			if br.canShowNothing(e, round) {
				br.endRound(e.Commit, round, api.Round_OUTCOME_VOID)
				ended = true
			} else if br.controlHasSuspect(e, round) {
				e.Trial = judge.Withdraw(e.Trial, round.Number)
				ended = true
			}
		}
	}
	return ended
}

func (br *Branch) canShowNothing(e *judge.Entry, round *api.Round) bool {
	isGone := func(side *api.Round_Side) bool {
		dropped := br.CommitByID(side.Tree.Commit).GetDropped()
		unusable := br.Build(side.Build) == nil && br.BuildsElsewhere() || br.Barred(side.Build) != nil
		return dropped || side.Result == api.CanaryRun_RESULT_UNSPECIFIED && round.Built != nil && (unusable || !br.HasCanaries())
	}
	outage := round.OnHosts && br.Incident(api.Incident_KIND_PROGRAMS) != nil
	return !e.OnTrial || outage || br.RoundIsHeld(round) || round.Settings != br.nextDigest || isGone(round.Suspect) || isGone(round.Control) || br.lacksLikelyFix(e, round)
}

// controlHasSuspect reports whether a suspect's round is still being built on a commit that has since become a suspect too. Its control
// would probably fail, and the trees behind both suspects would have waited for it in vain.
func (br *Branch) controlHasSuspect(e *judge.Entry, round *api.Round) bool {
	if round.InHearing {
		return br.line.ControlHasSuspect(e, round, br.CommitByID)
	} else if !e.Suspect() || !e.Out || round.Built != nil || round.Whole || !br.described.Probing {
		return false
	}
	control := br.CommitByID(round.Control.Tree.Commit)
	return slices.ContainsFunc(e.Lacks, func(id string) bool {
		other := br.line.Entry(br.CommitByID(id))
		inControl := other != nil && other.Seq <= control.GetSeq() && !slices.Contains(round.Control.Tree.Without, id)
		return inControl && other.OnTrial && (round.OnHosts || !other.OnHosts())
	})
}

// roundsThatGiveWay bounds the rounds that lacksLikelyFix can end, so that a stream of dependants cannot put a hold off for ever.
const roundsThatGiveWay = 3

// lacksLikelyFix reports whether an open round may hang until its timeout, although a commit that needs the suspect has come since it
// began. Such a commit is often the fix, and is tried only in a round.
func (br *Branch) lacksLikelyFix(e *judge.Entry, round *api.Round) bool {
	if round.Built != nil || round.Whole || round.Companion != "" || round.Number > roundsThatGiveWay || !e.Out || !e.WasOverdue() {
		return false
	}
	return slices.ContainsFunc(br.line, func(later *judge.Entry) bool {
		needsOnlyIt := later.HoldReason() == api.Hold_REASON_NEEDS && slices.Equal(later.Hold.Needs, []string{e.Id})
		return needsOnlyIt && !slices.Contains(round.Dependants, later.Id)
	})
}

// noteBuildsWork takes a builder's report that shows that something can be built.
func (br Editor) noteBuildsWork(done *api.FinishCommitRequest) {
	if !br.buildsAreSpoilt() {
		br.endIncident(api.Incident_KIND_BUILDS, br.registry.Now().FleetMs-done.TookMs)
	} else if br.standing(done.Build, br.nextDigest).PassedIn() { // These bytes need no run.
		br.endSpoiling(done.Build)
	}
}

// controlIsSpoilt takes a control that has failed, in new bytes of a tree that had passed. The first time, that is taken for an outage.
// If it happens again after something has run well, it is new builds that are spoilt.
func (br *Branch) controlIsSpoilt(run *api.CanaryRun) bool {
	last := br.CommitByID(run.Trial).GetTrial().GetLast()
	if br.buildsAreSpoilt() || last.GetControl().GetResult() != api.CanaryRun_RESULT_FAILED {
		return br.buildsAreSpoilt()
	}
	return slices.ContainsFunc(br.CanaryRuns, func(other *api.CanaryRun) bool {
		return other.Result == api.CanaryRun_RESULT_PASSED && other.Started.FleetMs >= last.Ended.FleetMs
	})
}

// beginSpoiling records that a tree's new build fails on hosts on which old builds do well.
func (br Editor) beginSpoiling(round *api.Round, run *api.CanaryRun) {
	if br.Incident(api.Incident_KIND_BUILDS) != nil {
		return
	}
	reason := fmt.Sprintf("commit %s had passed, and a new build of it, made on %s, fails where the old one still works: %s",
		fleet.Short(run.Commit), round.Builder, run.Reason)
	br.addIncident(&api.Incident{Kind: api.Incident_KIND_BUILDS, SpoiltBuilds: true, Reason: reason, FailedOn: []string{round.Builder}})
}

// endSpoiling takes a build that has done well. If it was made since builds began to be spoilt, that is over, and the builds that have
// failed are made again. Rounds do that for the commits that are on trial.
func (br Editor) endSpoiling(well string) {
	if !br.buildsAreSpoilt() {
		return
	}
	if br.endIncident(api.Incident_KIND_BUILDS, br.RegisteredAt(well)); br.buildsAreSpoilt() {
		return
	}
	for _, e := range br.line {
		if e.Status == judge.Failed && e.Waits && !e.OnTrial {
			br.startAfresh(e.Commit)
		}
	}
}

// buildsAreSpoilt reports whether an incident is going on that only a new build can end, by running well.
func (br *Branch) buildsAreSpoilt() bool {
	return br.Incident(api.Incident_KIND_BUILDS).GetSpoiltBuilds() && len(br.CanaryGroups) > 0
}

// IncidentBehind returns the incident that is going on and may be why an entry has failed, or nil.
func (br *Branch) IncidentBehind(e *judge.Entry) *api.Incident {
	builds := br.Incident(api.Incident_KIND_BUILDS)
	if e.Status == judge.BuildFailed {
		return builds
	}
	controlDoesNotBuild := e.OnTrial && e.Trial.GetLast().GetOutcome() == api.Round_OUTCOME_VOID
	if e.Status != judge.Failed || !builds.GetSpoiltBuilds() && !controlDoesNotBuild {
		builds = nil
	}
	return cmp.Or(br.Incident(api.Incident_KIND_PROGRAMS), builds)
}
