package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides whose turn it is to switch in a wave, in a service with bounds.

// A turnChoice has the hosts that get their turns now, and those that their shards cannot spare. A replica that is chosen while it
// is down is deferred too: if its old program comes back first, to stop that takes a turn.
type turnChoice struct {
	chosen, needed, deferred *roaring.Bitmap
	// awaitsOthers means that only the turns of a program's other changes are in the way.
	awaitsOthers bool
}

// first returns up to n hosts of a set.
func first(hosts *roaring.Bitmap, n int) []uint32 {
	return hosts.ToArray()[:max(0, min(n, fleet.Count(hosts)))]
}

func letSwitch(hosts *roaring.Bitmap) *api.Command {
	return &api.Command{Kind: &api.Command_LetSwitch{LetSwitch: fleet.EncodeHosts(hosts)}}
}

// waitingForTurn returns the members that a wave has reached, and that have not been given their turn.
func (p *progress) waitingForTurn() *roaring.Bitmap {
	if len(p.Waves) == 0 || p.svc.Turns == nil {
		return roaring.New()
	}
	waiting := roaring.AndNot(fleet.Hosts(p.svc.Turns.Waiting), p.svc.Drained())
	if !track.InLastWave(p.Rollout) {
		waiting.And(fleet.Hosts(p.svc.WaveHosts))
	}
	return waiting
}

// down returns the counted hosts that report, and have nothing healthy.
func (p *progress) down() *roaring.Bitmap {
	return roaring.AndNot(p.present, p.Reports.HostsWithAny(p.Service, api.Fact_KIND_HEALTHY))
}

// neededInWaves returns the hosts that a wave has reached, and that their shards cannot spare.
func (p *progress) neededInWaves() *roaring.Bitmap {
	if p.turns.value.needed == nil {
		return roaring.New()
	}
	return roaring.And(p.turns.value.needed, p.waiting)
}

// nextTurn returns the next step of a wave in which hosts are ready to switch and waiting for their turn, or false if none is.
func (p *progress) nextTurn() (Decision, bool) {
	if p.waiting.IsEmpty() {
		return Decision{}, false
	}
	candidates := roaring.And(p.waiting, p.reported(api.Fact_KIND_HOLDS, p.Release.Build))
	// After a single failure only a second host may follow, until that has shown whether the build is at fault.
	second := p.secondHosts()
	awaitsSecond := !second.IsEmpty() && !p.outlastedFailure(second)
	switch {
	case awaitsSecond && !second.Intersects(p.assigned):
		candidates = roaring.BitmapOf(first(roaring.And(candidates, second), 1)...)
	case awaitsSecond || p.cannotSucceed():
		return Decision{}, false
	}
	if candidates.IsEmpty() {
		return Decision{}, false
	}

	replicas := p.Tracker(p.Service).replicas
	switching := replicas.unavailable(p.svc, p.counted)
	choice := p.turns.get(replicas, func() turnChoice {
		policy := p.svc.TurnPolicy()
		budget := p.budgetOfTurns(p.svc, policy.MaxUnavailable, fleet.LabelBounds(policy), switching)
		c := turnChoice{chosen: roaring.New(), needed: budget.needed(roaring.And(p.waiting, replicas.healthy))}
		if replicas.tooSoon(p.svc) {
			return c
		}
		// A host that is down already has nothing to lose. One that only cannot check its program needs a turn, and gets the first.
		down := roaring.AndNot(candidates, p.Reports.HostsWithAny(p.Service, api.Fact_KIND_HEALTHY))
		unchecked := roaring.And(down, p.unchecked(p.svc))
		c.chosen = p.budgetOfTurns(p.svc, policy.MaxUnavailable, fleet.LabelBounds(policy), roaring.AndNot(switching, unchecked)).choose(unchecked)
		if c.chosen.IsEmpty() {
			due := roaring.AndNot(candidates, down)
			fitting := p.programsHaveRoomFor(p.svc, due)
			c.chosen, c.awaitsOthers = budget.choose(fitting), switching.IsEmpty() && fitting.IsEmpty() && !due.IsEmpty()
		}
		c.chosen.Or(roaring.AndNot(down, unchecked))
		if c.deferred = roaring.New(); fleet.KeepsReplicas(policy) {
			c.deferred = roaring.AndNot(c.chosen, roaring.Or(replicas.healthy, unchecked))
			c.deferred.Or(roaring.AndNot(down, unchecked))
		}
		return c
	})
	if roaring.AndNot(candidates, choice.needed).IsEmpty() {
		return Decision{}, false // They count as missing.
	}
	d := Decision{Wait: Waitf("hosts to take their turns under rollout.max_unavailable: %d switching, %d waiting",
		fleet.Count(switching), fleet.Count(p.waiting))}
	if !switching.IsEmpty() {
		d.Wait.What += " (" + p.State.Host(switching.Minimum()).Name + ": " + p.whyNotHealthy(switching.Minimum()) + ")"
	}
	if p.PausedBy != "" {
		d.Wait = Waitf("an operator to resume it (paused by %s)", p.PausedBy)
	} else if chosen := p.withinProgramsBounds(p.svc, choice.chosen); !chosen.IsEmpty() {
		d.Command = letSwitch(chosen)
		d.Command.DeferToo = fleet.EncodeIfAny(roaring.And(roaring.Or(choice.deferred, p.withReaderDown(p.svc)), chosen))
	} else if !choice.chosen.IsEmpty() || choice.awaitsOthers {
		d.Wait = Waitf("a turn under the program's rollout.max_unavailable, which its own rollouts and those of its data share")
	}
	return d, true
}

// unchecked returns the hosts that serve and have had no failure. If such a host is not healthy, it may only be unable to check its program.
// Data still serves while its readers are down, so it goes by theirs.
func (t *Term) unchecked(svc *state.Service) *roaring.Bitmap {
	hosts := roaring.AndNot(t.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_SERVES), t.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_FAILURES))
	if fleet.IsDataService(svc.Spec.Run) {
		withReader := roaring.New()
		for _, reader := range t.State.Readers(svc) {
			withReader.Or(t.unchecked(reader))
		}
		hosts.And(withReader)
	}
	return hosts
}

// stagesTakingTurns returns the hosts of every stage in which hosts take turns. A bound that is a share is a share of these.
func (t *Term) stagesTakingTurns(svc *state.Service) *roaring.Bitmap {
	all, taking := roaring.New(), roaring.Or(fleet.Hosts(svc.Turns.Waiting), fleet.Hosts(svc.Turns.Admitted))
	for stage := range svc.Main().Stages {
		if hosts := svc.Main().HostsPlacedIn(stage); hosts.Intersects(taking) {
			all.Or(hosts)
		}
	}
	return all
}
