package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// WhereInAll finds a commit in each of the services, by the start of its id. The answer is about the service in which
// the commit has fared worst, and lists the others.
func (l *Leader) WhereInAll(now *api.Stamp, services []*state.Service, prefix string) (*api.GetCommitResponse, error) {
	var all []*api.GetCommitResponse
	var having, lacking []*state.Service
	notFound := &state.Rejection{Kind: state.NotFound, Message: "there are no services yet"}
	for _, svc := range services {
		c, err := svc.FindCommit(prefix)
		if err == nil {
			all, having = append(all, l.Where(now, svc, c)), append(having, svc)
		} else if rejection, ok := errors.AsType[*state.Rejection](err); ok && rejection.Kind == state.NotFound {
			notFound, lacking = rejection, append(lacking, svc)
		} else {
			return nil, err
		}
	}
	if len(all) == 0 {
		return nil, notFound
	}

	for _, svc := range lacking {
		for i, other := range having {
			if c := all[i].Commit; willSee(svc, other, c) {
				all = append(all, &api.GetCommitResponse{
					Service: svc.Name(), Commit: &api.Commit{Id: c.Id, Subject: c.Subject, Author: c.Author},
					Stage: "waiting", Explanation: cmp.Or(l.sourceTrouble(svc), "no builder has seen it for this service yet"),
					HostCount: uint32(count(l.state.Members(svc))),
				})
				break
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *api.GetCommitResponse) int { return cmp.Compare(fortune(a), fortune(b)) })
	all[0].Others = slices.Clone(all[1:])
	return all[0], nil
}

// willSee reports whether a service follows the same branch as another, and has yet to come to that one's commit c.
func willSee(svc, other *state.Service, c *api.Commit) bool {
	mine, theirs := svc.Spec.Source, other.Spec.Source
	if mine == nil || c.Dropped || mine.Repository != theirs.GetRepository() || mine.Branch != theirs.GetBranch() {
		return false
	}
	if head := other.CommitByID(svc.Head); head != nil {
		return head.Seq < c.Seq
	}
	// Its head is unknown to the other service, so it is either ahead of that one or from before that one began.
	return svc.CommitByID(other.Head) == nil && (len(svc.Commits) == 0 ||
		svc.Commits[len(svc.Commits)-1].Seen.FleetMs < other.Commits[0].Seen.FleetMs)
}

// fortune orders the stages of a commit: those at which it has failed, then those on the way, then live.
func fortune(where *api.GetCommitResponse) int {
	switch where.Stage {
	case "failed", "dropped":
		return 0
	case "live":
		return 2
	}
	return 1
}

// Where says how far a commit has come, and where its time went. The caller may keep the answer.
func (l *Leader) Where(now *api.Stamp, svc *state.Service, c *api.Commit) *api.GetCommitResponse {
	l.now = now
	if c.Dropped {
		c = cmp.Or(shippedRecord(svc, c.Id), c)
	}
	where := &api.GetCommitResponse{Service: svc.Name(), Commit: proto.CloneOf(c), HostCount: uint32(count(l.state.Members(svc)))}

	var carrier *api.Rollout
	if c.ShippedIn != "" {
		_, carrier, _ = l.state.FindRollout(c.ShippedIn)
	} else if r := svc.Running(); r.GetToSeq() >= c.Seq && !c.Dropped {
		carrier = r
	}
	where.Rollout = cmp.Or(carrier.GetId(), c.ShippedIn)
	where.LiveHosts = uint32(count(l.hostsRunning(svc, c)))
	where.Stage, where.Explanation = l.stageOf(svc, c, carrier)
	l.divideTime(where, svc, c, carrier)
	return where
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

// hostsRunning returns the hosts that are healthy on a release that contains the commit.
func (l *Leader) hostsRunning(svc *state.Service, c *api.Commit) *roaring.Bitmap {
	hosts := roaring.New()
	for _, release := range fleet.Releases(svc.Goal) {
		if tip := svc.CommitByID(release.Commit); tip.GetSeq() == c.Seq || tip.GetSeq() > c.Seq && !c.Dropped {
			hosts.Or(l.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, release.Id))
		}
	}
	return hosts
}

func (l *Leader) stageOf(svc *state.Service, c *api.Commit, carrier *api.Rollout) (stage, explanation string) {
	waiting := l.lane(svc.Name()).waiting.what
	culprit, claim, undone := culpritBefore(svc, c), l.claimOn(svc, c), svc.Latest()
	failedItself := c.BuildFailure != "" || barOn(svc, c) != nil
	switch {
	case c.ShippedIn != "" && c.Dropped:
		return "dropped", "it shipped in rollout " + c.ShippedIn + ", and then a force push took it off the branch"
	case c.ShippedIn != "":
		return "live", "it shipped in rollout " + c.ShippedIn
	case c.Dropped:
		return "dropped", "a force push took it off the branch"
	case carrier != nil:
		return "rolling_out", fmt.Sprintf("rollout %s has opened %d of %d waves, and is waiting for %s",
			carrier.Id, len(carrier.Waves), len(carrier.Policy.WavesPercent), cmp.Or(waiting, "its next step"))
	case undone.GetWithdrawal() != nil && undone.ToSeq >= c.Seq:
		return "held", fmt.Sprintf("it shipped in rollout %s, which %s took back; it goes out again with the next commit",
			undone.Id, undone.Withdrawal.OrderedBy)
	case culprit == c:
		return "failed", "it is the culprit, and ships with its fix: " + c.CulpritBecause + suffix(c.BuildFailure)
	case culprit != nil && failedItself && !l.fixedBetween(svc, culprit, c): // Until it has failed it may be the fix.
		return "held", fmt.Sprintf("it is on top of the culprit %s (%s), and ships with the fix",
			fleet.Short(culprit.Id), culprit.Subject) + suffix(c.BuildFailure)
	case c.BuildFailure != "":
		return "failed", "it does not build, and ships with the first later commit that does" + suffix(c.BuildFailure)
	case svc.Barred(c.Build) != nil:
		return "held", "its build was rejected, and it ships with the fix: " + svc.Barred(c.Build).Reason
	case svc.Next.GetSeq() >= c.Seq && l.lackedHosts(svc) == "":
		return "staged", "hosts are fetching the build that will carry it, for the next rollout"
	case claim != nil && c.Built == nil:
		return "building", claim.builder + " is building it" + afterFailure(c)
	case c.Built == nil:
		return "waiting", "it is waiting for a builder" + afterFailure(c)
	case svc.Running() != nil:
		return "built", fmt.Sprintf("it takes the next train, after rollout %s", svc.Running().Id)
	default:
		return "built", "the train is waiting for " + cmp.Or(waiting, "its next step")
	}
}

// fixedBetween reports whether a commit that broke the build has been followed, by c at the latest, by one that builds.
func (l *Leader) fixedBetween(svc *state.Service, culprit, c *api.Commit) bool {
	return culprit.BuildFailure != "" && slices.ContainsFunc(svc.Queue(), func(later *api.Commit) bool {
		return later.Seq > culprit.Seq && later.Seq <= c.Seq && later.Build != ""
	})
}

// afterFailure says why a commit is being built a second time, if it is.
func afterFailure(c *api.Commit) string {
	if len(c.FailedOn) == 0 {
		return ""
	}
	return ", to see whether a failure on " + c.FailedOn[0] + " repeats" + suffix(c.FirstFailure)
}

func suffix(detail string) string {
	if detail == "" {
		return ""
	}
	return "\n" + detail
}

// divideTime splits the time since a commit was seen. What is not building, moving, starting or baking is queueing.
func (l *Leader) divideTime(where *api.GetCommitResponse, svc *state.Service, c *api.Commit, r *api.Rollout) {
	end := cmp.Or(c.Shipped, l.now).FleetMs
	built := cmp.Or(svc.Commit(r.GetToSeq()), c)
	where.BuildMs = built.BuildTookMs
	if claim := l.claimOn(svc, built); claim != nil && built.Built == nil {
		where.BuildMs = (l.time() - claim.since).Milliseconds()
	}

	if r != nil {
		// Each wave starts until it is reached, and bakes until the next opens. Before the first, the build is moving.
		until := end
		for _, wave := range slices.Backward(r.Waves) {
			reached := until
			if wave.Reached != nil {
				reached = wave.Reached.FleetMs
			}
			where.BakeMs += until - reached
			where.StartMs += reached - wave.Opened.FleetMs
			until = wave.Opened.FleetMs
		}
		where.TransferMs = until - r.Accepted.FleetMs
	}
	where.QueueMs = max(0, end-c.Seen.FleetMs-where.BuildMs-where.TransferMs-where.StartMs-where.BakeMs)
}
