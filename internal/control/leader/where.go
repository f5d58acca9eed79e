package leader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// WhereInAll finds a commit, by a prefix of its id, in each of the services. The answer is about the service in which the
// commit is doing worst, and lists the others.
func (s statusReader) WhereInAll(now *api.Stamp, services []*state.Service, prefix string) (*api.GetCommitResponse, error) {
	var all []*api.GetCommitResponse
	var having, lacking []*state.Service
	notFound := &rejection.Error{Kind: rejection.NotFound, Message: "there are no services yet"}
	for _, svc := range services {
		c, err := svc.FindShownCommit(prefix)
		if err == nil {
			all, having = append(all, s.Where(now, svc, svc.RevertedInside(c, prefix))), append(having, svc)
		} else if refusal, ok := errors.AsType[*rejection.Error](err); ok && refusal.Kind == rejection.NotFound {
			notFound, lacking = refusal, append(lacking, svc)
		} else {
			return nil, err
		}
	}
	if len(all) == 0 {
		for _, svc := range lacking {
			if problem := s.Builds.SourceProblem(s.Now(), svc); problem != "" {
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
					Stage: fleet.CommitWaiting, Reason: api.CommitState_REASON_AWAITS_BUILDER,
					Explanation: cmp.Or(s.Builds.SourceProblem(s.Now(), svc), "no builder has seen it for this service yet"),
					HostCount:   uint32(fleet.Count(svc.Members())),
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
	case fleet.CommitFailed, fleet.CommitDropped, fleet.CommitReverted:
		return 0
	case fleet.CommitLive:
		return 3
	case fleet.CommitIgnored:
		return 4
	}
	if where.Awaited != nil {
		return 2 // The earlier service has more to say.
	}
	return 1
}

// Where says how far a commit has come, and where its time went. The caller may keep the answer.
func (s statusReader) Where(now *api.Stamp, svc *state.Service, c *api.Commit) *api.GetCommitResponse {
	where := s.Stage(now, svc, c)
	c = where.Commit
	where.Commit, where.ForgeTrouble = proto.CloneOf(c), svc.Forge.GetTrouble()
	if tip := svc.ExplainWaitingTip(); tip != "" && !strings.Contains(where.Explanation, svc.WaitForTip()) {
		where.Explanation += "\n" + tip // Whatever its stage, the commit may be about to leave the branch.
	}
	if unknown := branch.ExplainUnknownNeeds(c); unknown != "" {
		where.Explanation += "\n" + unknown
	}
	if c.ShippedIn == "" && !c.Ignored && !c.Dropped && c.RevertedBy == "" {
		where.Shortage = proto.CloneOf(s.shortage(svc))
	}
	hasIt := func(release *api.Release) bool { return svc.ContentsOf(release).Has(c) }
	returning := s.Returning(svc, hasIt)
	live, canaries := roaring.Or(s.Reports.HealthyOn(svc, hasIt), returning), svc.Canaries()
	live.And(svc.Members())
	where.HostCount, where.LiveHosts = uint32(fleet.Count(svc.Members())), uint32(fleet.Count(live))
	where.CanaryHosts, where.LiveCanaryHosts = uint32(fleet.Count(canaries)), uint32(live.AndCardinality(canaries))
	if among := svc.Pinned(); where.Stage == fleet.CommitUnknown || !among.IsEmpty() {
		if where.Stage == fleet.CommitUnknown {
			among = roaring.AndNot(svc.Members(), canaries)
		}
		unsure := s.Reports.HealthyOn(svc, func(release *api.Release) bool { return svc.ContentsOf(release).CannotTell(c) })
		where.UnknownHosts = uint32(unsure.AndCardinality(among))
	}
	keeping := roaring.New() // the hosts that return to a release which has it too
	for _, holding := range svc.Holdings() {
		if hasIt(holding.Release) {
			keeping.Or(holding.Hosts)
		}
	}
	if where.Stage == fleet.CommitLive || where.Stage == fleet.CommitRollingOut {
		where.Explanation += fleet.Suffix("\n", s.explainPins(svc, c)) + s.explainEarlierPins(svc, c)
	}
	if hasIt(svc.Stable()) {
		keeping.Or(canaries)
	}
	where.Returning = s.SomeHosts(roaring.AndNot(returning, keeping))
	where.Unreturned = s.SomeHosts(roaring.AndNot(s.Unreturned(svc, hasIt), keeping))
	times := s.Times(now, svc, c)
	where.QueueMs, where.BuildMs, where.TransferMs, where.StartMs, where.BakeMs = times.QueueMs, times.BuildMs, times.TransferMs, times.StartMs, times.BakeMs
	addWaitForEarlier(where, now, svc, c)
	where.RunsOnce = svc.RunsOnce()
	return where
}

// Stage is the part of Where that is cheap: it leaves out hosts and times. The commit in the answer is not a copy.
func (s statusReader) Stage(now *api.Stamp, svc *state.Service, c *api.Commit) *api.GetCommitResponse {
	s.Stamp, c = now, svc.RecordInForce(c)
	st := svc.StateOf(c, activity{s, svc})
	where := &api.GetCommitResponse{
		Service: svc.Name(), Commit: c, Stage: st.Stage, Reason: st.Reason, Explanation: s.explain(svc, c, st), Rollout: c.ShippedIn,
	}
	var release *api.Release // the newest that has the commit
	switch st.Reason {
	case api.CommitState_REASON_IN_ROLLOUT:
		where.Rollout, release = st.Rollout, svc.Running().Release
	case api.CommitState_REASON_ENTERING_STAGE:
		where.Rollout = st.Rollout
		fallthrough
	case api.CommitState_REASON_SHIPPED, api.CommitState_REASON_SHIPPED_UNDER_DROPPED_COMMIT, api.CommitState_REASON_AT_GATE:
		release = svc.Stable()
	}
	if where.Lacks = stillOnTheBranch(svc, release.GetWithout()); len(where.Lacks) > 0 {
		where.BuiltFrom = release.BuiltFrom
	}
	for i, stage := range svc.Spec.Stages {
		in := &api.CommitInStage{Name: stage.Name, State: fleet.CommitNotReached}
		if st.Reason == api.CommitState_REASON_DECISIONS_LOST || st.Stage == fleet.CommitUnknown && st.InStage == "" && i == 0 {
			in.State = fleet.CommitUnknown
		} else if mayBeOnHosts(st) {
			in = s.inStage(svc, i, c)
		}
		where.Stages = append(where.Stages, in)
	}
	return where
}

func mayBeOnHosts(st *api.CommitState) bool {
	return slices.Contains([]string{fleet.CommitRollingOut, fleet.CommitAtGate, fleet.CommitLive, fleet.CommitWithdrawn, fleet.CommitUnknown}, st.Stage)
}

// WithState returns a copy of a commit that says what state it is in.
func (s statusReader) WithState(now *api.Stamp, svc *state.Service, c *api.Commit) *api.Commit {
	s.Stamp = now
	shown := proto.CloneOf(c)
	shown.State = svc.StateOf(c, activity{s, svc})
	shown.State.Summary, _, _ = strings.Cut(s.explain(svc, svc.RecordInForce(c), shown.State), "\n")
	return shown
}

// activity is the state.Activity of one service.
type activity struct {
	statusReader
	svc *state.Service
}

func (a activity) IsBuilding(c *api.Commit) bool { return a.Builds.ClaimOn(a.Now(), a.svc, c) != nil }

func (a activity) LacksHosts() bool { return a.service(a.svc.Name()).train.HostShortage(a.svc) != "" }

func (a activity) NextIsUntried() bool {
	svc, canaries := a.svc, a.service(a.svc.Name()).train.Canaries
	return svc.Next != nil && canaries.GateTrain(svc) && !canaries.Cleared(svc, svc.Line().Entry(svc.Commit(svc.Next.Seq)))
}

// inStage says where the oldest release that has a commit is, with respect to one stage.
func (s statusReader) inStage(svc *state.Service, stage int, c *api.Commit) *api.CommitInStage {
	place := svc.PlaceInStage(stage, c)
	in := &api.CommitInStage{Name: svc.Spec.Stages[stage].Name, State: place.Stage, Build: place.Release.GetBuild()}
	if place.Waiting != nil {
		gate := s.gateStatus(svc, stage, place.Waiting)
		in.WaitingFor, in.NeedsApproval = gate.WaitingFor, gate.NeedsApproval
	} else if place.Release == nil && stage > 0 {
		in.WaitingFor = "the next release to succeed in stage " + svc.Spec.Stages[stage-1].Name
	}
	return in
}

func stageNamed(svc *state.Service, name string) int {
	return slices.IndexFunc(svc.Spec.Stages, func(stage *api.RolloutStage) bool { return stage.Name == name })
}

// stillOnTheBranch returns those of some commits that no later one has reverted.
func stillOnTheBranch(svc *state.Service, ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		c := svc.CommitByID(id)
		return c == nil || c.RevertedBy != "" || c.Dropped
	})
}
