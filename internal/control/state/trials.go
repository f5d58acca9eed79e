package state

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file follows a trial's round from its beginning, through a builder and the canaries, to its outcome. The judge chooses its
// trees, and says what the outcome means.

func (s *State) beginRound(svc *Service, begin *api.BeginRound) error {
	e := svc.line.Entry(svc.CommitByID(begin.Commit))
	if e == nil || e.Next == nil {
		return reject(Conflict, "commit %s needs no round", fleet.Short(begin.Commit))
	}
	if e.Trial = judge.Begin(e, begin.Coin, s.data.Now); svc.BuildsElsewhere() {
		e.Trial.Open.Built = s.data.Now
	}
	return nil
}

// finishRoundBuilds takes a builder's report on both sides of a round.
func (s *State) finishRoundBuilds(svc *Service, job judge.Job, builder string, done *api.FinishCommitRequest) {
	c := job.Commit
	c.Trial = proto.CloneOf(c.Trial)
	round := c.Trial.Open
	round.Builder, round.Built = builder, s.data.Now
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
		c.Results = withResult(c.Results, svc.resultsToKeep(), &api.BuildResult{
			Without: tree.Without, Builder: builder, Ended: s.data.Now, TookMs: done.TookMs, Failure: round.Suspect.Failure,
		})
	}
	if done.Failure != "" && c.Trial.OnHosts {
		round.Suspect.FailedOn = nil // A builder is not one of the two hosts that a conviction takes.
	}

	// If a later commit has been built, that was the cure for whatever the control lacks.
	control := svc.CommitByID(round.Control.StandsFor)
	cured := slices.ContainsFunc(svc.line, func(e *judge.Entry) bool { return e.Seq > control.GetSeq() && e.Settled.GetBuild() != "" && !e.Out })
	switch {
	case done.Conflicts:
	case done.Build != "" || done.ControlFailure == "":
		s.noteBuildsWork(svc, done)
	case !cured && round.Control.EarlierBuild != "" && svc.canBuild(round.Control.Tree):
		reason := fmt.Sprintf("commit %s was built before, and now fails to build on %s: %s", fleet.Short(control.GetId()), builder, done.ControlFailure)
		s.beginIncident(svc, api.Incident_KIND_BUILDS, reason, nil, []string{builder})
	}
	s.settleRound(svc, c)
}

// canBuild reports whether trees like this one have been built. A command that only fetches what was made elsewhere knows none that
// leaves commits out.
func (svc *Service) canBuild(tree *api.Tree) bool {
	return len(tree.Without) == 0 || slices.ContainsFunc(svc.line, func(e *judge.Entry) bool { return len(e.Lacks) > 0 && e.Build != "" })
}

// OpenRound returns the round that a canary run belongs to, or nil if that has ended or the run is part of none.
func (svc *Service) OpenRound(run *api.CanaryRun) *api.Round {
	if round := svc.CommitByID(run.Trial).GetTrial().GetOpen(); round != nil && round.Number == run.Round && SideOf(round, run).Build == run.Build {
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
func (s *State) takeRuns(svc *Service, runs []*api.CanaryRun) {
	if svc.OpenRound(runs[0]) == nil {
		return
	}
	c := svc.CommitByID(runs[0].Trial)
	c.Trial = proto.CloneOf(c.Trial)
	for _, run := range runs {
		side := SideOf(c.Trial.Open, run)
		side.Result, side.FailedOn, side.Failure = run.Result, run.FailedOn, run.Reason
		if run.Result == api.CanaryRun_RESULT_FAILED && includes(svc.DoubtedHosts, run.FailedOn) && !run.Control {
			side.Result = api.CanaryRun_RESULT_CANCELLED // Sound releases fail there too.
		}
		if run.Control && run.Result == api.CanaryRun_RESULT_FAILED && !run.HadPassed {
			svc.adoptControl(c.Trial.Open)
		}
	}
	s.settleRound(svc, c)
}

// adoptControl takes a control that has failed where its tree had never passed. The fault may have begun there, so its build
// becomes that tree's own.
func (svc *Service) adoptControl(round *api.Round) {
	for _, e := range svc.line {
		if control := round.Control; e.Build == control.EarlierBuild && e.Build != control.Build && e.Settled != nil {
			result := proto.CloneOf(e.Settled)
			result.Build, result.Builder, result.Ended = control.Build, round.Builder, round.Built
			e.Results = withResult(e.Results, svc.resultsToKeep(), result)
		}
	}
}

// settleRound ends a commit's open round if its results are enough.
func (s *State) settleRound(svc *Service, c *api.Commit) {
	round := c.Trial.Open
	if bar := svc.Barred(round.Suspect.Build); bar != nil && round.Suspect.Result == api.CanaryRun_RESULT_UNSPECIFIED {
		round.Suspect.Result, round.Suspect.Failure = api.CanaryRun_RESULT_FAILED, "its build is barred: "+bar.Reason
	}
	if svc.Barred(round.Control.Build) != nil && round.Control.Result == api.CanaryRun_RESULT_UNSPECIFIED {
		round.Control.Result = api.CanaryRun_RESULT_CANCELLED
	}
	if outcome := judge.Outcome(round); outcome != api.Round_OUTCOME_UNSPECIFIED {
		round.OnLoneCanary = outcome == api.Round_OUTCOME_LOST && svc.controlRanWhereSuspectFailed(c)
		s.endRound(svc, c, outcome)
	}
}

// controlRanWhereSuspectFailed reports whether both sides of a commit's open round have had the same hosts.
func (svc *Service) controlRanWhereSuspectFailed(c *api.Commit) bool {
	round := c.Trial.Open
	return slices.ContainsFunc(svc.CanaryRuns, func(run *api.CanaryRun) bool {
		isControl := run.Control && run.Trial == c.Id && run.Round == round.Number
		return isControl && slices.Equal(run.Hosts, round.Suspect.FailedOn)
	})
}

func (s *State) endRound(svc *Service, c *api.Commit, outcome api.Round_Outcome) {
	wasHeld, freed := c.Trial.Held != nil, false
	c.Trial, freed = judge.End(c.Trial, outcome, svc.headSeq(), s.data.Now)
	round := c.Trial.Last
	if !wasHeld && c.Trial.Held != nil && c.ShippedIn == "" {
		s.announceHold(svc, c, "held")
	}
	if !freed {
		return
	}
	if wasHeld {
		s.announceHold(svc, c, "freed")
	}
	for _, other := range svc.line {
		if other.Commit != c && judge.Joined(round, other) {
			other.Trial = judge.Free(other.Trial, other.Out && !other.Suspect(), "", svc.headSeq(), s.data.Now)
			s.announceHold(svc, other.Commit, "freed")
		}
	}
	// The line may want this very tree, and its earlier build may have been spoilt.
	if side, tip := round.Suspect, svc.CommitByID(round.Suspect.Tree.Commit); tip != nil && round.Builder != "" {
		tip.Results = withResult(tip.Results, svc.resultsToKeep(), &api.BuildResult{
			Without: side.Tree.Without, Builder: round.Builder, Ended: round.Built, TookMs: round.Built.FleetMs - round.Began.FleetMs,
			Build: side.Build, BuiltFrom: side.BuiltFrom,
		})
	}
}

func (s *State) announceHold(svc *Service, c *api.Commit, event string) {
	svc.announce(fmt.Sprintf("%s-%s-%d", fleet.Short(c.Id), event, s.data.Index), &api.Notice{Type: "commit." + event, Commit: c.Id})
}

func (svc *Service) headSeq() uint64 { return at(svc.Commits, len(svc.Commits)-1).GetSeq() }

// endIdleRounds ends the rounds that can no longer show anything, and reports whether there were any.
func (s *State) endIdleRounds(svc *Service) (ended bool) {
	for _, e := range svc.line {
		round := e.Trial.GetOpen()
		if round == nil {
			continue
		}
		isGone := func(side *api.Round_Side) bool {
			dropped := svc.CommitByID(side.Tree.Commit).GetDropped()
			unusable := svc.Build(side.Build) == nil && svc.BuildsElsewhere() || svc.Barred(side.Build) != nil
			return dropped || side.Result == api.CanaryRun_RESULT_UNSPECIFIED && round.Built != nil && (unusable || !svc.hasCanaries())
		}
		outage := round.OnHosts && svc.Incident(api.Incident_KIND_PROGRAMS) != nil
		if !e.OnTrial || outage || round.Settings != svc.nextDigest || isGone(round.Suspect) || isGone(round.Control) || svc.lacksLikelyFix(e) {
			s.endRound(svc, e.Commit, api.Round_OUTCOME_VOID)
			ended = true
		}
	}
	return ended
}

// roundsThatGiveWay bounds the rounds that lacksLikelyFix can end, so that a stream of dependants cannot put a hold off for ever.
const roundsThatGiveWay = 3

// lacksLikelyFix reports whether an open round may hang until its timeout, although a commit that needs the suspect has come since it
// began. Such a commit is often the fix, and is tried only in a round.
func (svc *Service) lacksLikelyFix(e *judge.Entry) bool {
	round := e.Trial.Open
	if round.Built != nil || round.Whole || round.Companion != "" || round.Number > roundsThatGiveWay || !e.Out || !e.WasOverdue() {
		return false
	}
	return slices.ContainsFunc(svc.line, func(later *judge.Entry) bool {
		needsOnlyIt := later.HoldReason() == api.Hold_REASON_NEEDS && slices.Equal(later.Hold.Needs, []string{e.Id})
		return needsOnlyIt && !slices.Contains(round.Dependants, later.Id)
	})
}

// noteBuildsWork takes a builder's report that shows that something can be built.
func (s *State) noteBuildsWork(svc *Service, done *api.FinishCommitRequest) {
	if !svc.buildsAreSpoilt() {
		s.endIncident(svc, api.Incident_KIND_BUILDS, s.data.Now.FleetMs-done.TookMs)
	} else if svc.standing(done.Build, svc.nextDigest).PassedIn() { // These bytes need no run.
		s.endSpoiling(svc, done.Build)
	}
}

// controlIsSpoilt takes a control that has failed, in new bytes of a tree that had passed. The first time, that is taken for an outage.
// If it happens again after something has run well, it is new builds that are spoilt.
func (svc *Service) controlIsSpoilt(run *api.CanaryRun) bool {
	last := svc.CommitByID(run.Trial).GetTrial().GetLast()
	if svc.buildsAreSpoilt() || last.GetControl().GetResult() != api.CanaryRun_RESULT_FAILED {
		return svc.buildsAreSpoilt()
	}
	return slices.ContainsFunc(svc.CanaryRuns, func(other *api.CanaryRun) bool {
		return other.Result == api.CanaryRun_RESULT_PASSED && other.Started.FleetMs >= last.Ended.FleetMs
	})
}

// beginSpoiling records that a tree's new build fails on hosts on which old builds do well.
func (s *State) beginSpoiling(svc *Service, round *api.Round, run *api.CanaryRun) {
	if svc.Incident(api.Incident_KIND_BUILDS) != nil {
		return
	}
	reason := fmt.Sprintf("commit %s had passed, and a new build of it, made on %s, fails where the old one still works: %s",
		fleet.Short(run.Commit), round.Builder, run.Reason)
	s.addIncident(svc, &api.Incident{Kind: api.Incident_KIND_BUILDS, SpoiltBuilds: true, Reason: reason, FailedOn: []string{round.Builder}})
}

// endSpoiling takes a build that has done well. If it was made since builds began to be spoilt, that is over, and the builds that have
// failed are made again. Rounds do that for the commits that are on trial.
func (s *State) endSpoiling(svc *Service, well string) {
	if !svc.buildsAreSpoilt() {
		return
	}
	if s.endIncident(svc, api.Incident_KIND_BUILDS, svc.registeredAt(well)); svc.buildsAreSpoilt() {
		return
	}
	for _, e := range svc.line {
		if e.Status == judge.Failed && e.Waits && !e.OnTrial {
			svc.startAfresh(e.Commit)
		}
	}
}

// buildsAreSpoilt reports whether an incident is going on that only a new build can end, by running well.
func (svc *Service) buildsAreSpoilt() bool {
	return svc.Incident(api.Incident_KIND_BUILDS).GetSpoiltBuilds() && len(svc.CanaryGroups) > 0
}

// IncidentBehind returns the incident that is going on and may be why an entry has failed, or nil.
func (svc *Service) IncidentBehind(e *judge.Entry) *api.Incident {
	builds := svc.Incident(api.Incident_KIND_BUILDS)
	if e.Status == judge.BuildFailed {
		return builds
	}
	controlDoesNotBuild := e.OnTrial && e.Trial.GetLast().GetOutcome() == api.Round_OUTCOME_VOID
	if e.Status != judge.Failed || !builds.GetSpoiltBuilds() && !controlDoesNotBuild {
		builds = nil
	}
	return cmp.Or(svc.Incident(api.Incident_KIND_PROGRAMS), builds)
}
