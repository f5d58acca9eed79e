package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// WhereInAll finds a commit, by a prefix of its id, in each of the services. The answer is about the service in which the
// commit is doing worst, and lists the others.
func (s statusReader) WhereInAll(now *api.Stamp, services []*state.Service, prefix string) (*api.GetCommitResponse, error) {
	var all []*api.GetCommitResponse
	var having, lacking []*state.Service
	notFound := &state.Rejection{Kind: state.NotFound, Message: "there are no services yet"}
	for _, svc := range services {
		c, err := svc.FindCommit(prefix)
		if err == nil {
			all, having = append(all, s.Where(now, svc, svc.RevertedInside(c, prefix))), append(having, svc)
		} else if rejection, ok := errors.AsType[*state.Rejection](err); ok && rejection.Kind == state.NotFound {
			notFound, lacking = rejection, append(lacking, svc)
		} else {
			return nil, err
		}
	}
	if len(all) == 0 {
		for _, svc := range lacking {
			if problem := s.builds.SourceProblem(s.now(), svc); problem != "" {
				notFound.Message += fmt.Sprintf("\nFor %s, %s", svc.Name(), problem)
				break
			}
		}
		return nil, notFound
	}

	for _, svc := range lacking {
		for i, other := range having {
			if c := all[i].Commit; willSee(svc, other, c) {
				all = append(all, &api.GetCommitResponse{
					Service: svc.Name(), Commit: &api.Commit{Id: c.Id, Subject: c.Subject, Author: c.Author},
					Stage: "waiting", Explanation: cmp.Or(s.builds.SourceProblem(s.now(), svc), "no builder has seen it for this service yet"),
					HostCount: uint32(count(s.state.Members(svc))),
				})
				break
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *api.GetCommitResponse) int { return cmp.Compare(stageRank(a), stageRank(b)) })
	all[0].Others = slices.Clone(all[1:])
	return all[0], nil
}

// willSee reports whether svc follows the same branch as other, and has not yet reached other's commit c.
func willSee(svc, other *state.Service, c *api.Commit) bool {
	own, theirs := svc.Spec.Source, other.Spec.Source
	if own == nil || c.Dropped || !fleet.SameBranch(own, theirs) {
		return false
	}
	if head := other.CommitByID(svc.Head); head != nil {
		return head.Seq < c.Seq
	}
	// The other service does not know svc's head. So svc is either ahead of it, or so far behind that its head is older
	// than the other's first commit. Only in the second case has it yet to see c.
	return svc.CommitByID(other.Head) == nil && (len(svc.Commits) == 0 ||
		svc.Commits[len(svc.Commits)-1].Seen.FleetMs < other.Commits[0].Seen.FleetMs)
}

// stageRank orders the stages of a commit from worst to best: failed, on its way, live, and of no concern to the service.
func stageRank(where *api.GetCommitResponse) int {
	switch where.Stage {
	case "failed", "dropped", "reverted":
		return 0
	case "live":
		return 2
	case "ignored":
		return 3
	}
	return 1
}

// Where says how far a commit has come, and where its time went. The caller may keep the answer.
func (s statusReader) Where(now *api.Stamp, svc *state.Service, c *api.Commit) *api.GetCommitResponse {
	where := s.Stage(now, svc, c)
	c = where.Commit
	where.Commit, where.ForgeTrouble = proto.CloneOf(c), svc.Forge.GetTrouble()
	hasIt := func(release *api.Release) bool { return svc.ContentsOf(release).Has(c) }
	returning := s.returning(svc, hasIt)
	live, canaries := roaring.Or(s.reports.healthyOn(svc, hasIt), returning), s.state.Canaries(svc)
	live.And(s.state.Members(svc))
	where.HostCount, where.LiveHosts = uint32(count(s.state.Members(svc))), uint32(count(live))
	where.CanaryHosts, where.LiveCanaryHosts = uint32(count(canaries)), uint32(live.AndCardinality(canaries))
	keeping := roaring.New() // the hosts that return to a release which has it too
	for stage := range svc.Stages {
		if hasIt(svc.StableIn(stage)) {
			keeping.Or(s.state.HostsIn(svc, stage))
		}
	}
	if hasIt(svc.Stable()) {
		keeping.Or(canaries)
	}
	where.Returning = s.someHosts(roaring.AndNot(returning, keeping))
	where.Unreturned = s.someHosts(roaring.AndNot(s.unreturned(svc, hasIt), keeping))
	times := s.Times(now, svc, c)
	where.QueueMs, where.BuildMs, where.TransferMs, where.StartMs, where.BakeMs = times.QueueMs, times.BuildMs, times.TransferMs, times.StartMs, times.BakeMs
	return where
}

// Stage is the part of Where that is cheap: it leaves out hosts and times. The commit in the answer is not a copy.
func (s statusReader) Stage(now *api.Stamp, svc *state.Service, c *api.Commit) *api.GetCommitResponse {
	s.stamp = now
	if c.Dropped {
		c = cmp.Or(shippedRecord(svc, c.Id), c)
	}
	carrier := runningCarrier(svc, c)
	where := &api.GetCommitResponse{Service: svc.Name(), Commit: c, Rollout: cmp.Or(carrier.GetId(), c.ShippedIn)}
	where.Stage, where.Explanation = s.stageOf(svc, c, carrier)
	if carrier != nil {
		where.Lacks = stillOnTheBranch(svc, carrier.Release.Without)
	} else if where.Stage == "live" {
		where.Lacks = stillOnTheBranch(svc, svc.Stable().GetWithout())
	}
	s.followThroughStages(where, svc, c)
	return where
}

// stillOnTheBranch returns those of some commits that no later one has reverted.
func stillOnTheBranch(svc *state.Service, ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		c := svc.CommitByID(id)
		return c == nil || c.RevertedBy != "" || c.Dropped
	})
}

// runningCarrier returns the rollout that is shipping a commit, or nil.
func runningCarrier(svc *state.Service, c *api.Commit) *api.Rollout {
	if r := svc.Running(); c.ShippedIn == "" && r.GetToSeq() >= c.Seq && !state.Skipped(c) && !slices.Contains(r.Release.Without, c.Id) {
		return r
	} else if r != nil && r.StageIndex == 0 && replaced(svc, c) && svc.ContentsOf(r.Release).Has(c) {
		return r
	}
	return nil
}

// replaced reports whether a commit has shipped, and is still on the branch, but the stable release no longer has it.
func replaced(svc *state.Service, c *api.Commit) bool {
	return c.ShippedIn != "" && !c.Dropped && c.RevertedBy == "" && !svc.ContentsOf(svc.Stable()).Has(c)
}

// shippedRecord returns the newest record under which a commit shipped, or nil. A commit has several records if a force
// push queued it again, as winding the branch back to it does.
func shippedRecord(svc *state.Service, id string) *api.Commit {
	for _, c := range slices.Backward(svc.Commits) {
		if c.Id == id && c.ShippedIn != "" {
			return c
		}
	}
	return nil
}

// withdrawnCarrier returns the rollout in which a commit shipped, if that and all since have been withdrawn. Otherwise it returns nil.
func withdrawnCarrier(svc *state.Service, c *api.Commit) (carrier *api.Rollout) {
	for _, r := range slices.Backward(svc.Rollouts) {
		// A service that has been deleted keeps its rollouts, and numbers its commits afresh.
		if r.Withdrawal == nil || r.Accepted.GetFleetMs() < c.Seen.GetFleetMs() {
			break
		}
		if r.ToSeq >= c.Seq && !slices.Contains(r.Release.Without, c.Id) {
			carrier = r
		}
	}
	return carrier
}

func explainWithdrawal(r *api.Rollout) string {
	what := r.Withdrawal.OrderedBy + " took back"
	if r.Withdrawal.OrderedBy == "unknown" { // The order was lost, and is known only from the hosts' goal.
		what = "was taken back before a restore"
	}
	return fmt.Sprintf("it shipped in rollout %s, which %s; it goes out again with the next commit", r.Id, what)
}

// stageOf names a commit's stage and explains it. The carrier is the rollout that is shipping it, or nil.
func (s statusReader) stageOf(svc *state.Service, c *api.Commit, carrier *api.Rollout) (stage, explanation string) {
	waiting := s.service(svc.Name()).waiting.what
	e, claim, withdrawn := svc.Line().Entry(c), s.builds.ClaimOn(s.now(), svc, c), withdrawnCarrier(svc, c)
	switch {
	case c.RevertedBy != "" && !c.Dropped:
		return "reverted", explainRevert(svc, c)
	case c.Ignored && !c.Dropped:
		return "ignored", "it changes nothing under source.paths"
	case c.ShippedIn != "" && c.Dropped:
		return "dropped", "it shipped in rollout " + c.ShippedIn + ", and then a force push took it off the branch"
	case c.ShippedIn != "" && !replaced(svc, c):
		return "live", "it shipped in rollout " + c.ShippedIn
	case c.ShippedIn != "" && carrier == nil:
		return "held", fmt.Sprintf("it shipped in rollout %s, but the stable build, of rollout %s, lacks it; it goes out again with the next commit",
			c.ShippedIn, svc.Stable().GetRollout())
	case c.Dropped:
		return "dropped", "a force push took it off the branch, or the service has left that branch"
	case svc.CommitByID(svc.Stable().GetCommit()).GetDropped() && svc.ContentsOf(svc.Stable()).Has(c):
		return "live", "it shipped in rollout " + svc.Stable().Rollout + ", with a later commit that is no longer on the branch"
	case carrier != nil:
		return "rolling_out", fmt.Sprintf("rollout %s has opened %d of %d waves, and is waiting for %s",
			carrier.Id, len(carrier.Waves), len(carrier.Policy.WavesPercent), cmp.Or(waiting, "its next step"))
	case withdrawn != nil && c.Hold == nil:
		return "held", explainWithdrawal(withdrawn)
	case e != nil && (e.Failing() || e.Hold != nil || e.Stopped):
		stage, explanation := explainFailure(svc, e)
		if why := s.builds.WhyUnreverted(s.now(), svc, c); why != "" {
			explanation += "\n" + why
		}
		return stage, explanation
	case e != nil && heldFromBefore(svc, e) != nil:
		return "held", explainHold(svc, e)
	case e != nil && e.AwaitsRevert != "":
		return "held", fmt.Sprintf("its build would have a commit that has been reverted, so it ships with the revert, %s", fleet.Short(e.AwaitsRevert))
	case e != nil && e.Provisional && e.Status == judge.Passed:
		return "held", fmt.Sprintf("it has passed without the suspect %s, and ships after that one's first round", fleet.Short(firstInTheWay(svc, e).Id))
	case e != nil && len(e.Lacks) > 0 && !fleet.HoldsCommits(svc.Spec.Source) && !svc.MayPrefetch(c):
		for _, later := range svc.Line() {
			if later.Fault == nil && slices.Contains(svc.Untriable(later), c.Id) {
				return "held", fmt.Sprintf("it cannot be tried by itself, so it may have caused the failure of commit %s, and ships with the fix", fleet.Short(later.Id))
			}
		}
		reverted := svc.CommitByID(c.Without[len(c.Without)-1])
		return "held", fmt.Sprintf("it is on top of %s, and ships without that: by itself, or with commit %s, which reverts it",
			fleet.Short(reverted.GetId()), fleet.Short(reverted.GetRevertedBy()))
	case c.Seq < svc.Floor() && svc.Next == nil && svc.FrozenBecause == "":
		return "held", fmt.Sprintf("a build was rolled back, or the branch rewritten, so it ships only with commit %s or a later one",
			fleet.Short(svc.Commit(svc.Floor()).GetId()))
	case c.Canary != nil && c.Canary.Ended == nil && (svc.Next.GetSeq() <= c.Seq || s.nextIsUntried(svc)):
		return "canary", fmt.Sprintf("group %d of the canaries is trying its build%s", c.Canary.Group, s.service(svc.Name()).train.blockedCanaries(svc))
	case svc.Next.GetSeq() >= c.Seq && s.nextIsUntried(svc) && (e == nil || e.Status != judge.Passed):
		return "canary", fmt.Sprintf("the build that is to carry it, of commit %s, has yet to pass the canaries", fleet.Short(svc.Commit(svc.Next.Seq).Id))
	case svc.Next.GetSeq() >= c.Seq && s.service(svc.Name()).train.hostShortage(svc) == "":
		return "staged", "hosts are fetching the build that will carry it, for the next rollout"
	case c.Built == nil && s.builds.WhyUnbuilt(s.now(), svc, c) != "":
		if claim != nil {
			return "building", claim.Builder + " is trying again, after this: " + s.builds.WhyUnbuilt(s.now(), svc, c)
		}
		return "waiting", s.builds.WhyUnbuilt(s.now(), svc, c)
	case claim != nil && c.Built == nil:
		return "building", claim.Builder + " is building it"
	case c.Built == nil && svc.BuildsElsewhere():
		return explainMissingBuild(svc, c)
	case c.Built == nil:
		return "waiting", "it is waiting for a builder"
	case svc.Running() != nil:
		return "built", fmt.Sprintf("it takes the next train, after rollout %s", svc.Running().Id)
	default:
		return "built", "the train is waiting for " + cmp.Or(waiting, "its next step")
	}
}

// nextIsUntried reports whether hosts are fetching a build that the canaries have yet to clear.
func (s statusReader) nextIsUntried(svc *state.Service) bool {
	canaries := s.service(svc.Name()).canaries
	return svc.Next != nil && canaries.gateTrain(svc) && !canaries.cleared(svc, svc.Line().Entry(svc.Commit(svc.Next.Seq)))
}

// explainMissingBuild says whom a commit is waiting for, when CI has published no build of it.
func explainMissingBuild(svc *state.Service, c *api.Commit) (stage, explanation string) {
	for _, later := range svc.Queue() {
		if slices.Contains(later.OtherCandidates, c.Id) {
			return "held", fmt.Sprintf("CI has published no build of it, so it may have caused the failure of commit %s, and ships with the fix",
				fleet.Short(later.Id))
		}
		if later.Seq > c.Seq && svc.MayPrefetch(later) {
			return "built", fmt.Sprintf("CI has published no build of it, but that of commit %s contains it", fleet.Short(later.Id))
		}
	}
	return "waiting", "it is waiting for CI to publish a build of it, or of a later commit"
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

// explainFailure names the stage of a waiting commit that has failed, and explains it. It is "failed" only if the commit will not
// ship until a person does something.
func explainFailure(svc *state.Service, e *judge.Entry) (stage, explanation string) {
	detail := buildOutput(e.Commit)
	if stage = "building"; e.Status != judge.BuildFailed {
		stage, detail = "canary", ": "+cmp.Or(e.Bar.GetReason(), e.Canary.GetReason(), e.Canaries.Last.GetReason())
	}
	switch incident, fault := svc.IncidentBehind(e), e.Fault; {
	case e.Stopped || e.Hold != nil && e.HoldReason() != api.Hold_REASON_SUSPECT && e.HoldReason() != api.Hold_REASON_LOST:
		return "held", explainHold(svc, e)
	case svc.RevertPending(e.Commit) && e.Revert.Proposal.GetState() == api.Proposal_STATE_OPEN:
		return "failed", fmt.Sprintf("it is the culprit, and is reverted once %s is merged: %s", e.Revert.Proposal.Url, e.CulpritBecause) +
			buildOutput(e.Commit)
	case svc.RevertPending(e.Commit):
		return "failed", "it is the culprit, and is being reverted: " + e.CulpritBecause + buildOutput(e.Commit)
	case e.Revert.GetRefusal() != "":
		return "failed", "it is the culprit, and ships with its fix: " + e.CulpritBecause + buildOutput(e.Commit) + whatEndsAHold(svc, e) +
			"\nIt was not reverted: " + e.Revert.Refusal
	case e.CulpritBecause != "":
		return "failed", "it is the culprit, and ships with its fix: " + e.CulpritBecause + buildOutput(e.Commit) + whatEndsAHold(svc, e)
	case e.HoldReason() == api.Hold_REASON_LOST:
		if e.Status != judge.BuildFailed {
			detail = ": " + e.Trial.GetLastLost().GetSuspect().GetFailure()
		}
		return "held", "it " + fleet.Losses(e.Trial) + detail + whatEndsAHold(svc, e)
	case incident != nil && e.Status != judge.Barred:
		return "held", "it has failed, but so has what passed before, and it is tried again when this incident is over: " + incident.Reason
	case e.HoldReason() == api.Hold_REASON_SUSPECT:
		return stage, "it failed where the branch without it did not, and is on trial" + detail
	case fault != nil && e.Status == judge.Barred:
		if stage = "held"; failsOnTopOfAFault(svc) {
			stage = "failed"
		}
		return stage, explainBarOnTopOf(fault, e) + detail
	case fault != nil && fault.CulpritBecause != "":
		return "held", fmt.Sprintf("it is on top of the culprit %s (%s), and ships with the fix", fleet.Short(fault.Id), fault.Subject) +
			buildOutput(e.Commit)
	case fault != nil:
		return "held", fmt.Sprintf("it is on top of %s (%s), which has failed too", fleet.Short(fault.Id), fault.Subject) + buildOutput(e.Commit)
	case e.Provisional:
		return stage, "it has failed, and is tried again once an earlier commit that failed too has had its round" + detail
	case e.Fixed || e.Parent != nil && e.Parent.Urgency == judge.Blocking && !e.Parent.Failing(),
		e.Status == judge.Barred && e.Parent != nil && e.Parent.Waits:
		return "held", "it has failed, but an earlier commit may be at fault, or a later one may have fixed it" + detail
	case e.Status == judge.BuildFailed && len(e.FailedOn) < 2 && svc.WorthRetrying(e):
		return stage, "it has failed to build once, and will be tried again" + detail
	case e.Status == judge.Barred:
		return "failed", "its build was rejected, and it ships with the next commit that changes the build, or once an admin lifts the bar" + detail
	}
	if e.Status == judge.Failed && len(svc.DueChanges()) > 0 {
		return "held", "it has failed under new settings that have yet to succeed by themselves, and is tried again if they are rejected" + detail
	}
	if others := e.Unbuildable(); len(others) > 0 {
		return "failed", "it has failed, and the fault " + mayHaveBegunIn(others) + ". The failure" + detail
	}
	return "failed", "it has failed, and no earlier commit is known to do better with the same service file" + detail
}

// explainBarOnTopOf is for a commit whose build is barred, and which an earlier commit's fault may excuse.
func explainBarOnTopOf(fault, e *judge.Entry) string {
	text := fmt.Sprintf("it is on top of %s (%s), which has failed too", fleet.Short(fault.Id), fault.Subject)
	if fault.CulpritBecause != "" {
		text = fmt.Sprintf("it is on top of the culprit %s (%s), and ships with the fix", fleet.Short(fault.Id), fault.Subject)
	}
	if e.Build == fault.Build {
		return text + ". It has the same build, which is barred until an admin runs `fleetwave unbar`"
	}
	return text + ". Its own build was rejected"
}

// buildOutput returns the error from a commit's failed build, on a new line. It is empty if the build has not failed.
func buildOutput(c *api.Commit) string {
	if len(c.FailedOn) == 0 {
		return ""
	}
	return "\n" + cmp.Or(c.BuildFailure, c.FirstFailure)
}
