package leader

import (
	"cmp"
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/train"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file puts a commit's state into words. It decides nothing: state.StateOf has chosen the reason.

// explain returns one line, which may be followed by advice and by the output of a build.
func (s statusReader) explain(svc *state.Service, c *api.Commit, st *api.CommitState) string {
	other, live := fleet.Short(st.OtherCommit), s.service(svc.Name())
	switch st.Reason {
	case api.CommitState_REASON_IGNORED:
		return "it changes nothing under source.paths"
	case api.CommitState_REASON_DROPPED:
		if c.OfOtherSource {
			return "the service no longer follows its branch"
		}
		return "a force push took it off the branch"
	case api.CommitState_REASON_DROPPED_AFTER_SHIPPING:
		return "it shipped in rollout " + st.Rollout + ", and then a force push took it off the branch"
	case api.CommitState_REASON_REVERTED:
		return explainRevert(svc, c)

	case api.CommitState_REASON_SHIPPED:
		return "it shipped in rollout " + st.Rollout + howItRan(svc, c)
	case api.CommitState_REASON_SHIPPED_UNDER_DROPPED_COMMIT:
		return "it shipped in rollout " + st.Rollout + ", with a later commit that is no longer on the branch"
	case api.CommitState_REASON_IN_ROLLOUT:
		r := svc.Running()
		return fmt.Sprintf("rollout %s has opened %d of %d waves, and is waiting for %s",
			r.Id, len(r.Waves), len(r.Policy.WavesPercent), cmp.Or(live.waiting.What, "its next step"))
	case api.CommitState_REASON_ENTERING_STAGE:
		return fmt.Sprintf("rollout %s is taking it to stage %s", st.Rollout, st.InStage)
	case api.CommitState_REASON_AT_GATE:
		return fmt.Sprintf("it is at the gate of stage %s, waiting for %s", st.InStage, s.inStage(svc, stageNamed(svc, st.InStage), c).WaitingFor)

	case api.CommitState_REASON_TAKEN_BACK, api.CommitState_REASON_ROLLOUT_STOPPED, api.CommitState_REASON_REPLACED:
		return explainWithdrawal(svc, c, st) + "; it goes out again with the next commit"
	case api.CommitState_REASON_DECISIONS_LOST:
		return "the controllers may have lost decisions, so it is not known what hosts run: see `fleetwave keep`"
	case api.CommitState_REASON_RELEASE_COMMIT_LOST:
		return fmt.Sprintf("hosts run the build of rollout %s, which may have it: a restore has lost the record of that build's commit, "+
			"and no builder has found it on the branch since", st.Rollout)
	case api.CommitState_REASON_RELEASE_MADE_BY_HAND:
		return fmt.Sprintf("it shipped in rollout %s, but hosts now run a build that was made by hand, of rollout %s, which may or may not have it",
			c.ShippedIn, st.Rollout)

	case api.CommitState_REASON_AWAITS_REVERT:
		return "its build would have a commit that has been reverted, so it ships with the revert, " + other
	case api.CommitState_REASON_AWAITS_FIRST_ROUND:
		did := "been built"
		if svc.Line().Entry(c).Status == judge.Passed {
			did = "passed"
		}
		return fmt.Sprintf("it has %s without the suspect %s, and ships after that one's first round", did, other)
	case api.CommitState_REASON_MAY_HAVE_CAUSED_FAILURE:
		why := "it cannot be tried by itself"
		if svc.BuildsElsewhere() && c.Built == nil {
			why = "CI has published no build of it"
		}
		return fmt.Sprintf("%s, so it may have caused the failure of commit %s, and ships with the fix", why, other)
	case api.CommitState_REASON_ON_REVERTED_COMMIT:
		return fmt.Sprintf("it is on top of %s, and ships without that: by itself, or with commit %s, which reverts it",
			other, fleet.Short(svc.CommitByID(st.OtherCommit).GetRevertedBy()))
	case api.CommitState_REASON_BELOW_FLOOR:
		return fmt.Sprintf("a build was rolled back, or the branch rewritten, so it ships only with commit %s or a later one", other)
	case api.CommitState_REASON_BRANCH_REWRITTEN:
		return svc.ExplainWaitingTip()

	case api.CommitState_REASON_AWAITS_EARLIER_SERVICE, api.CommitState_REASON_HELD_IN_EARLIER_SERVICE, api.CommitState_REASON_ROLLED_BACK_IN_EARLIER_SERVICE:
		return explainAwaited(svc, c)
	case api.CommitState_REASON_RUN_UNRESOLVED, api.CommitState_REASON_RUN_SKIPPED, api.CommitState_REASON_AWAITS_EARLIER_RUN:
		return explainTurn(svc, c, st)
	case api.CommitState_REASON_AWAITS_BUILDER:
		return cmp.Or(s.Builds.WhyUnbuilt(s.Now(), svc, c), "it is waiting for a builder")
	case api.CommitState_REASON_AWAITS_CI:
		return "it is waiting for CI to publish a build of it, or of a later commit"
	case api.CommitState_REASON_BUILDING:
		builder := s.Builds.ClaimOn(s.Now(), svc, c).Builder
		if why := s.Builds.WhyUnbuilt(s.Now(), svc, c); why != "" {
			return builder + " is trying again, after this: " + why
		}
		return builder + " is building it"
	case api.CommitState_REASON_ON_CANARIES:
		return fmt.Sprintf("group %d of the canaries is trying its build%s", c.Canary.Group, live.train.BlockedCanaries(svc))
	case api.CommitState_REASON_CARRIER_ON_CANARIES:
		return fmt.Sprintf("the build that is to carry it, of commit %s, has yet to pass the canaries", other)
	case api.CommitState_REASON_PREFETCHING:
		return "hosts are fetching the build that will carry it, for the next rollout"
	case api.CommitState_REASON_BUILT_IN_LATER_COMMIT:
		return fmt.Sprintf("CI has published no build of it, but that of commit %s contains it", other)
	case api.CommitState_REASON_AWAITS_TRAIN:
		if st.Rollout != "" {
			return "it takes the next train, after rollout " + st.Rollout
		}
		return "the train is waiting for " + cmp.Or(live.waiting.What, "its next step")
	}
	explanation := explainFailure(svc, svc.Line().Entry(c), st.Reason)
	if why := s.Builds.WhyUnreverted(s.Now(), svc, c); why != "" {
		explanation += "\n" + why
	}
	return explanation
}

func explainWithdrawal(svc *state.Service, c *api.Commit, st *api.CommitState) string {
	r := svc.Rollout(st.Rollout)
	switch {
	case st.Reason == api.CommitState_REASON_REPLACED:
		return fmt.Sprintf("it shipped in rollout %s, but the stable build, of rollout %s, lacks it", c.ShippedIn, st.Rollout)
	case st.Reason == api.CommitState_REASON_ROLLOUT_STOPPED:
		return fmt.Sprintf("it had set out in rollout %s, which was stopped (%s)", r.Id, r.Ending.Reason)
	case r.Withdrawal.OrderedBy == "unknown": // The order was lost, and is known only from the hosts' goal.
		return fmt.Sprintf("it shipped in rollout %s, which was taken back before a restore", r.Id)
	case r.Withdrawal.Reason == "":
		return fmt.Sprintf("it shipped in rollout %s, which %s took back", r.Id, r.Withdrawal.OrderedBy)
	}
	return fmt.Sprintf("it shipped in rollout %s, which %s took back (%s)", r.Id, r.Withdrawal.OrderedBy, r.Withdrawal.Reason)
}

// explainRevert says what reverted a commit, why, and what its author has to do.
func explainRevert(svc *state.Service, c *api.Commit) string {
	by := fleet.Short(c.RevertedBy)
	switch {
	case svc.CommitByID(c.RevertedBy).GetRevertedBy() != "":
		return fmt.Sprintf("commit %s reverted it, and has been reverted in turn: follow commit %s",
			by, fleet.Short(svc.CommitByID(c.RevertedBy).RevertedBy))
	case (c.RevertedWith == "" || c.RevertedWith == c.Id) && c.CulpritBecause == "":
		return fmt.Sprintf("commit %s reverts it", by)
	case c.CulpritBecause == "":
		return fmt.Sprintf("it conflicts with reverting the culprit %s, so commit %s reverts both: land it again",
			fleet.Short(c.RevertedWith), by)
	}
	return fmt.Sprintf("it is the culprit, and commit %s reverts it; correct it and land it again: %s", by, c.CulpritBecause) +
		buildOutput(c)
}

// explainFailure is for the reasons of a commit that is held or has failed.
func explainFailure(svc *state.Service, e *judge.Entry, reason api.CommitState_Reason) string {
	detail := buildOutput(e.Commit)
	if e.Status != judge.BuildFailed {
		detail = ": " + cmp.Or(e.Bar.GetReason(), e.Canary.GetReason(), e.Canaries.Last.GetReason())
	}
	switch reason {
	case api.CommitState_REASON_HELD:
		return explainHold(svc, e)
	case api.CommitState_REASON_CULPRIT_BEING_REVERTED:
		if proposal := e.Revert.GetProposal(); proposal.GetState() == api.Proposal_STATE_OPEN {
			return fmt.Sprintf("it is the culprit, and is reverted once %s is merged: %s", proposal.Url, e.CulpritBecause) + buildOutput(e.Commit)
		}
		return "it is the culprit, and is being reverted: " + e.CulpritBecause + buildOutput(e.Commit)
	case api.CommitState_REASON_CULPRIT:
		text := "it is the culprit, and ships with its fix: " + e.CulpritBecause + buildOutput(e.Commit) + whatEndsAHold(svc, e)
		if refusal := e.Revert.GetRefusal(); refusal != "" {
			text += "\nIt was not reverted: " + refusal
		}
		return text
	case api.CommitState_REASON_LOST_ROUND:
		if e.Status != judge.BuildFailed {
			detail = ": " + e.Trial.GetLastLost().GetSuspect().GetFailure()
		}
		return "it " + fleet.Losses(e.Trial) + detail + whatEndsAHold(svc, e)
	case api.CommitState_REASON_FAILED_IN_INCIDENT:
		return "it has failed, but so has what passed before, and it is tried again when this incident is over: " + svc.IncidentBehind(e).Reason
	case api.CommitState_REASON_ON_TRIAL:
		return "it failed where the branch without it did not, and is on trial" + detail
	case api.CommitState_REASON_FAILED_ON_TOP_OF_FAULT:
		return explainFaultBelow(e) + detailOnTopOfFault(e, detail)
	case api.CommitState_REASON_FAILED_BEHIND_SUSPECT:
		return "it has failed, and is tried again once an earlier commit that failed too has had its round" + detail
	case api.CommitState_REASON_FAILED_BUT_MAY_BE_SOUND:
		return "it has failed, but an earlier commit may be at fault, or a later one may have fixed it" + detail
	case api.CommitState_REASON_FAILED_TO_BUILD_ONCE:
		return "it has failed to build once, and will be tried again" + detail
	case api.CommitState_REASON_BUILD_REJECTED:
		return "its build was rejected, and it ships with the next commit that changes the build, or once an admin lifts the bar" + detail
	case api.CommitState_REASON_FAILED_UNDER_NEW_SETTINGS:
		return "it has failed under new settings that have yet to succeed by themselves, and is tried again if they are rejected" + detail
	}
	if others := e.Unbuildable(); len(others) > 0 {
		return "it has failed, and the fault " + train.MayHaveBegunIn(others) + ". The failure" + detail
	}
	return "it has failed, and no earlier commit is known to do better with the same service file" + detail
}

// explainFaultBelow names the earlier commit whose fault may excuse a commit's failure.
func explainFaultBelow(e *judge.Entry) string {
	if e.Fault.CulpritBecause != "" {
		return fmt.Sprintf("it is on top of the culprit %s (%s), and ships with the fix", fleet.Short(e.Fault.Id), e.Fault.Subject)
	}
	return fmt.Sprintf("it is on top of %s (%s), which has failed too", fleet.Short(e.Fault.Id), e.Fault.Subject)
}

func detailOnTopOfFault(e *judge.Entry, detail string) string {
	switch {
	case e.Status != judge.Barred:
		return buildOutput(e.Commit)
	case e.Build == e.Fault.Build:
		return ". It has the same build, which is barred until an admin runs `fleetwave unbar`" + detail
	}
	return ". Its own build was rejected" + detail
}

// buildOutput returns the error from a commit's failed build, on a new line. It is empty if the build has not failed.
func buildOutput(c *api.Commit) string {
	if len(c.FailedOn) == 0 {
		return ""
	}
	return "\n" + cmp.Or(c.BuildFailure, c.FirstFailure)
}
