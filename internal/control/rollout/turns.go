package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides whose turn it is to switch, in a service with rollout.max_unavailable. A host is switching from when it
// is given its turn until it reports that it is healthy again, so one that falls silent meanwhile keeps its place. A host
// that is down for any other reason counts against the bound too.

// Each turn changes the goal, which voids the permits that are in flight. So turns are handed out in batches, and less often
// in a large fleet.
const (
	turnGap        = 200 * time.Millisecond
	turnGapPerHost = 25 * time.Microsecond
)

// turnTooSoon reports whether the goal has changed so recently that hosts may still be waiting for their permits, or
// the leader is too new to know which hosts are down.
func (t *Term) turnTooSoon(svc *state.Service) bool {
	gap := turnGap + turnGapPerHost*time.Duration(fleet.Count(svc.Members()))
	return !t.HadTimeForReports() || t.Now() < t.leader.GoalPublishedAt(svc.Name())+gap
}

// chooseTurns picks as many of the candidates as the policy lets switch besides those that are switching already. It takes
// one from each rack in turn.
func (t *Term) chooseTurns(svc *state.Service, policy *api.Policy, candidates, switching *roaring.Bitmap) *roaring.Bitmap {
	members := roaring.AndNot(t.stagesTakingTurns(svc), svc.Canaries())
	room := fleet.MaySwitch(policy.MaxUnavailable, fleet.Count(members)) - fleet.Count(switching)
	if room <= 0 {
		return roaring.New()
	}
	var regions [][]uint32
	for _, region := range t.State.Regions() {
		var racks [][]uint32
		for _, rack := range region.Racks {
			bound := fleet.MaySwitch(policy.MaxUnavailablePerRack, int(rack.Hosts.AndCardinality(members)))
			if roomInRack := bound - int(rack.Hosts.AndCardinality(switching)); roomInRack > 0 {
				racks = append(racks, first(roaring.And(rack.Hosts, candidates), roomInRack))
			}
		}
		regions = append(regions, interleave(racks, room))
	}
	return roaring.BitmapOf(interleave(regions, room)...)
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
	waiting := fleet.Hosts(p.svc.Turns.Waiting)
	if !track.InLastWave(p.Rollout) {
		waiting.And(fleet.Hosts(p.svc.WaveHosts))
	}
	return waiting
}

// down returns the counted hosts that report, and have nothing healthy.
func (p *progress) down() *roaring.Bitmap {
	return roaring.AndNot(p.present, p.Reports.HostsWithAny(p.Service, api.Fact_KIND_HEALTHY))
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

	switching := roaring.And(fleet.Hosts(p.svc.Turns.Admitted), roaring.Or(p.counted, p.Reports.Present()))
	switching.And(p.svc.Members())
	switching.AndNot(p.reported(api.Fact_KIND_HEALTHY, p.Release.Id))
	switching.AndNot(roaring.And(p.reported(api.Fact_KIND_GAVE_UP, p.Id), p.reported(api.Fact_KIND_HEALTHY, p.Previous.GetId())))
	switching.Or(p.down())
	d := Decision{Wait: Waitf("hosts to take their turns under rollout.max_unavailable: %d switching, %d waiting",
		fleet.Count(switching), fleet.Count(p.waiting))}
	if !switching.IsEmpty() {
		d.Wait.What += " (" + p.State.Host(switching.Minimum()).Name + ": " + p.whyNotHealthy(switching.Minimum()) + ")"
	}
	if p.PausedBy != "" {
		d.Wait = Waitf("an operator to resume it (paused by %s)", p.PausedBy)
	} else if !p.turnTooSoon(p.svc) {
		// A host that is down already has nothing to lose.
		chosen := p.chooseTurns(p.svc, p.Policy, roaring.AndNot(candidates, switching), switching)
		if chosen.Or(roaring.And(candidates, switching)); !chosen.IsEmpty() {
			d.Command = letSwitch(chosen)
		}
	}
	return d, true
}

// NextTurnBack returns the next step of a rollback in which hosts take turns. Hosts that are not healthy need no turn and go
// back by themselves, but they use up the bound while they do.
func (t *Term) NextTurnBack(svc *state.Service) Decision {
	turns := svc.Turns
	began, ends := fleet.Millis(turns.BeganFleetMs), fleet.Millis(turns.EndsFleetMs)
	waiting, admitted := fleet.Hosts(turns.Waiting), fleet.Hosts(turns.Admitted)
	lingering := roaring.New() // the waiting hosts that are healthy on a release that is being left
	for _, release := range turns.Leaving {
		lingering.Or(roaring.And(waiting, t.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, release)))
	}
	switching := roaring.Or(roaring.And(admitted, svc.CountedOrPinned()), roaring.And(roaring.Or(admitted, waiting), t.Reports.Present()))
	switching.And(svc.Members())
	switching.AndNot(roaring.Or(lingering, t.reportedOfStable(svc, api.Fact_KIND_HEALTHY, (*api.Release).GetId)))

	// The turns end with the last host's switch, so that the next rollout does not add to it. They do not wait for a host that
	// cannot run the stable release, since the next rollout may be what mends it.
	broken := t.reportedOfStable(svc, api.Fact_KIND_KEEPS_FAILING, (*api.Release).GetRollout)
	switching.AndNot(broken)
	finished := lingering.IsEmpty() && !switching.Intersects(t.Reports.Present()) && t.allAccountedFor(waiting)
	if finished || t.Now() >= ends {
		return Decision{Command: letSwitch(roaring.New())}
	}

	d := Decision{Wait: Waitf("hosts to take their turns to roll back, under rollout.max_unavailable: %d switching, %d waiting",
		fleet.Count(switching), fleet.Count(lingering)).Until(ends)}
	if d.AgainWithin = Urgently; t.turnTooSoon(svc) {
		return d
	}
	chosen := t.chooseTurns(svc, svc.Spec.Policy, lingering, switching)
	// The bound yields to the deadline: no more hosts may be left than an even pace would leave by now.
	all := fleet.Count(waiting) + fleet.Count(admitted)
	mayBeLeft := all - int(float64(all)*float64(t.Now()-began)/float64(ends-began))
	chosen.AddMany(first(roaring.AndNot(lingering, chosen), fleet.Count(lingering)-fleet.Count(chosen)-mayBeLeft))
	if !chosen.IsEmpty() {
		d.Command = letSwitch(chosen)
	}
	return d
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

// stagesTakingTurns returns the hosts of every stage in which hosts take turns. A bound that is a share is a share of these.
func (t *Term) stagesTakingTurns(svc *state.Service) *roaring.Bitmap {
	all, taking := roaring.New(), roaring.Or(fleet.Hosts(svc.Turns.Waiting), fleet.Hosts(svc.Turns.Admitted))
	for stage := range svc.Stages {
		if hosts := svc.HostsPlacedIn(stage); hosts.Intersects(taking) {
			all.Or(hosts)
		}
	}
	return all
}

// reportedOfStable returns the hosts that report a fact about the stable release of their own stage, or that of their pin.
func (t *Term) reportedOfStable(svc *state.Service, kind api.Fact_Kind, subject func(*api.Release) string) *roaring.Bitmap {
	all := roaring.New()
	for _, holding := range svc.Holdings() {
		all.Or(roaring.And(holding.Hosts, t.Reports.Hosts(svc.Name(), kind, subject(holding.Release))))
	}
	return all
}
