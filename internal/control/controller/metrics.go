package controller

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
)

// mergeToLiveSeconds includes the aim, five minutes, and the promise, thirty.
var mergeToLiveSeconds = []float64{10, 30, 60, 120, 300, 600, 1200, 1800, 3600}

// totals are what one term has seen happen to a service. They are brought up to date when they are read.
type totals struct {
	endings     map[api.Cause]uint64 // a success has no cause
	mergeToLive *metrics.Histogram

	lastEnded  string
	shippedSeq uint64
}

func newTotals() *totals {
	return &totals{endings: map[api.Cause]uint64{}, mergeToLive: metrics.NewHistogram(mergeToLiveSeconds...)}
}

// startTotals leaves out what earlier leaders have counted.
func startTotals(state *state.State) map[string]*totals {
	all := map[string]*totals{}
	for _, svc := range state.Services() {
		n := newTotals()
		n.shippedSeq = svc.ShippedSeq
		for _, r := range svc.Rollouts {
			if r.Ending != nil {
				n.lastEnded = r.Id
			}
		}
		all[svc.Name()] = n
	}
	return all
}

func (n *totals) catchUp(svc *state.Service) {
	counted := slices.IndexFunc(svc.Rollouts, func(r *api.Rollout) bool { return r.Id == n.lastEnded })
	for _, r := range svc.Rollouts[counted+1:] {
		if r.Ending != nil {
			n.endings[r.Ending.Cause]++
			n.lastEnded = r.Id
		}
	}
	for n.shippedSeq = min(n.shippedSeq, svc.ShippedSeq); n.shippedSeq < svc.ShippedSeq; n.shippedSeq++ {
		if c := svc.Commit(n.shippedSeq + 1); c.GetShipped() != nil {
			n.mergeToLive.Observe(float64(c.Shipped.FleetMs-c.Seen.GetFleetMs()) / 1000)
		}
	}
}

// measure says how this controller stands. The fleet's figures come from the leader alone, so that they can be summed.
func (c *controller) measure(p *metrics.Page) {
	status := c.raft.Status()
	t, _ := c.currentTerm()
	p.Gauge("controller_leading", "Whether this controller leads.", metrics.Bool(t != nil))
	p.Gauge("controller_term", "The newest term that it knows. Each election raises it.", float64(status.Term))
	p.Gauge("controller_waiting", "Whether it waits to be vouched for, or cannot secure its decisions.",
		metrics.Bool(status.Waiting != "" || status.NotDurable != ""))
	if why := cmp.Or(status.Waiting, status.NotDurable); why != "" {
		p.Unwell("%s", why)
	} else if status.Leader == "" {
		p.Unwell("it knows of no leader")
	}

	c.machine.Lock()
	defer c.machine.Unlock()
	if t == nil || t.ctx.Err() != nil || !t.leader.Begun() {
		return
	}
	const hosts = "Hosts that are enrolled, and those of them that the leader hears."
	p.Gauge("hosts", hosts, float64(t.state.AllHosts().GetCardinality()), "state", "enrolled")
	p.Gauge("hosts", hosts, float64(t.leader.Present().GetCardinality()), "state", "present")
	const permits = "Activations that relays asked for. One is held back while its goal is about to change."
	p.Counter("permits_total", permits, t.granted, "result", "granted")
	p.Counter("permits_total", permits, t.heldBack, "result", "held_back")
	t.measureServers(p)
	for _, svc := range t.state.Services() {
		if s := t.bulletin.statuses[svc.Name()]; s != nil && !svc.Deleted {
			t.measureService(p, svc, s.value)
		}
	}
}

func (t *term) measureServers(p *metrics.Page) {
	var stores []string
	for _, n := range t.state.MemberList().Servers {
		if n.Role == api.Role_ROLE_CONTROLLER {
			continue
		}
		p.Gauge("server_linked", "Whether the leader hears a relay or a store.", metrics.Bool(t.links[n.Name] != nil),
			"server", n.Name, "kind", fleet.RoleName(n.Role))
		if n.Role == api.Role_ROLE_STORE && t.links[n.Name] != nil {
			stores = append(stores, n.Name)
		}
	}
	p.Gauge("store_regions", "Regions with a store that the leader hears. A build is ready only in two.",
		float64(len(t.state.StoreRegions(stores))))
}

// measureService shows no more than status does: an ending is counted only once it is durable.
func (t *term) measureService(p *metrics.Page, svc *state.Service, s *api.ServiceStatus) {
	name, now := svc.Name(), t.machine.now().FleetMs
	of := func(labels ...string) []string { return append([]string{"service", name}, labels...) }
	if t.totals[name] == nil {
		t.totals[name] = newTotals()
	}
	n := t.totals[name]
	if t.leader.MayShow(svc) {
		n.catchUp(svc)
	}
	for cause := range api.Cause(len(api.Cause_name)) {
		ending := strings.ToLower(strings.TrimPrefix(cause.String(), "CAUSE_"))
		if cause == api.Cause_CAUSE_UNSPECIFIED {
			ending = "succeeded"
		}
		p.Counter("rollouts_total", "Rollouts that succeeded in this term, or were rolled back, by cause.",
			n.endings[cause], of("ending", ending)...)
	}
	p.Histogram("merge_to_live_seconds", "From first sight of a commit to the first success that contains it.",
		n.mergeToLive, of()...)

	var running, waiting int64
	if s.Rollout != nil && s.Rollout.Ending == nil {
		running = now - s.Rollout.Accepted.GetFleetMs()
	}
	for _, c := range svc.Queue() {
		if !c.Dropped {
			waiting = max(waiting, now-c.Seen.GetFleetMs())
		}
	}
	p.Gauge("rollout_age_seconds", "How long the running rollout has run, or 0.", float64(running)/1000, of()...)
	p.Gauge("queue_age_seconds", "How long the oldest queued commit has waited, or 0.", float64(waiting)/1000, of()...)
	p.Gauge("queue_commits", "Commits that are not yet live.", float64(s.QueuedCommits), of()...)
	p.Gauge("service_frozen", "Whether the service is frozen.", metrics.Bool(s.FrozenBecause != ""), of()...)

	hosts := func(state string, count uint64) {
		p.Gauge("service_hosts", "A service's hosts: all, those heard, and those not healthy on their goal.",
			float64(count), of("state", state)...)
	}
	hosts("all", uint64(s.Counts.GetHosts()))
	hosts("present", uint64(s.Counts.GetPresent()))
	hosts("troubled", t.leader.Troubled(svc).GetCardinality())

	overdue := func(state string, count uint32) {
		p.Gauge("rollback_overdue_hosts", "Hosts that are not back from a rollback, although its deadline has passed.",
			float64(count), of("state", state)...)
	}
	overdue("present", s.Overdue.GetPresent())
	overdue("silent", s.Overdue.GetSilent())

	received := func(source string, bytes int64) {
		p.Gauge("service_received_bytes", "How the running or else the stable build reached the hosts.",
			float64(bytes), of("source", source)...)
	}
	received("rack", s.Flow.GetRackBytes())
	received("region", s.Flow.GetRegionBytes())
	received("wan", s.Flow.GetWanBytes())
	received("store", s.Flow.GetStoreBytes())
}
