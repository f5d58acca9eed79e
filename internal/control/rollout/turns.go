package rollout

import (
	"math"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides whose turn it is to switch in a wave or a rollback, in a service with rollout.max_unavailable. Under a bound that keeps
// no replica, a host is unavailable from when it is given its turn until it reports that it is healthy again, so one that falls silent
// meanwhile keeps its place. So is a host that is down for any other reason.

// keptInAHurry is how many replicas a shard keeps while a rollback is behind time.
const keptInAHurry = 1

// A turnChoice has the hosts that get their turns now, and those that their shards cannot spare. A replica that is chosen while it
// is down is deferred too: if its old program comes back first, to stop that takes a turn.
type turnChoice struct{ chosen, needed, deferred *roaring.Bitmap }

// budgetOfTurns is the budget for the stages in which hosts take turns.
func (t *term) budgetOfTurns(svc *state.Service, total *api.Amount, bounds []fleet.LabelBound, unavailable *roaring.Bitmap) *turnBudget {
	return t.service(svc.Name()).replicas.budget(total, bounds, roaring.AndNot(t.stagesTakingTurns(svc), t.state.Canaries(svc)), unavailable)
}

// first returns up to n hosts of a set.
func first(hosts *roaring.Bitmap, n int) []uint32 {
	return hosts.ToArray()[:max(0, min(n, count(hosts)))]
}

func letSwitch(hosts *roaring.Bitmap) *api.Command {
	return &api.Command{Kind: &api.Command_LetSwitch{LetSwitch: fleet.EncodeHosts(hosts)}}
}

// waitingForTurn returns the members that a wave has reached, and that have not been given their turn.
func (p *progress) waitingForTurn() *roaring.Bitmap {
	if len(p.Waves) == 0 || p.svc.Turns == nil {
		return roaring.New()
	}
	waiting := roaring.AndNot(state.Hosts(p.svc.Turns.Waiting), p.state.SetAside(p.svc))
	if !state.InLastWave(p.Rollout) {
		waiting.And(state.Hosts(p.svc.WaveHosts))
	}
	return waiting
}

// down returns the counted hosts that report, and have nothing healthy.
func (p *progress) down() *roaring.Bitmap {
	return roaring.AndNot(p.present, p.reports.hostsWithAny(p.Service, api.Fact_KIND_HEALTHY))
}

// neededInWaves returns the hosts that a wave has reached, and that their shards cannot spare.
func (p *progress) neededInWaves() *roaring.Bitmap {
	if p.turns.value.needed == nil {
		return roaring.New()
	}
	return roaring.And(p.turns.value.needed, p.waiting)
}

// nextTurn returns the next step of a wave in which hosts are ready to switch and waiting for their turn, or false if none is.
func (p *progress) nextTurn() (decision, bool) {
	if p.waiting.IsEmpty() {
		return decision{}, false
	}
	candidates := roaring.And(p.waiting, p.reported(api.Fact_KIND_HOLDS, p.Release.Build))
	// After a single failure only a second host may follow, until that has shown whether the build is at fault.
	second := p.secondHosts()
	awaitsSecond := !second.IsEmpty() && !p.outlastedFailure(second)
	switch {
	case awaitsSecond && !second.Intersects(p.assigned):
		candidates = roaring.BitmapOf(first(roaring.And(candidates, second), 1)...)
	case awaitsSecond || p.cannotSucceed():
		return decision{}, false
	}
	if candidates.IsEmpty() {
		return decision{}, false
	}

	switching := roaring.And(state.Hosts(p.svc.Turns.Admitted), roaring.Or(p.counted, p.reports.Present()))
	replicas := p.term.service(p.Service).replicas
	switching.And(roaring.AndNot(p.state.Members(p.svc), roaring.Or(p.state.SetAside(p.svc), replicas.steady)))
	switching.Or(p.down())
	choice := p.turns.get(replicas, func() turnChoice {
		budget := p.budgetOfTurns(p.svc, p.Policy.MaxUnavailable, fleet.LabelBounds(p.Policy), switching)
		c := turnChoice{chosen: roaring.New(), needed: budget.needed(roaring.And(p.waiting, replicas.healthy))}
		if replicas.tooSoon(p.svc) {
			return c
		}
		// A host that is down already has nothing to lose. One that only cannot check its program needs a turn, and gets the first.
		down := roaring.And(candidates, switching)
		unchecked := roaring.And(down, p.reports.hostsWithAny(p.Service, api.Fact_KIND_SERVES))
		unchecked.AndNot(p.reports.hostsWithAny(p.Service, api.Fact_KIND_FAILURES))
		c.chosen = p.budgetOfTurns(p.svc, p.Policy.MaxUnavailable, fleet.LabelBounds(p.Policy), roaring.AndNot(switching, unchecked)).choose(unchecked)
		if c.chosen.IsEmpty() {
			c.chosen = budget.choose(roaring.AndNot(candidates, switching))
		}
		c.chosen.Or(roaring.AndNot(down, unchecked))
		if c.deferred = roaring.New(); fleet.KeepsReplicas(p.Policy) {
			c.deferred = roaring.AndNot(c.chosen, roaring.Or(replicas.healthy, unchecked))
			c.deferred.Or(roaring.AndNot(down, unchecked))
		}
		return c
	})
	if roaring.AndNot(candidates, choice.needed).IsEmpty() {
		return decision{}, false // They count as missing.
	}
	d := decision{wait: waitf("hosts to take their turns under rollout.max_unavailable: %d switching, %d waiting",
		count(switching), count(p.waiting))}
	if !switching.IsEmpty() {
		d.wait.what += " (" + p.state.Host(switching.Minimum()).Name + ": " + p.whyNotHealthy(switching.Minimum()) + ")"
	}
	if p.PausedBy != "" {
		d.wait = waitf("an operator to resume it (paused by %s)", p.PausedBy)
	} else if !choice.chosen.IsEmpty() {
		d.command = letSwitch(choice.chosen)
		if !choice.deferred.IsEmpty() {
			d.command.DeferToo = fleet.EncodeHosts(choice.deferred)
		}
	}
	return d, true
}

// nextTurnBack returns the next step of a rollback in which hosts take turns. Hosts that are not healthy need no turn and go
// back by themselves, but they use up the bound while they do.
func (t *term) nextTurnBack(svc *state.Service) decision {
	if held := t.waitForLaterServices(svc); held.what != "" {
		return decision{wait: held}
	} else if !fleet.BoundsSwitching(svc.Spec.Policy) {
		return decision{command: letSwitch(roaring.New())}
	}
	turns := svc.Turns
	began, ends := fleet.Millis(turns.BeganFleetMs), fleet.Millis(turns.EndsFleetMs)
	if svc.LetsLaterGoFirst() {
		began = t.now()
	}
	waiting, admitted := state.Hosts(turns.Waiting), state.Hosts(turns.Admitted)
	lingering := roaring.New() // the waiting hosts that are healthy on a release that is being left
	for _, release := range turns.Leaving {
		lingering.Or(roaring.And(waiting, t.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, release)))
	}
	switching := roaring.Or(roaring.And(admitted, t.state.Counted(svc)), roaring.And(roaring.Or(admitted, waiting), t.reports.Present()))
	live := t.service(svc.Name())
	switching.And(roaring.AndNot(t.state.Members(svc), roaring.Or(t.state.SetAside(svc), live.replicas.steady)))
	switching.AndNot(roaring.Or(lingering, t.reportedOfStable(svc, api.Fact_KIND_HEALTHY, (*api.Release).GetId)))

	// The turns end with the last host's switch, so that the next rollout does not add to it. They do not wait for a host that
	// cannot run the stable release, since the next rollout may be what mends it.
	broken := t.reportedOfStable(svc, api.Fact_KIND_KEEPS_FAILING, (*api.Release).GetRollout)
	switching.AndNot(broken)
	finished := lingering.IsEmpty() && !switching.Intersects(t.reports.Present()) && t.allAccountedFor(waiting)
	// Silent hosts go back at once if they return after the turns, so those go on while that could empty a shard.
	spared := func() bool {
		silent := roaring.AndNot(roaring.And(waiting, t.state.Counted(svc)), t.reports.Present())
		return live.replicas.floors(boundsBack(svc, keptInAHurry)).needed(silent).IsEmpty()
	}
	if (finished && live.silentAreSpared.get(live.replicas, spared)) || t.now() >= ends {
		return decision{command: letSwitch(roaring.New())}
	}

	d := decision{wait: waitf("hosts to take their turns to roll back, under rollout.max_unavailable: %d switching, %d waiting",
		count(switching), count(lingering)).until(ends)}
	choice := live.turnsBack.get(live.replicas, func() turnChoice {
		budget := t.budgetOfTurns(svc, svc.Spec.Policy.MaxUnavailable, boundsBack(svc, math.MaxInt), switching)
		c := turnChoice{chosen: roaring.New(), needed: budget.needed(lingering)}
		if live.replicas.tooSoon(svc) {
			return c
		}
		c.chosen = budget.choose(lingering)
		c.chosen.Or(live.replicas.hurry(svc, lingering, c.chosen, count(waiting)+count(admitted), began, ends))
		return c
	})
	if !choice.needed.IsEmpty() {
		d.wait.what += " (" + t.state.Host(choice.needed.Minimum()).Name + ": " + t.whyNeeded(svc, choice.needed.Minimum()) + ")"
	}
	if !choice.chosen.IsEmpty() {
		d.command = letSwitch(choice.chosen)
	}
	return d
}

// hurry returns more of a rollback's lingering hosts than those chosen, if it is behind time. The bounds yield to the deadline: no more
// of all its hosts may be left than an even pace would leave by now. A shard's last replica waits until the turns end.
func (r *replicas) hurry(svc *state.Service, lingering, chosen *roaring.Bitmap, all int, began, ends time.Duration) *roaring.Bitmap {
	mayBeLeft := all - int(float64(all)*float64(r.now()-began)/float64(ends-began))
	if count(lingering)-count(chosen) <= mayBeLeft {
		return roaring.New()
	}
	hurried := r.floors(boundsBack(svc, keptInAHurry))
	hurried.places = count(lingering) - mayBeLeft
	hurried.choose(chosen)
	return hurried.choose(roaring.AndNot(lingering, chosen))
}

// allAccountedFor reports whether each of the hosts is either reporting or has been silent for some time. Hosts that are only
// moving to another relay, or to a new leader, must not be taken for gone.
func (t *term) allAccountedFor(hosts *roaring.Bitmap) bool {
	absent := t.reports.Absent()
	if absent == nil || !t.hadTimeForReports() {
		return false
	}
	return roaring.AndNot(roaring.And(hosts, t.state.AllHosts()), roaring.Or(absent, t.reports.Present())).IsEmpty()
}
