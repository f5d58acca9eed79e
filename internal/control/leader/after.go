package leader

import (
	"cmp"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the leader's part in the order between services. The replicated state keeps that order: see state/after.go.

// mustFollowRollback reports whether a due rollback is a service's next move. Only the ending at a deadline goes first.
func (s *service) mustFollowRollback(svc *state.Service) bool {
	return svc.DueRollback != nil && (svc.Running() == nil || s.Now() < track.GiveUpAt(svc.Running()))
}

func followRollback() rollout.Decision {
	return rollout.Decision{Command: &api.Command{Kind: &api.Command_FollowRollback{FollowRollback: &api.Done{}}}}
}

// waitForLater keeps a service's hosts on what has been rolled back while later services still need that. Their requests would otherwise
// fail. It leaves the hosts half of their time.
func (s *service) waitForLater(svc *state.Service) rollout.Decision {
	ends := fleet.Millis(svc.Lingering.BeganFleetMs+svc.Lingering.LastCallFleetMs) / 2
	for _, later := range s.State.LaterThan(svc) {
		if s.Now() >= ends || !later.IsFollowingRollback() {
			continue
		}
		wait := rollout.Waitf("%s to roll back first", later.Name())
		if behind := s.servingRolledBack(later); later.DueRollback == nil && s.HadTimeForReports() {
			if behind.IsEmpty() {
				continue
			}
			wait.What += ", on " + s.ListHosts(behind)
		}
		return rollout.Decision{Wait: wait.Until(ends), AgainWithin: rollout.Urgently}
	}
	return rollout.Decision{Command: &api.Command{Kind: &api.Command_EndLingering{EndLingering: &api.Done{}}}}
}

// servingRolledBack returns the members that serve a release which the goal no longer names, or may do so, unless they have been excluded.
func (s *service) servingRolledBack(svc *state.Service) *roaring.Bitmap {
	hosts := roaring.And(s.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_SERVES), svc.Members())
	for _, release := range append(fleet.Releases(svc.Goal), svc.Good()...) {
		hosts.AndNot(s.Reports.Hosts(svc.Name(), api.Fact_KIND_SERVES, release.Id))
	}
	return roaring.AndNot(roaring.Or(hosts, s.MayServeUnheard(svc)), s.State.Excluded())
}

// explainAwaited is explain for a commit that waits for an earlier service.
func explainAwaited(svc *state.Service, c *api.Commit) string {
	e := svc.Line().Entry(c)
	awaited := svc.AwaitedBy(e)
	text := fleet.ExplainAwaited(awaited, svc.Name())
	if e.Hold != nil {
		text += ". " + whoWaits(svc, e)
	}
	return text
}

// addWaitForEarlier says in an answer what a commit waits for in earlier services, and for how long it has had a build and done so.
func addWaitForEarlier(where *api.GetCommitResponse, now *api.Stamp, svc *state.Service, c *api.Commit) {
	until := c.LetThrough
	if where.Awaited = svc.AwaitedBy(svc.Line().Entry(c)); where.Awaited != nil {
		until = now
	}
	if stillUnbuilt := c.Built == nil && c.Shipped == nil; until != nil && !stillUnbuilt {
		where.AfterMs = min(where.QueueMs, fleet.ElapsedMs(cmp.Or(c.Built, c.Seen), until))
	}
}
