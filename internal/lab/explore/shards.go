package explore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file has the feature Shards: its orders, the check that no shard loses its last replica to Fleetwave, and what it demands of a calm fleet.

const (
	shardLabel       = "shard"
	replicasPerShard = 3
	// unseenLoss is how long after a replica's death another may still be stopped: its report must expire, and then the other's permit.
	unseenLoss = fleet.ReportLife + fleet.ExtendedPermitDrain
)

func (w *run) prepareShards(size *fleetSize) {
	size.hosts = max(2, (size.hosts+replicasPerShard-1)/replicasPerShard) * replicasPerShard
	policy, run := w.spec.Policy, w.spec.Run
	policy.MaxUnavailablePer = map[string]*api.Amount{shardLabel: {Hosts: pick(w, []uint32{1, 1, 2, 3})}}
	policy.DeadlineMs, policy.RollbackDeadlineMs = 2*deadline.Milliseconds(), turnsRollbackDeadline.Milliseconds()
	if run.Replace = api.Run_REPLACE_STOP_FIRST; w.chance(0.5) {
		run.Listen, run.Front, run.Advertise = ":8080", api.Run_FRONT_HTTP, &api.Advertise{Path: "/ready", LeadMs: 1000}
	}
}

// drainSomeHosts gives its order a time limit, since the order that undoes it may find no leader.
func drainSomeHosts(w *run) (string, func()) {
	h := pick(w, w.hosts)
	term := pick(w, []string{h.Name, "region=" + h.Region, fleet.ShardOf(w.someCountedHost().Node, shardLabel)})
	return "drain " + term, w.drain(term, w.between(time.Second, maxFaultLength))
}

func (w *run) drain(term string, lasts time.Duration) (undo func()) {
	hosts, _ := fleet.ParseSelector(term)
	for _, h := range w.hosts {
		h.orderedOut = h.orderedOut || fleet.Selects(hosts, h.Node)
	}
	w.orderAboutHosts(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Hosts: hosts, Reason: "repairs", ForMs: lasts.Milliseconds()})
	return func() {
		w.orderAboutHosts(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_UNDRAIN, Hosts: hosts})
	}
}

func (w *run) otherReplicas(h *host) []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h || other.Labels[shardLabel] != h.Labels[shardLabel] })
}

func (c *checker) countTurns(change *api.ChangeTurns) {
	if change.Drain != nil {
		c.w.counts[Drains]++
	}
	if change.Defer != nil || change.Undrain != nil {
		c.w.counts[TurnsTakenBack]++
	}
}

// checkReplicaStop looks at a stop as it happens. A healthy program must have left the balancers, and its shard must have another
// healthy replica, or one whose death cannot be known yet. A rollback's last call overrides that.
func (c *checker) checkReplicaStop(h *host, p *world.Program, known *api.Goal) {
	w := c.w
	if p.Phase != api.Program_PHASE_SERVING || !p.Healthy || c.hasJustRecovered(h, p) {
		return
	}
	lead := fleet.Millis(p.Release.Run.GetAdvertise().GetLeadMs())
	if lead > 0 && (p.StopAnnouncedNs == 0 || w.now() < p.StopAnnouncedAt+lead*98/100) {
		w.violate("P3", "%s stopped its program before its readiness path had failed for %v", h.Name, lead)
	}
	if h.isCanary() {
		return
	}
	w.counts[ReplicasStopped]++
	h.stoppedAt = w.now()
	maySeemUp := func(other *host) bool {
		periods := c.periods[other]
		if len(periods) == 0 {
			return false
		}
		ended := periods[len(periods)-1].to
		return ended == 0 || (ended != other.stoppedAt && w.now() < ended+unseenLoss)
	}
	hasNoGoodRelease := func(replica *host) bool {
		stable, _ := fleet.Good(known, fleet.Assign(known, replica.Node))
		return stable == nil
	}
	if slices.ContainsFunc(append(w.otherReplicas(h), h), hasNoGoodRelease) {
		return // The shard has yet to come up.
	}
	mayHaveLied := func(r *relay) bool { return r.stolen || (r.recoveredAt != 0 && w.now() < r.recoveredAt+unseenLoss) }
	if slices.ContainsFunc(w.relays, mayHaveLied) {
		return // A relay's key is enough to defeat max_unavailable.
	}
	if !slices.ContainsFunc(w.otherReplicas(h), maySeemUp) && !c.isPastLastCall(p.Release) {
		w.violate("P3", "%s stopped the last healthy replica of %s", h.Name, fleet.ShardOf(h.Node, shardLabel))
	}
}

// noteLastCalls turns the last call of each new recall into a true time.
func (c *checker) noteLastCalls() {
	for _, recall := range c.w.service().Recalls {
		if known := c.lastCalls[recall.Release]; known.fleetMs < recall.LastCallFleetMs {
			left := fleet.Millis(recall.LastCallFleetMs - c.w.Log.Truth.Now().FleetMs)
			c.lastCalls[recall.Release] = lastCall{recall.LastCallFleetMs, c.w.now() + left*98/100}
		}
	}
}

// A lastCall is when a rollback stops waiting for turns, on the fleet's clock and on the true one.
type lastCall struct {
	fleetMs int64
	at      time.Duration
}

func (c *checker) isPastLastCall(r *api.Release) bool {
	call, recalled := c.lastCalls[r.Id]
	return recalled && (c.w.Log.Truth.Now().FleetMs >= call.fleetMs || c.w.now() >= call.at)
}

// demandShardsStayUp ships past one dead replica and then past two, whose shard's last must wait for them. It then tries to drain that shard.
func (w *run) demandShardsStayUp() {
	w.people.mergeFix()
	w.converge()
	w.pass(maxFaultLength) // Every drain is over by then.
	w.activeFaults++
	last := w.someCountedHost()
	dead, shard := w.otherReplicas(last), fleet.ShardOf(last.Node, shardLabel)
	for i, h := range dead {
		h.powerOff()
		w.orderCount(api.ChangeNodeRequest_ACTION_EXCLUDE, false, h.Name)
		if i == len(dead)-1 {
			w.orderCount(api.ChangeNodeRequest_ACTION_EXCLUDE, false, last.Name)
		}
		w.pass(unseenLoss)
		rollout := w.shipSound()
		if w.pass(w.between(time.Second, 8*time.Second)); w.chance(0.5) && rollout() != nil {
			w.Log.Current.End()
		}
		w.demandEnding(rollout, true, fmt.Sprintf("%d replicas of %s are dead", i+1, shard))
		w.pass(unseenLoss)
	}
	for _, h := range dead {
		h.boot()
	}
	w.orderCount(api.ChangeNodeRequest_ACTION_INCLUDE, false, shard)
	w.pass(servingWithin)

	undo := w.drain(shard, time.Hour)
	isDown := func(h *host) bool { return h.serving() == nil }
	oneIsLeft := func() bool { return len(slices.DeleteFunc(append(w.otherReplicas(last), last), isDown)) == 1 }
	if !w.runUntil(deadline, oneIsLeft) && !w.failed() {
		w.violate("P9", "the drain of %s has not stopped all of its replicas but one", shard)
	}
	w.pass(unseenLoss)
	undo()
	w.people.thaw()
	w.activeFaults, w.calmSince = w.activeFaults-1, w.now()
}
