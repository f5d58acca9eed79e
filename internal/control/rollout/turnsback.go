package rollout

import (
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides whose turn it is to leave a release that has been rolled back.

// keptInAHurry is how many replicas a shard keeps while a rollback is behind time.
const keptInAHurry = 1

// NextTurnBack returns the next step of a rollback in which hosts take turns. Hosts that are not healthy need no turn and go
// back by themselves, but they use up the bound while they do.
func (t *Term) NextTurnBack(svc *state.Service) Decision {
	turns := svc.Turns
	began, ends := fleet.Millis(turns.BeganFleetMs), fleet.Millis(turns.EndsFleetMs)
	waiting, admitted := roaring.AndNot(fleet.Hosts(turns.Waiting), svc.Drained()), fleet.Hosts(turns.Admitted)
	lingering := roaring.New() // the waiting hosts that are healthy on a release that is being left
	for _, release := range turns.Leaving {
		lingering.Or(roaring.And(waiting, t.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, release)))
	}
	live := t.trackerOf(svc)
	switching := live.replicas.unavailable(svc, roaring.And(svc.CountedOrPinned(), t.stagesTakingTurns(svc)))

	// The turns end with the last host's switch, so that the next rollout does not add to it. They do not wait for a host that
	// cannot run the stable release, since the next rollout may be what mends it. But until then such a host uses up the bound.
	onTheirWay := roaring.FastAnd(switching, roaring.Or(admitted, waiting), t.Reports.Present())
	onTheirWay.AndNot(t.reportedOfStable(svc, api.Fact_KIND_HEALTHY, (*api.Release).GetId))
	onTheirWay.AndNot(t.reportedOfStable(svc, api.Fact_KIND_KEEPS_FAILING, (*api.Release).GetRollout))
	finished := lingering.IsEmpty() && onTheirWay.IsEmpty() && t.allAccountedFor(waiting)
	// Silent hosts go back at once if they return after the turns, so those go on while that could take a shard below min_healthy.
	spared := func() bool {
		silent := roaring.AndNot(roaring.And(waiting, svc.Members()), t.Reports.Present())
		// A host that is out of the count may still be serving. But a dead shard that has been excluded must not prolong every rollback.
		silent.AndNot(t.presence.silent.joinedBy(roaring.And(silent, t.State.Excluded()), began))
		isNeededBy := func(program *state.Service) bool {
			r := t.Tracker(program.Name()).replicas
			r.look(program)
			return !r.floors(boundsBack(program, math.MaxInt)).needed(roaring.And(silent, r.members)).IsEmpty()
		}
		return live.replicas.floors(boundsBack(svc, math.MaxInt)).needed(silent).IsEmpty() && !slices.ContainsFunc(t.programsSharingTurns(svc), isNeededBy)
	}
	if (finished && live.silentAreSpared.get(live.replicas, spared)) || t.Now() >= ends {
		return Decision{Command: letSwitch(roaring.New())}
	}

	d := Decision{Wait: Waitf("hosts to take their turns to roll back, under rollout.max_unavailable: %d switching, %d waiting",
		fleet.Count(switching), fleet.Count(lingering)).Until(ends), AgainWithin: Urgently}
	choice := live.turnsBack.get(live.replicas, func() turnChoice {
		budget := t.budgetOfTurns(svc, svc.Bounds().MaxUnavailable, boundsBack(svc, math.MaxInt), switching)
		c := turnChoice{chosen: roaring.New(), needed: budget.needed(lingering)}
		if live.replicas.tooSoon(svc) {
			return c
		}
		c.chosen = t.withinProgramsBounds(svc, budget.choose(t.programsHaveRoomFor(svc, lingering)))
		c.chosen.Or(live.replicas.hurry(svc, lingering, c.chosen, fleet.Count(waiting)+fleet.Count(admitted), began, ends))
		return c
	})
	if !choice.needed.IsEmpty() {
		d.Wait.What += " (" + t.State.Host(choice.needed.Minimum()).Name + ": " + t.whyNeeded(svc, choice.needed.Minimum()) + ")"
	}
	if !choice.chosen.IsEmpty() {
		d.Command = letSwitch(choice.chosen)
	}
	return d
}

// hurry returns more of a rollback's lingering hosts than those chosen, if it is behind time. The bounds yield to the deadline: no more
// of all its hosts may be left than an even pace would leave by now. A shard's last replica waits until the turns end.
func (r *replicas) hurry(svc *state.Service, lingering, chosen *roaring.Bitmap, all int, began, ends time.Duration) *roaring.Bitmap {
	mayBeLeft := all - int(float64(all)*float64(r.Now()-began)/float64(ends-began))
	if fleet.Count(lingering)-fleet.Count(chosen) <= mayBeLeft {
		return roaring.New()
	}
	budget, others := r.hurriedBudget(svc), roaring.AndNot(lingering, chosen)
	budget.places = fleet.Count(lingering) - mayBeLeft
	budget.choose(chosen)
	hurried := budget.choose(r.fitPrograms(svc, chosen, others, (*replicas).hurriedBudget, (*turnBudget).take))
	r.promiseTurns(svc, others, roaring.Or(chosen, hurried))
	return hurried
}

// hurriedBudget is what is left of a service's bounds in a rollback that is behind time.
func (r *replicas) hurriedBudget(svc *state.Service) *turnBudget {
	return r.floors(boundsBack(svc, keptInAHurry))
}

// allAccountedFor reports whether each of the hosts is either reporting or has been silent for some time. Hosts that are only
// moving to another relay, or to a new leader, must not be taken for gone.
func (t *Term) allAccountedFor(hosts *roaring.Bitmap) bool {
	absent := t.Reports.Absent()
	if absent == nil || !t.HadTimeForReports() {
		return false
	}
	return roaring.AndNot(roaring.And(hosts, t.State.AllHosts()), roaring.Or(absent, t.Reports.Present())).IsEmpty()
}

// boundsBack returns the bounds of a rollback, with so many replicas kept at most. A host that starts the stable release beside its
// program goes on serving, and so is not kept on a bad build for its shard's sake.
func boundsBack(svc *state.Service, mostKept int) []fleet.LabelBound {
	main := svc.Main()
	stopsFirst := func(r *api.Release) bool { return r.GetRun().GetReplace() == api.Run_REPLACE_STOP_FIRST }
	leftByStop := func(recall *api.Recall) bool {
		return slices.Contains(svc.Turns.GetLeaving(), recall.Release) && stopsFirst(main.Rollout(recall.Rollout).GetRelease())
	}
	orderedOut := main.Goal.GetStopFirstThrough() != 0 || main.Goal.GetForbidsSharing()
	if !orderedOut && !slices.ContainsFunc(fleet.Releases(main.Goal), stopsFirst) && !slices.ContainsFunc(main.Recalls, leftByStop) {
		mostKept = 0
	}
	bounds := fleet.LabelBounds(svc.Bounds())
	for i := range bounds {
		bounds[i].Keep = min(bounds[i].Keep, mostKept)
	}
	return bounds
}

// reportedOfStable returns the hosts that report a fact about the stable release of their own stage, or that of their pin.
func (t *Term) reportedOfStable(svc *state.Service, kind api.Fact_Kind, subject func(*api.Release) string) *roaring.Bitmap {
	all := roaring.New()
	for _, holding := range svc.Holdings() {
		all.Or(roaring.And(holding.Hosts, t.Reports.Hosts(svc.Name(), kind, subject(holding.Release))))
	}
	return all
}
