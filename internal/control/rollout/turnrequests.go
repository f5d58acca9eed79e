package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host asks for a turn when it has a reason of its own to stop a healthy program: it has given up on new data or takes a second look at
// that, its labels have changed, or it leaves its fallback. This file grants those turns, from the same budget as any other.

// A dataRecall has the hosts that have yet to come back from a rollback of some data that a program reads.
type dataRecall struct {
	hosts           *roaring.Bitmap
	all             int
	began, lastCall time.Duration
}

// answerRequests returns the grants to give or to end. It has no other changes.
func (d *deferrals) answerRequests(svc *state.Service) turnChanges {
	requests := d.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_ASKS_FOR_TURN)
	if requests.IsEmpty() && svc.GrantedHosts == nil {
		return turnChanges{}
	}
	recalls := d.dataRecalls(svc)
	c := turnChanges{due: true, grantsEnded: d.grantsToEnd(svc, requests, recalls), granted: roaring.New()}
	if !c.grantsEnded.IsEmpty() {
		d.quietUntil = d.Now() + fleet.PermitDrain + fleet.ReportEvery
		return c
	}
	budget := d.idleBudget(svc)
	c.needed = budget.needed(d.asking)
	if d.tooSoon(svc) {
		return c
	}
	c.granted = d.withinProgramsBounds(svc, budget.choose(d.programsHaveRoomFor(svc, d.asking)))
	for _, recall := range recalls {
		behind := roaring.And(d.asking, recall.hosts)
		if d.Now() < recall.lastCall {
			behind = d.hurry(svc, behind, c.granted, recall.all, recall.began, recall.lastCall)
		}
		c.granted.Or(behind)
	}
	c.granted.Or(roaring.AndNot(requests, roaring.Or(d.members, svc.Granted()))) // Canaries are no replicas.
	return c
}

// grantsToEnd returns the hosts that are done with their grants, and those that have yet to use them and can no longer be spared.
func (d *deferrals) grantsToEnd(svc *state.Service, requests *roaring.Bitmap, recalls []dataRecall) *roaring.Bitmap {
	granted := svc.Granted()
	unused := roaring.FastAnd(granted, d.members, roaring.Or(requests, roaring.AndNot(granted, d.Reports.Present())))
	d.witnesses.unusedTurns.Or(unused)

	done := roaring.AndNot(granted, roaring.Or(requests, roaring.AndNot(d.switching.hosts, d.healthy)))
	hurried, overdue := roaring.New(), roaring.New()
	for _, recall := range recalls {
		if hurried.Or(recall.hosts); d.Now() >= recall.lastCall {
			overdue.Or(recall.hosts)
		}
	}
	floors, lowestFloors := d.floors(fleet.LabelBounds(svc.TurnPolicy())), d.hurriedBudget(svc)
	return roaring.Or(done, filter(roaring.AndNot(unused, overdue), func(host uint32) bool {
		if hurried.Contains(host) {
			return !lowestFloors.canSpare(host)
		}
		return !floors.canSpare(host)
	}))
}

// dataRecalls returns the rollbacks of a program's data that some host has yet to follow. Their deadlines outrank the bounds.
func (t *Term) dataRecalls(program *state.Service) (recalls []dataRecall) {
	for _, data := range t.State.Services() {
		if data.Deleted || len(data.Recalls) == 0 || !fleet.IsDataService(data.Spec.GetRun()) || !program.Reads(data) {
			continue
		}
		for _, recall := range data.Recalls {
			if left := t.Tracker(data.Name()).Rollbacks.byRecall[keyOf(recall)]; left != nil && !left.all.IsEmpty() && !recall.Superseded {
				recalls = append(recalls, dataRecall{
					hosts: roaring.And(left.all, t.HostsOffGoal(data)), // The recall is narrowed only now and then.
					all:   fleet.Count(data.Members()), lastCall: fleet.Millis(recall.LastCallFleetMs),
					began: fleet.Millis(min(recall.DueFleetMs-data.Spec.Policy.RollbackDeadlineMs, recall.LastCallFleetMs-1)),
				})
			}
		}
	}
	return recalls
}
