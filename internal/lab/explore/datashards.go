package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// With Shards, a run with data has a stop-first program whose shards keep replicas, and rollbacks that are often short of time. In any
// run with data, every stop of a healthy program is held against that program's bounds, whatever it is for and whichever faults there are.

// A dataReplica is what the checks know about one host's program.
type dataReplica struct {
	// upAt is when it was last seen healthy, and troubledAt when it last failed or its host was last struck.
	upAt, troubledAt time.Duration
	// movedAt is when its shard last changed, and stoppedAt when it was last stopped in a turn.
	movedAt, stoppedAt time.Duration
	// hurriedAt is when it was last stopped for a rollback that may have been behind time.
	hurriedAt time.Duration
	// tookTurn says that it was last stopped in a turn, so that the leader cannot have counted on it since.
	tookTurn bool
}

// A dataRecall has the true times at which a build's rollback stops waiting for turns, and at which it starts to fall behind an even pace.
type dataRecall struct{ hurriesAt, lastCall time.Duration }

// prepareDataShards returns the hosts that only the data has, if any.
func (w *dataRun) prepareDataShards(leaf *api.Service) (spare []*api.Node) {
	leaf.Hosts = &api.Selector{Labels: map[string]*api.Values{shardLabel: {AnyOf: []string{"0", "1"}}}}
	leaf.Run.Replace, leaf.Policy.MinHealthy = api.Run_REPLACE_STOP_FIRST, nil
	leaf.Policy.MaxUnavailablePer = map[string]*api.Amount{shardLabel: {Hosts: pick(w.run, []uint32{1, 1, 2})}}
	if w.chance(0.5) {
		leaf.Policy.MinHealthy = map[string]uint32{shardLabel: 2}
	}
	rollbackDeadline := pick(w.run, []time.Duration{turnsRollbackDeadline, 2 * backWithin})
	for _, spec := range w.specs {
		spec.Policy.RollbackDeadlineMs, spec.Policy.DeadlineMs = rollbackDeadline.Milliseconds(), (2 * dataDeadline).Milliseconds()
	}
	if w.patience = 2 * dataDeadline; w.chance(0.5) {
		return nil
	}
	return []*api.Node{{Name: "spare", Role: api.Role_ROLE_HOST, Region: "region-0", Rack: "rack"}}
}

// followDataTurns follows each command.
func (w *dataRun) followDataTurns(svc *state.Service, cmd *api.Command) {
	if cmd.GetChangeTurns() != nil || cmd.GetLetSwitch() != nil {
		w.note("turns of %s %s: let %v switch; %v are deferred, and %v granted", svc.Name(), cmd.Tryout, fleet.Hosts(cmd.GetLetSwitch()), svc.Deferred(), svc.Granted())
		w.counts[TurnsGranted] += fleet.Count(fleet.Hosts(cmd.GetChangeTurns().GetGrant()))
	}
	for _, recall := range svc.Recalls {
		build := svc.Rollout(recall.Rollout).GetRelease().GetBuild()
		if _, known := w.recalls[build]; !known {
			left := fleet.Millis(recall.LastCallFleetMs-w.Log.Truth.Now().FleetMs) * 98 / 100
			w.recalls[build] = dataRecall{hurriesAt: w.now() + left/time.Duration(len(w.dataHosts)+1), lastCall: w.now() + left}
		}
	}
}

// checkDataReplica looks at each change to a program, as it happens.
func (w *dataRun) checkDataReplica(h *dataHost, e world.ProgramEvent) {
	p := e.Program
	if e.Fails() || slices.ContainsFunc(p.Data, func(v *api.DataVersion) bool { return v.Failure != "" && e.Change == world.IsGivenData }) {
		h.troubledAt = w.now()
	} else if e.Change == world.TakesTraffic {
		h.tookTurn = false
	}
	if e.Change != world.IsStopped || p.Phase != api.Program_PHASE_SERVING || !p.Healthy || e.Order.MakeWay == nil {
		return
	}
	if p.FaultNs != 0 { // A host needs no turn to give up on a program that has failed.
		return
	}
	policy := w.truth(leafService).Spec.Policy
	kept, isStated := policy.MinHealthy[shardLabel]
	if !isStated && policy.MaxUnavailablePer != nil {
		kept = 1
	}
	for _, build := range append(fleet.DataBuilds(p.Program), p.Release.Build) {
		if recall, recalled := w.recalls[build]; recalled && w.now() >= recall.lastCall {
			return
		} else if recalled && w.now() >= recall.hurriesAt {
			h.hurriedAt = w.now()
		}
	}
	w.counts[ReplicasStopped]++
	w.counts[TurnsGiven]++
	h.tookTurn, h.stoppedAt = true, w.now()
	var up []string
	switching, inAll, isHurried := []string{h.Name}, []string{h.Name}, h.hurriedAt == w.now()
	for _, other := range w.dataHosts {
		// Which of two stops came first says nothing about which of them was hurried.
		isHurried = isHurried || other != h && other.tookTurn && other.hurriedAt >= other.upAt
		mayBeHeldUp := w.counts[Faults] > 0 && w.now() >= other.stoppedAt+servingWithin
		isInTurn := other != h && other.tookTurn && max(other.troubledAt, other.movedAt) < other.stoppedAt && !mayBeHeldUp
		if isInTurn {
			inAll = append(inAll, other.Name)
		}
		if other == h || other.Labels[shardLabel] != h.Labels[shardLabel] {
			continue
		}
		serving := other.Serving(leafService)
		if serving.GetHealthy() && other.servesItsShard(serving) || !serving.GetHealthy() && !other.tookTurn && w.now() < other.upAt+unseenLoss {
			up = append(up, other.Name)
		}
		if isInTurn {
			switching = append(switching, other.Name)
		}
	}
	most, mostInAll := int(policy.MaxUnavailablePer[shardLabel].GetHosts()), int(policy.MaxUnavailable.GetHosts())
	if isHurried {
		kept, most, mostInAll = min(kept, 1), 0, 0
	}
	left, joined := w.justMoved(h.Labels[shardLabel])
	switch shard := fleet.ShardOf(h.Node, shardLabel); {
	case len(up)+left < int(kept) && h.servesItsShard(p.Program):
		w.violate("P3", "%s stopped its program, and left %s with %v, and not the %d replicas that it must keep", h.Name, shard, up, kept)
	case most > 0 && len(switching) > most+joined:
		w.violate("P3", "%s stopped its program, so that %v of %s were switching, and only %d may", h.Name, switching, shard, most)
	case mostInAll > 0 && len(inAll) > mostInAll:
		w.violate("P3", "%s stopped its program, so that %v were switching, and only %d may", h.Name, inAll, mostInAll)
	}
}

// justMoved counts the hosts that have left a shard, and that have joined it, within the life of a permit. An operator who moves a host takes
// no turn for that. So the shard may lose it while another replica is about to stop, or gain it with a turn that it got in the other.
func (w *dataRun) justMoved(shard string) (left, joined int) {
	for _, h := range w.dataHosts {
		switch {
		case h.movedAt == 0 || w.now() >= h.movedAt+fleet.ExtendedPermitDrain:
		case h.Labels[shardLabel] == shard:
			joined++
		default: // There are only two shards.
			left++
		}
	}
	return left, joined
}
