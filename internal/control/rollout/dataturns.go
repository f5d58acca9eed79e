package rollout

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program goes down for its own rollouts, and for those of the data that restarts it. Each service chooses turns for itself, and all of
// them together must then fit the program's bounds.

// restartsInTurn has the hosts on which data is restarting one service's programs, as of one moment.
type restartsInTurn struct {
	index uint64
	at    time.Duration
	hosts *roaring.Bitmap
	// quietUntil is the latest replicas.quietUntil of that data.
	quietUntil time.Duration
	// promised has the turns that fitted when each track last asked. Their command may have yet to reach the state.
	promised map[trackName]promisedTurns
}

// A trackName has no tryout for a service's own track.
type trackName struct{ service, tryout string }

func nameOfTrack(svc *state.Service) trackName {
	if svc.Main() == svc.Track {
		return trackName{service: svc.Name()}
	}
	return trackName{svc.Name(), svc.Latest().Id}
}

type promisedTurns struct {
	hosts *roaring.Bitmap
	until time.Duration
}

// programsSharingTurns returns the programs that a track's turns take down, if other services' turns do so too.
func (t *Term) programsSharingTurns(svc *state.Service) []*state.Service {
	switch {
	case fleet.IsDataService(svc.Spec.Run):
		return t.State.BoundedReaders(svc)
	case len(svc.Stable().GetRun().GetReads()) > 0 && fleet.BoundsSwitching(svc.TurnPolicy()):
		// A tryout has only a few of the program's hosts, and data may be restarting any of the others.
		if whole, err := t.State.Service(svc.Name()); err == nil {
			return []*state.Service{whole}
		}
	}
	return nil
}

// programsHaveRoomFor returns the candidates of which each would fit by itself. A track must choose among these, or it might choose a host
// that cannot go until another has, while that one holds a turn which it cannot use without this track's.
func (t *Term) programsHaveRoomFor(svc *state.Service, candidates *roaring.Bitmap) *roaring.Bitmap {
	fitsAlone := func(b *turnBudget, host uint32) bool { return b.hasPlaceFor(host) && b.canSpare(host) }
	fitting := t.fitPrograms(svc, roaring.New(), candidates, (*replicas).idleBudget, fitsAlone)
	t.lookAgainIfFewer(svc, fitting, candidates)
	return fitting
}

func (t *Term) lookAgainIfFewer(svc *state.Service, fitting, wanted *roaring.Bitmap) {
	if fleet.Count(fitting) < fleet.Count(wanted) {
		t.WakeAt(svc.Name(), t.Now()+turnGap) // No event of this service will say when another's turn has ended.
	}
}

// withinProgramsBounds returns those of the hosts chosen for turns that fit, and sets their turns aside. For any other service it returns them all.
func (t *Term) withinProgramsBounds(svc *state.Service, chosen *roaring.Bitmap) *roaring.Bitmap {
	fitting := t.fitPrograms(svc, roaring.New(), chosen, (*replicas).idleBudget, (*turnBudget).take)
	t.promiseTurns(svc, chosen, fitting)
	t.lookAgainIfFewer(svc, fitting, chosen)
	return fitting
}

// fitPrograms returns the candidates that each program's budget admits, beside the hosts that a track has chosen already.
func (t *Term) fitPrograms(svc *state.Service, chosen, candidates *roaring.Bitmap,
	budgetOf func(*replicas, *state.Service) *turnBudget, admits func(*turnBudget, uint32) bool,
) *roaring.Bitmap {
	if candidates.IsEmpty() {
		return candidates
	}
	for _, program := range t.programsSharingTurns(svc) {
		r := t.Tracker(program.Name()).replicas
		r.look(program)
		restarting := r.takenByData(program, svc)
		if t.Now() < max(r.quietUntil, t.Tracker(program.Name()).restarts.quietUntil) {
			// A host whose turn has just been taken back looks steady, and may have used it.
			candidates = roaring.AndNot(candidates, roaring.And(r.members, r.healthy))
		}
		if program == svc && restarting.IsEmpty() {
			continue // No data is in the way of what it has chosen.
		}
		restarting.Or(roaring.And(roaring.Or(chosen, r.inTurn()), roaring.AndNot(r.members, r.switching.hosts)))
		budget := budgetOf(r, program)
		budget.countAsSwitching(roaring.Or(restarting, roaring.AndNot(r.rejoining.hosts, r.switching.hosts)))
		mayBeUp := roaring.FastOr(r.healthy, t.unchecked(program), t.Tracker(svc.Name()).replicas.healthy)
		// Hosts that were down or hurried may hold more turns than the bounds allow. New data waits for all of those to end. New code waits only
		// for the ones that are in use, since a host may need it to use its own. A rollback does not wait.
		isNewData := program.Name() != svc.Name() && !track.TakingTurnsBack(svc.Turns)
		inUse := roaring.AndNot(roaring.Or(restarting, r.switching.hosts), r.healthy)
		canWait := func(host uint32) bool {
			return isNewData || !track.TakingTurnsBack(svc.Turns) && r.healthy.Contains(host) && budget.sharesABoundWith(host, inUse)
		}
		candidates = filter(candidates, func(host uint32) bool {
			switch {
			case !r.members.Contains(host):
				return true
			case !mayBeUp.Contains(host):
				return true // The track too has seen that it is down, and so defers it in case it comes up first.
			case !r.healthy.Contains(host) || restarting.Contains(host) || r.switching.hosts.Contains(host):
				// It needs no place. But the one that it has may be from a hurried rollback, or for a change that stops nothing.
				return budget.keepsEnoughBeside(host) && !(budget.isOverdrawnAt(host) && canWait(host))
			}
			return admits(budget, host)
		})
	}
	return candidates
}

// withReaderDown returns the hosts on which a program that some data restarts is down. The data may still seem healthy there.
func (t *Term) withReaderDown(data *state.Service) *roaring.Bitmap {
	hosts := roaring.New()
	if fleet.IsDataService(data.Spec.Run) && fleet.KeepsReplicas(data.TurnPolicy()) {
		for _, program := range t.programsSharingTurns(data) {
			r := t.Tracker(program.Name()).replicas
			r.look(program)
			hosts.Or(roaring.AndNot(r.members, r.healthy))
		}
	}
	return hosts
}

// promiseTurns records which of the hosts that a track has asked about are to get their turns.
func (t *Term) promiseTurns(svc *state.Service, asked, granted *roaring.Bitmap) {
	if asked.IsEmpty() {
		return
	}
	for _, program := range t.programsSharingTurns(svc) {
		known := &t.Tracker(program.Name()).restarts
		if known.promised == nil {
			known.promised = map[trackName]promisedTurns{}
		}
		known.promised[nameOfTrack(svc)] = promisedTurns{granted.Clone(), t.Now() + 2*fleet.PermitDrain}
	}
}

// restartsInTurn returns the hosts that have had a turn for some data that restarts a service's program, and have yet to finish it.
func (t *Term) restartsInTurn(program *state.Service) *roaring.Bitmap {
	known := &t.Tracker(program.Name()).restarts
	if known.hosts != nil && known.index == t.State.Index() && known.at == t.Now() {
		return known.hosts
	}
	known.index, known.at, known.hosts = t.State.Index(), t.Now(), roaring.New()
	for _, data := range t.State.Services() {
		if data.Deleted || !fleet.IsDataService(data.Spec.GetRun()) {
			continue
		}
		r := t.Tracker(data.Name()).replicas
		mayBeFinishing := r.goal != nil && (r.goal != data.Goal || !r.switching.hosts.IsEmpty()) // The last turns outlast their record.
		if data.Turns == nil && data.DeferredHosts == nil && !mayBeFinishing || !program.RestartsFor(data) {
			continue
		}
		r.look(data)
		known.quietUntil = max(known.quietUntil, r.quietUntil)
		// Data that stands aside has no further use for its turn, once the program that it may have stopped is back.
		givenBack := roaring.And(t.Reports.Hosts(data.Name(), api.Fact_KIND_STANDS_ASIDE, ""), t.Reports.HostsWithAny(program.Name(), api.Fact_KIND_HEALTHY))
		known.hosts.Or(roaring.AndNot(r.inTurn(), roaring.Or(data.Drained(), givenBack)))
	}
	return known.hosts
}

// promisedToOthers returns the hosts that other tracks are about to give turns, or have just given them.
func (t *Term) promisedToOthers(program, svc *state.Service) *roaring.Bitmap {
	hosts, promised := roaring.New(), t.Tracker(program.Name()).restarts.promised
	for name, turns := range promised {
		other, err := t.State.Service(name.service)
		if err != nil || t.Now() >= turns.until {
			delete(promised, name)
			continue
		}
		// A host that is deferred, or asks for a turn, may have been admitted for an earlier one.
		awaitsAnother := roaring.Or(other.Deferred(), t.Reports.HostsWithAny(name.service, api.Fact_KIND_ASKS_FOR_TURN))
		turns.hosts.AndNot(roaring.AndNot(fleet.Hosts(other.Owner(name.tryout).Turns.GetAdmitted()), awaitsAnother))
		if name != nameOfTrack(svc) {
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
			if b.vouches(host, label) && s.keep > 0 {
				s.steady--
			}
		}
	}
}

// keepsEnoughBeside is canSpare for a host that is counted as switching already.
func (b *turnBudget) keepsEnoughBeside(host uint32) bool {
	return !slices.ContainsFunc(b.labels, func(label *labelBudget) bool {
		return b.shardOf(host, label).steady < b.keptBeside(host, label)
	})
}

// isOverdrawnAt reports whether more hosts are unavailable than the bounds allow, in all or in a shard of one host.
func (b *turnBudget) isOverdrawnAt(host uint32) bool {
	return b.places < 0 || slices.ContainsFunc(b.labels, func(label *labelBudget) bool { return b.shardOf(host, label).places < 0 })
}

// sharesABoundWith reports whether any of some hosts uses up a bound that is exceeded for one host.
func (b *turnBudget) sharesABoundWith(host uint32, others *roaring.Bitmap) bool {
	return b.places < 0 && !others.IsEmpty() || slices.ContainsFunc(b.labels, func(label *labelBudget) bool {
		return b.shardOf(host, label).places < 0 && len(slices.Collect(label.index.ofHost[host].among(others))) > 0
	})
}

// neededByReaders returns those of some hosts with turns for data that a reader's shard could not spare any more.
func (t *Term) neededByReaders(svc *state.Service, hosts *roaring.Bitmap) *roaring.Bitmap {
	needed := roaring.New()
	if hosts.IsEmpty() || !fleet.IsDataService(svc.Spec.Run) {
		return needed
	}
	for _, program := range t.programsSharingTurns(svc) {
		r := t.Tracker(program.Name()).replicas
		r.look(program)
		floors := r.floors(fleet.LabelBounds(program.TurnPolicy()))
		if track.TakingTurnsBack(svc.Turns) {
			floors = r.hurriedBudget(program)
		}
		needed.Or(floors.needed(roaring.FastAnd(hosts, r.members, r.healthy)))
	}
	return needed
}
