package rollout

import (
	"hash/crc32"
	"maps"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file gives each tryout its hosts, and then has a Tracker of its own take it through its rollout.

// Tryouts is what a leader holds in memory about one service's tryouts.
type Tryouts struct {
	*Term
	byID map[string]*tryout
}

type tryout struct {
	*Tracker
	waiting Wait
}

// Decide returns the next step of each tryout that has one, and the work and the next look that they ask for together.
func (all *Tryouts) Decide(svc *state.Service) (commands []*api.Command, work Decision) {
	underWay := func(t *api.TryoutRecord) bool {
		return t != nil && (!fleet.TryoutHasEnded(t.Tryout) || t.Track.GetTurns() != nil)
	}
	maps.DeleteFunc(all.byID, func(id string, _ *tryout) bool { return !underWay(svc.Tryout(id)) })
	for _, t := range svc.Tryouts {
		if !underWay(t) || svc.Loss != nil {
			continue
		}
		live := all.follow(svc.Name(), t.Tryout.Id)
		d := live.decide(svc, t)
		if live.waiting = d.Wait; d.Command != nil {
			d.Command.Tryout, commands = t.Tryout.Id, append(commands, d.Command)
		} else if d.Wait.Ends > all.Now() {
			all.WakeAt(svc.Name(), d.Wait.Ends)
		}
		d.AgainWithin = Sooner(d.AgainWithin, Leisurely)
		work = work.With(d)
	}
	return commands, work
}

func (all *Tryouts) follow(service, id string) *tryout {
	if all.byID == nil {
		all.byID = map[string]*tryout{}
	}
	if all.byID[id] == nil {
		all.byID[id] = &tryout{Tracker: &Tracker{Term: all.Term, replicas: all.Tracker(service).replicas}}
	}
	return all.byID[id]
}

func (live *tryout) decide(svc *state.Service, t *api.TryoutRecord) Decision {
	if t.Track == nil {
		d := live.prepare(svc, t)
		giveUpAt := fleet.Millis(t.OrderedFleetMs+svc.Spec.Source.GetBuildTimeoutMs()) + fleet.MaxDeadline
		if d.Command == nil && live.Now() >= giveUpAt {
			d.Command = &api.Command{Kind: &api.Command_DropTryout{DropTryout: "out of time, while waiting for " + d.Wait.What}}
		}
		return d
	}
	switch own := svc.OnTrackOf(t); {
	case own.Running() != nil:
		live.ObserveRollout(own)
		d := live.NextStep(own, live.waiting.What)
		if d.Command == nil {
			d.Command = live.progress.noteHosts(false)
		}
		return d
	case track.TakingTurnsBack(own.Turns):
		return live.NextTurnBack(own)
	}
	return Decision{}
}

// prepare returns the next step of a tryout that has not started.
func (live *tryout) prepare(svc *state.Service, t *api.TryoutRecord) Decision {
	switch pin := svc.PinOf(t); {
	case t.Tryout.Build == "":
		return Decision{Wait: Waitf("a builder to build it")}
	case svc.FrozenBecause != "":
		return Decision{Wait: Waitf("%s", fleet.ThawCommand(svc.Name(), svc.FrozenBecause))}
	case svc.CheckTryoutInOrder(t) != nil:
		return Decision{Wait: Waitf("an earlier service: %v", svc.CheckTryoutInOrder(t))}
	case track.TakingTurnsBack(svc.Turns):
		return Decision{Wait: Waitf("the service's hosts to finish their turns")}
	case pin.GetRelease() != nil:
		return Decision{Command: &api.Command{Kind: &api.Command_StartTryout{StartTryout: &api.Done{}}}}
	case pin != nil:
		return Decision{Wait: Waitf("the end of the rollout that has reached its hosts")}
	case svc.AwaitsEarlierTryout(t):
		return Decision{Wait: Waitf("the hosts of an earlier tryout to follow the service again, once no rollout is running")}
	}
	hosts, want := live.chooseTryoutHosts(svc, t), int(t.Order.Count)
	if fleet.Count(hosts) < want {
		return Decision{Wait: Waitf("%d healthy hosts, of which it has found %d", want, fleet.Count(hosts))}
	}
	return Decision{Command: &api.Command{Kind: &api.Command_PlaceTryout{PlaceTryout: fleet.EncodeHosts(hosts)}}}
}

// chooseTryoutHosts prefers hosts that no wave has reached. It goes round the shards, regions and racks, from a place that depends on the ref, so
// that a repeat tends to get the same hosts.
func (t *Term) chooseTryoutHosts(svc *state.Service, tryout *api.TryoutRecord) *roaring.Bitmap {
	all, atRest := svc.HostsForTryout(tryout)
	want, sound := int(tryout.Order.Count), roaring.AndNot(t.Reports.Present(), t.HostsOffGoal(svc))
	eligible := roaring.And(atRest, sound)
	if fleet.Count(eligible) < want {
		eligible = roaring.And(all, sound)
	}
	return t.spread(svc, eligible, svc.TryoutHosts(), want, int(crc32.ChecksumIEEE([]byte(tryout.Tryout.Ref))>>8))
}

// NoteRefused says that the replicated state has rejected one of the leader's commands.
func (all *Tryouts) NoteRefused(cmd *api.Command) {
	if live := all.byID[cmd.Tryout]; live != nil {
		live.NoteRefused(cmd)
	}
}

// Describe returns the tryouts that a status shows: those that are under way or have hosts, and the last of each ref that has ended lately.
func (all *Tryouts) Describe(svc *state.Service) (described []*api.Tryout) {
	const lately = time.Hour
	for i, record := range svc.Tryouts {
		t, hasHosts := fleet.ShallowCopy(record.Tryout), svc.PinOf(record) != nil
		outdated := all.Now() > fleet.Millis(record.EndedFleetMs)+lately
		for _, later := range svc.Tryouts[i+1:] {
			outdated = outdated || later.Tryout.Ref == t.Ref
		}
		if t.HoldsHosts = hasHosts && fleet.TryoutHasEnded(t); fleet.TryoutHasEnded(t) && !hasHosts && outdated {
			continue
		}
		if live := all.byID[t.Id]; live != nil {
			t.WaitingFor, t.WaitingUntilFleetMs = live.waiting.What, live.waiting.Ends.Milliseconds()
			if p := live.progress; p != nil && t.State == api.Tryout_STATE_RUNNING {
				t.Healthy, t.Traffic = uint32(fleet.Count(p.healthy)), p.traffic.describe()
			}
		}
		described = append(described, t)
	}
	return described
}

// Mark changes whenever Describe does for another reason than a change of the record or the reports.
func (all *Tryouts) Mark(svc *state.Service) (mark string) {
	for _, t := range all.Describe(svc) {
		mark += t.Id + t.WaitingFor + t.Traffic
	}
	return mark
}

// hasOldHosts reports whether some of the service's hosts are left to compare the open wave with.
func (p *progress) hasOldHosts() bool { return p.TryoutOf != "" || !track.InLastWave(p.Rollout) }

// oldCohort returns those hosts. A tryout's are in the first stage of the service's own track, whose train goes on. They run its stable
// release or, once most have moved on to that, the one that is rolling out.
func (p *progress) oldCohort() Cohort {
	if p.TryoutOf == "" {
		return p.cohort(p.Previous, p.oldHosts())
	}
	main := p.svc.Main()
	healthyOn := func(r *api.Release) *roaring.Bitmap {
		return roaring.And(main.CountedIn(0), p.reported(api.Fact_KIND_HEALTHY, r.GetId()))
	}
	control := main.Stable()
	if next := main.Running().GetRelease(); fleet.Count(healthyOn(next)) > fleet.Count(healthyOn(control)) {
		control = next
	}
	return p.cohort(control, healthyOn(control))
}

// downOnOtherTracks returns the hosts of a service's other tracks that report, and have nothing healthy. Like those that have their
// turns there, they count against rollout.max_unavailable.
func (t *Term) downOnOtherTracks(svc *state.Service) *roaring.Bitmap {
	others := roaring.And(svc.TryoutHosts(), svc.Members())
	if svc.Main() != svc.Track {
		others = roaring.AndNot(svc.Main().CountedOrPinned(), svc.Members())
	}
	if !others.IsEmpty() {
		others.And(t.Reports.Present())
		others.AndNot(roaring.Or(t.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_HEALTHY), svc.Main().Drained()))
	}
	return others
}

// trackerOf returns the Tracker of a service's own track, or of a tryout's.
func (t *Term) trackerOf(svc *state.Service) *Tracker {
	if svc.Main() == svc.Track {
		return t.Tracker(svc.Name())
	}
	return t.Tracker(svc.Name()).Tryouts.follow(svc.Name(), svc.Latest().Id).Tracker
}
