package rollout

import (
	"cmp"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the leader's part in the order between services. The replicated state keeps that order: see state/after.go.

func followRollback(svc *state.Service) decision {
	return decision{command: &api.Command{Decided: svc.DueRollback.Decided, Kind: &api.Command_FollowRollback{FollowRollback: &api.Done{}}}}
}

// waitForLaterServices keeps a service's hosts on what has been rolled back while later services still need that. Their requests would
// otherwise fail. It takes at most half of the time that the hosts have for their turns, and is the zero wait once it is over.
func (t *term) waitForLaterServices(svc *state.Service) wait {
	ends := fleet.Millis(svc.Turns.BeganFleetMs+svc.Turns.EndsFleetMs) / 2
	if orderedToStop := svc.StopFirstThrough > svc.Stable().GetSequence(); orderedToStop || !svc.LetsLaterGoFirst() || t.now() >= ends {
		return wait{}
	}
	for _, later := range t.state.LaterThan(svc) {
		if !later.FollowsRollback() {
			continue
		}
		if later.DueRollback != nil || !t.hadTimeForReports() {
			return waitf("%s to roll back first", later.Name()).until(ends)
		}
		if behind := t.servingRolledBack(later); !behind.IsEmpty() {
			return waitf("%s to roll back first, on %s, or for `fleetwave hosts exclude`", later.Name(), t.listHosts(behind)).until(ends)
		}
	}
	return wait{}
}

// servingRolledBack returns the hosts, other than excluded ones, that serve a release which the goal no longer names.
func (t *term) servingRolledBack(svc *state.Service) *roaring.Bitmap {
	hosts := roaring.AndNot(t.reports.hostsWithAny(svc.Name(), api.Fact_KIND_SERVES), t.state.Excluded())
	for _, release := range append(fleet.Releases(svc.Goal), svc.Good()...) {
		hosts.AndNot(t.reports.hosts(svc.Name(), api.Fact_KIND_SERVES, release.Id))
	}
	return hosts
}

// waitForEarlier says which commit the train is waiting for in an earlier service.
func waitForEarlier(a *api.Awaited) wait {
	switch {
	case a.Reason != api.Awaited_REASON_NOT_LIVE:
		return waitf("%[1]s, which holds commit %[2]s: see `fleetwave where %[2]s`", a.EarlierService, fleet.Short(a.Commit))
	case a.Withdrawn:
		return waitf("%s, which has rolled back commit %s, to ship its fix or its revert", a.EarlierService, fleet.Short(a.Commit))
	}
	return waitf("commit %s to be live in %s", fleet.Short(a.Commit), a.EarlierService)
}

// onlyAwaits returns what an entry waits for in earlier services, unless it has trouble of its own or is still being built. It may be nil.
func onlyAwaits(svc *state.Service, e *judge.Entry) *api.Awaited {
	if e == nil || !e.Waits {
		return nil
	} else if e.HoldOrder.GetInherited() {
		return e.Awaited
	}
	awaited := svc.Awaits(e)
	beingBuilt := e.Status == judge.Unbuilt && awaited.GetReason() == api.Awaited_REASON_NOT_LIVE && !awaited.GetWithdrawn()
	if e.Failing() || e.Hold != nil || beingBuilt {
		return nil
	}
	return awaited
}

// explainAwaited names the stage of a commit that waits for an earlier service, and explains it.
func explainAwaited(svc *state.Service, e *judge.Entry) (stage, explanation string) {
	a := onlyAwaits(svc, e)
	stage, explanation = "held", fmt.Sprintf("%s, and %s comes after that", fleet.DescribeAwaited(a), svc.Name())
	if a.Reason == api.Awaited_REASON_NOT_LIVE && !a.Withdrawn {
		stage = "built"
	} else if a.Withdrawn && withdrawnCarrier(svc, e.Commit) != nil {
		stage = "withdrawn"
	}
	if e.Hold != nil {
		explanation += ". " + whoWaits(e)
	}
	return stage, explanation
}

// addWaitForEarlier says in an answer what a commit waits for in earlier services, and for how long it has had a build and done so.
func addWaitForEarlier(where *api.GetCommitResponse, now *api.Stamp, svc *state.Service, c *api.Commit) {
	until := c.LetThrough
	if e := svc.Line().Entry(c); e != nil && e.Waits && svc.Awaits(e) != nil {
		where.Awaited, until = svc.Awaits(e), now
	}
	if stillUnbuilt := c.Built == nil && c.Shipped == nil; until != nil && !stillUnbuilt {
		where.AfterMs = min(where.QueueMs, max(0, until.FleetMs-cmp.Or(c.Built, c.Seen).FleetMs))
	}
}
