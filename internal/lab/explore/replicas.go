package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file checks each stop of a healthy program against max_unavailable, min_healthy and run.advertise.

// unseenLoss is how long after a replica's death another may still be stopped: its report must expire, and then the other's permit.
const unseenLoss = fleet.ReportLife + fleet.ExtendedPermitDrain

// A replicaWatch is what the checker knows about shards.
type replicaWatch struct {
	// stoppedAt is when each host's healthy program was last stopped on purpose, with no other beside it. switching has the hosts on
	// which that was for a successor, and nothing has failed or been called off since.
	stoppedAt map[*host]time.Duration
	switching map[*host]bool
	// goesBack has the hosts on which it was for a rollback.
	goesBack map[*host]bool
	// lastCalls has, by release, when its rollback stops waiting for turns.
	lastCalls map[string]lastCall
}

// A lastCall has a time on the fleet's clock, and on the true one.
type lastCall struct {
	fleetMs int64
	at      time.Duration
}

func newReplicaWatch() replicaWatch {
	return replicaWatch{
		stoppedAt: map[*host]time.Duration{}, switching: map[*host]bool{}, goesBack: map[*host]bool{}, lastCalls: map[string]lastCall{},
	}
}

// followTurns follows each command that has been carried out.
func (c *checker) followTurns(cmd *api.Command) {
	w := c.w
	if !w.has[Shards] {
		return
	}
	if svc := w.service(); cmd.GetChangeTurns() != nil || cmd.GetLetSwitch() != nil {
		w.note("turns: let %v switch; %v are deferred, and %v drained", fleet.Hosts(cmd.GetLetSwitch()), svc.Deferred(), svc.Drained())
	}
	if change := cmd.GetChangeTurns(); change.GetDrain() != nil {
		w.counts[Drains]++
	} else if change.GetDefer() != nil {
		w.counts[TurnsTakenBack]++
	}
	recalls, turns := slices.Clone(w.service().Recalls), w.service().Turns
	for _, release := range turns.GetLeaving() {
		if !slices.ContainsFunc(recalls, func(recall *api.Recall) bool { return recall.Release == release }) {
			recalls = append(recalls, &api.Recall{Release: release, LastCallFleetMs: turns.EndsFleetMs})
		}
	}
	for _, recall := range recalls {
		if known := c.replicas.lastCalls[recall.Release]; known.fleetMs < recall.LastCallFleetMs {
			left := fleet.Millis(recall.LastCallFleetMs - w.Log.Truth.Now().FleetMs)
			c.replicas.lastCalls[recall.Release] = lastCall{recall.LastCallFleetMs, w.now() + left*98/100}
		}
	}
}

// checkReplica looks at each change to a program, as it happens.
func (c *checker) checkReplica(h *host, e world.ProgramEvent, known *api.Goal) {
	w, p := c.w, e.Program
	if !w.has[Shards] {
		return
	}
	if calledOff := e.Change == world.IsStopped && p.Phase != api.Program_PHASE_SERVING; calledOff || e.Fails() || e.Change == world.TakesTraffic {
		c.replicas.switching[h] = false
	}
	if e.Change != world.IsStopped || p.Phase != api.Program_PHASE_SERVING || !p.Healthy || c.hasJustRecovered(h, p) {
		return
	}
	lead := fleet.Millis(p.Release.Run.GetAdvertise().GetLeadMs())
	if lead > 0 && (p.StopAnnouncedNs == 0 || w.now() < p.StopAnnouncedAt+lead*98/100) {
		w.violate("P3", "%s stopped its program before its readiness path had failed for %v", h.Name, lead)
	}
	if h.isCanary() || p.FaultNs != 0 { // A host needs no turn to give up on a program that has failed.
		return
	}
	w.counts[ReplicasStopped]++
	c.replicas.stoppedAt[h], c.replicas.switching[h] = w.now(), e.Order.MakeWay != nil && !standsInForCanaries(h, known)
	_, c.replicas.goesBack[h] = c.replicas.lastCalls[idOf(p.Release)]
	if !c.mayIgnoreBounds(h, known) {
		c.checkBounds(h, p.Release, standsInForCanaries(h, known))
	}
}

func (c *checker) hasJustRecovered(h *host, p *world.Program) bool {
	periods := c.periods[h]
	return p.FaultNs != 0 && len(periods) > 0 && c.w.now() < periods[len(periods)-1].from+fleet.ExtendedPermitDrain
}

// standsInForCanaries reports whether only min_healthy bounds a host's stops.
func standsInForCanaries(h *host, known *api.Goal) bool {
	return fleet.IsCanaryGroup(fleet.Assign(known, h.Node).Group)
}

// mayIgnoreBounds reports whether the shard has yet to come up, or a thief may have lied about it. A relay's key is enough to defeat the bounds.
func (c *checker) mayIgnoreBounds(h *host, known *api.Goal) bool {
	return slices.ContainsFunc(append(c.w.otherReplicas(h), h), func(replica *host) bool {
		stable, _ := fleet.Good(known, fleet.Assign(known, replica.Node))
		return stable == nil || replica.misreportedAt != 0 && c.w.now() < replica.misreportedAt+unseenLoss
	})
}

// checkBounds requires that the shard keeps enough replicas that are healthy, or whose death cannot be known yet, and that no more of
// them are switching than may. A rollback that is short of time keeps only one, and none from its last call on.
func (c *checker) checkBounds(h *host, leaves *api.Release, onlyMinHealthy bool) {
	w, up, switching, inRollback := c.w, 0, 1, c.replicas.goesBack[h]
	for _, other := range w.otherReplicas(h) {
		stoppedAt, periods := c.replicas.stoppedAt[other], c.periods[other]
		if len(periods) == 0 {
			continue
		}
		if ended := periods[len(periods)-1].to; ended == 0 || ended != stoppedAt && w.now() < ended+unseenLoss {
			up++
		}
		inRollback = inRollback || c.replicas.goesBack[other] && c.replicas.switching[other]
		if c.replicas.switching[other] && w.now() < stoppedAt+servingWithin && !slices.ContainsFunc(c.cutAt[other.Name], func(at time.Duration) bool { return at >= stoppedAt }) {
			switching++
		}
	}
	kept, most := w.keptReplicas(), int(w.spec.Policy.MaxUnavailablePer[shardLabel].Hosts)
	if call, recalled := c.replicas.lastCalls[idOf(leaves)]; recalled && (w.Log.Truth.Now().FleetMs >= call.fleetMs || w.now() >= call.at) {
		return
	} else if inRollback {
		kept, most = 1, replicasPerShard
	}
	if up < kept {
		w.violate("P3", "%s stopped its program, and left %s with %d healthy replicas of the %d that it must keep", h.Name, fleet.ShardOf(h.Node, shardLabel), up, kept)
	} else if switching > most && !onlyMinHealthy {
		w.violate("P3", "%s stopped its program, so that %d replicas of %s were switching, and only %d may", h.Name, switching, fleet.ShardOf(h.Node, shardLabel), most)
	}
}
