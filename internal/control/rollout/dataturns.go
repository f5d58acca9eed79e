package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program goes down for its own rollouts, and for those of the data that restarts it. Each service chooses turns for itself, and all of
// them together must then fit the program's bounds.

// restartsInTurn has the hosts on which data is restarting one service's programs, as of one moment.
type restartsInTurn struct {
	index uint64
	at    time.Duration
	hosts *roaring.Bitmap
	// promised has, by service, the turns that fitted when it last asked. Their command may have yet to reach the state.
	promised map[string]promisedTurns
}

type promisedTurns struct {
	hosts *roaring.Bitmap
	until time.Duration
}

// withinProgramsBounds returns those of the hosts chosen for turns that fit. For any other service it returns them all.
func (t *Term) withinProgramsBounds(svc *state.Service, chosen *roaring.Bitmap) *roaring.Bitmap {
	var programs []*state.Service
	switch {
	case chosen.IsEmpty():
	case fleet.IsDataService(svc.Spec.Run):
		programs = t.State.BoundedReaders(svc)
	case len(svc.Stable().GetRun().GetReads()) > 0 && fleet.BoundsSwitching(svc.TurnPolicy()):
		// A tryout has only a few of the program's hosts, and data may be restarting any of the others.
		if whole, err := t.State.Service(svc.Name()); err == nil {
			programs = []*state.Service{whole}
		}
	}
	fitting := chosen
	for _, program := range programs {
		r := t.Tracker(program.Name()).replicas
		r.look(program)
		restarting := roaring.FastOr(t.restartsInTurn(program), t.promisedToOthers(program, svc), r.inTurn(program))
		restarting.And(roaring.AndNot(r.members, r.switching.hosts))
		if program == svc && roaring.AndNot(restarting, r.inTurn(program)).IsEmpty() {
			continue // No data is in the way of what it has chosen.
		}
		budget := r.idleBudget(program)
		budget.countAsSwitching(roaring.Or(restarting, roaring.AndNot(r.rejoining.hosts, r.switching.hosts)))
		fitting = filter(fitting, func(host uint32) bool {
			isDownAnyway := !r.healthy.Contains(host) || restarting.Contains(host) || r.switching.hosts.Contains(host)
			return !r.members.Contains(host) || isDownAnyway || budget.take(host)
		})
	}
	for _, program := range programs {
		known := &t.Tracker(program.Name()).restarts
		if known.promised == nil {
			known.promised = map[string]promisedTurns{}
		}
		known.promised[svc.Name()] = promisedTurns{fitting.Clone(), t.Now() + 2*fleet.PermitDrain}
	}
	if fleet.Count(fitting) < fleet.Count(chosen) {
		t.WakeAt(svc.Name(), t.Now()+turnGap) // No event of this service will say when another's turn has ended.
	}
	return fitting
}

// restartsInTurn returns the hosts that have had a turn for some data that restarts a service's program, and have yet to finish it.
func (t *Term) restartsInTurn(program *state.Service) *roaring.Bitmap {
	known := &t.Tracker(program.Name()).restarts
	if known.hosts != nil && known.index == t.State.Index() && known.at == t.Now() {
		return known.hosts
	}
	known.index, known.at, known.hosts = t.State.Index(), t.Now(), roaring.New()
	for _, data := range t.State.Services() {
		if data.Deleted || !fleet.IsDataService(data.Spec.GetRun()) || data.Turns == nil && data.DeferredHosts == nil || !program.RestartsFor(data) {
			continue
		}
		r := t.Tracker(data.Name()).replicas
		r.look(data)
		known.hosts.Or(roaring.AndNot(r.inTurn(data), data.Drained()))
	}
	return known.hosts
}

// inTurn returns the hosts that have yet to finish a turn. One that was down when it got that may have come up since, and be about to stop.
func (r *replicas) inTurn(svc *state.Service) *roaring.Bitmap {
	admitted := roaring.And(fleet.Hosts(svc.Turns.GetAdmitted()), r.Reports.Present())
	return roaring.Or(r.switching.hosts, roaring.AndNot(admitted, roaring.Or(r.steady, r.ended)))
}

// promisedToOthers returns the hosts that other services are about to give turns, or have just given them.
func (t *Term) promisedToOthers(program, svc *state.Service) *roaring.Bitmap {
	hosts, promised := roaring.New(), t.Tracker(program.Name()).restarts.promised
	for name, turns := range promised {
		if other, err := t.State.Service(name); err != nil || t.Now() >= turns.until {
			delete(promised, name)
		} else if turns.hosts.AndNot(fleet.Hosts(other.Turns.GetAdmitted())); other != svc {
			hosts.Or(turns.hosts)
		}
	}
	return hosts
}

// countAsSwitching takes hosts out of the budget, whether or not it has room for them.
func (b *turnBudget) countAsSwitching(hosts *roaring.Bitmap) {
	for host := range roaring.Values(hosts) {
		isCounted := b.unavailable.Contains(host)
		if !isCounted {
			b.places--
		}
		for _, label := range b.labels {
			s := b.shardOf(host, label)
			if s.switching++; !isCounted || s.keep > 0 {
				s.places--
			}
			if b.reliable.Contains(host) {
				s.steady--
			}
		}
	}
}

// stillReading returns the hosts that need a data service until its readers have had their turns to drain.
func (t *Term) stillReading(svc *state.Service) *roaring.Bitmap {
	hosts := roaring.New()
	for _, reader := range t.State.Readers(svc) {
		hosts.Or(roaring.And(roaring.AndNot(reader.Members(), reader.Drained()), t.Reports.HostsWithAny(reader.Name(), api.Fact_KIND_SERVES)))
	}
	return hosts
}
