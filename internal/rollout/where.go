package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/ledger"
)

// Where says how far a commit has come, and where its time went. The caller may keep the answer.
func (l *Leader) Where(now *api.Stamp, svc *ledger.Service, c *api.Commit) *api.GetCommitResponse {
	l.now = now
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

// hostsRunning returns the hosts that are healthy on a release that contains the commit.
func (l *Leader) hostsRunning(svc *ledger.Service, c *api.Commit) *roaring.Bitmap {
	hosts := roaring.New()
	for _, release := range fleet.Releases(svc.Goal) {
		if tip := svc.CommitByID(release.Commit); tip.GetSeq() == c.Seq || tip.GetSeq() > c.Seq && !c.Dropped {
			hosts.Or(l.census.hosts(svc.Name(), api.Fact_KIND_HEALTHY, release.Id))
		}
	}
	return hosts
}

func (l *Leader) stageOf(svc *ledger.Service, c *api.Commit, carrier *api.Rollout) (stage, explanation string) {
	waiting := l.lane(svc.Name()).waiting.what
	culprit, claim, undone := culpritBefore(svc, c), l.claimOn(svc, c), svc.Latest()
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
	case culprit != nil && c.Built != nil && !l.fixedBetween(svc, culprit, c): // Until it is built it may be the fix.
		return "held", fmt.Sprintf("it is on top of the culprit %s (%s), and ships with the fix",
			fleet.Short(culprit.Id), culprit.Subject) + suffix(c.BuildFailure)
	case c.BuildFailure != "":
		return "failed", "it does not build, and ships with the first later commit that does" + suffix(c.BuildFailure)
	case svc.Barred(c.Build) != nil:
		return "held", "its build was rejected, and it ships with the fix: " + svc.Barred(c.Build).Reason
	case svc.Next.GetSeq() >= c.Seq:
		return "staged", "hosts are fetching the build that will carry it, for the next rollout"
	case claim != nil && c.Built == nil:
		return "building", claim.builder + " is building it"
	case c.Built == nil:
		return "waiting", "it is waiting for a builder"
	case svc.Running() != nil:
		return "built", fmt.Sprintf("it takes the next train, after rollout %s", svc.Running().Id)
	default:
		return "built", "the train is waiting for " + cmp.Or(waiting, "its next step")
	}
}

// fixedBetween reports whether a commit that broke the build has been followed, by c at the latest, by one that builds.
func (l *Leader) fixedBetween(svc *ledger.Service, culprit, c *api.Commit) bool {
	return culprit.BuildFailure != "" && slices.ContainsFunc(svc.Queue(), func(later *api.Commit) bool {
		return later.Seq > culprit.Seq && later.Seq <= c.Seq && later.Build != ""
	})
}

func suffix(detail string) string {
	if detail == "" {
		return ""
	}
	return "\n" + detail
}

// divideTime splits the time since a commit was seen. What is not building, moving, starting or baking is queueing.
func (l *Leader) divideTime(where *api.GetCommitResponse, svc *ledger.Service, c *api.Commit, r *api.Rollout) {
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
