package explore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/day"
)

// This file has the orders of the feature Shards, and what it demands of a calm fleet. replicas.go has its checks.

const (
	shardLabel       = "shard"
	replicasPerShard = 3
)

func (w *run) prepareShards(size *fleetSize) {
	size.hosts = max(2, (size.hosts+replicasPerShard-1)/replicasPerShard) * replicasPerShard
	policy, run := w.spec.Policy, w.spec.Run
	policy.MaxUnavailablePer = map[string]*api.Amount{shardLabel: {Hosts: pick(w, []uint32{1, 1, 2, 3})}}
	if w.chance(0.3) {
		policy.MinHealthy = map[string]uint32{shardLabel: 2}
	}
	policy.DeadlineMs, policy.RollbackDeadlineMs = 2*deadline.Milliseconds(), turnsRollbackDeadline.Milliseconds()
	if run.Replace = api.Run_REPLACE_STOP_FIRST; w.chance(0.5) {
		run.Listen, run.Front, run.Advertise = ":8080", api.Run_FRONT_HTTP, &api.Advertise{Path: "/ready", LeadMs: 1000}
	}
}

// shardLabels returns the labels of the i-th host that is no canary.
func (w *run) shardLabels(i int) map[string]string {
	if !w.has[Shards] {
		return nil
	}
	return map[string]string{shardLabel: fmt.Sprint(i / replicasPerShard)}
}

// keptReplicas is how many replicas of each shard must stay healthy.
func (w *run) keptReplicas() int { return max(1, int(w.spec.Policy.MinHealthy[shardLabel])) }

func (w *run) otherReplicas(h *host) []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h || other.Labels[shardLabel] != h.Labels[shardLabel] })
}

// sameAs selects the hosts that share a label's value with one.
func sameAs(h *host, label string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{label: {AnyOf: []string{fleet.Label(h.Node, label)}}}}
}

// drainSomeHosts gives its order a time limit, since the order that undoes it may find no leader.
func drainSomeHosts(w *run) (string, func()) {
	h := pick(w, w.hosts)
	hosts := pick(w, []*api.Selector{sameAs(h, "name"), sameAs(h, "region"), sameAs(w.someCountedHost(), shardLabel)})
	return "drain " + fleet.DescribeSelector(hosts), w.drain(hosts, w.between(time.Second, maxFaultLength))
}

func (w *run) drain(hosts *api.Selector, lasts time.Duration) (undo func()) {
	for _, h := range w.hosts {
		h.orderedOut = h.orderedOut || fleet.Selects(hosts, h.Node)
	}
	w.orderCount(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Hosts: hosts, ForMs: lasts.Milliseconds(), AllowStop: true})
	return func() {
		w.orderCount(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_UNDRAIN, Hosts: hosts})
	}
}

// demandShardsStayUp ships past one dead replica and then past two, whose shard's last must wait for them. It then tries to drain that shard.
func (w *run) demandShardsStayUp() {
	w.people.mergeFix()
	w.converge()
	w.pass(maxFaultLength) // Every drain is over by then.
	w.activeFaults++
	last := w.someCountedHost()
	dead, shard := w.otherReplicas(last), sameAs(last, shardLabel)
	exclude := func(hosts *api.Selector) {
		w.orderCount(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Hosts: hosts, UntilIncluded: true, Confirmed: true})
	}
	for i, h := range dead {
		h.powerOff()
		if left := len(dead) - i; left <= w.keptReplicas() {
			exclude(shard)
		} else {
			exclude(sameAs(h, "name"))
		}
		w.pass(unseenLoss)
		rollout := w.shipSound()
		if w.pass(w.between(time.Second, 8*time.Second)); w.chance(0.5) && rollout() != nil {
			w.Log.Current.End()
		}
		w.demandEnding(rollout, true, fmt.Sprintf("%d replicas with %s are dead", i+1, fleet.DescribeSelector(shard)))
		w.pass(unseenLoss)
	}
	for _, h := range dead {
		h.boot()
	}
	w.includeAll()
	w.pass(2 * servingWithin)

	undo := w.drain(shard, time.Hour)
	isDown := func(h *host) bool { return h.serving() == nil }
	onlyTheKept := func() bool {
		return len(slices.DeleteFunc(append(w.otherReplicas(last), last), isDown)) == w.keptReplicas()
	}
	if !w.runUntil(deadline, onlyTheKept) && !w.failed() {
		w.violate("P9", "the drain of %s has not stopped the replicas that it can spare", fleet.DescribeSelector(shard))
	}
	w.pass(unseenLoss)
	undo()
	w.people.thaw()
	w.activeFaults, w.calmSince = w.activeFaults-1, w.now()
}

// endDrains has an operator end every drain of a day.
func (d *dayRun) endDrains() {
	hosts := slices.DeleteFunc(slices.Clone(d.hosts), (*host).isCanary)
	for i, h := range hosts {
		if d.Log.Truth.OrderedToDrain().Contains(h.Number) {
			d.play(day.Step{Act: day.UndrainAll, Choice: len(hosts) - 1 - i})
		}
	}
}
