package explore

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A relay is a world.Relay, and the world.Interceptor through which a thief acts while it is stolen.
type relay struct {
	*world.Relay
	w      *run
	stolen bool
	// sent has the goals and permits that each host has been sent, for a thief to replay.
	sent map[*world.Host][]*api.RelayToHost
}

func (w *run) addRelay(n *api.Node) {
	r := &relay{Relay: w.AddRelay(w.newProcess(n)), w: w, sent: map[*world.Host][]*api.RelayToHost{}}
	r.Interceptor = r
	w.relays = append(w.relays, r)
}

// ToHost lets a thief withhold goals, delay permits, and replay old messages.
func (r *relay) ToHost(h *world.Host, m *api.RelayToHost, send func(*api.RelayToHost)) {
	if m.Permit != nil || len(m.Goals) > 0 {
		r.sent[h] = append(r.sent[h], m)
	}
	switch {
	case !r.stolen:
		send(m)
	case len(m.Goals) > 0 && r.w.chance(0.5):
		// The goal is withheld.
	case m.Permit != nil:
		r.After(r.w.between(0, 5*time.Second), func() { send(m) })
	default:
		send(m)
		if sent := r.sent[h]; len(sent) > 0 {
			send(pick(r.w, sent))
		}
	}
}

// ToLeader lets a thief claim that every host is present and healthy, and pass off one host's proof as everybody's.
func (r *relay) ToLeader(honest *api.ToLeader) *api.ToLeader {
	if !r.stolen {
		return honest
	}
	for _, h := range r.w.hosts {
		h.misreportedAt = r.w.now()
	}
	m, all := proto.CloneOf(honest), roaring.New()
	all.AddRange(1, uint64(len(r.w.hosts))+1)
	if release := r.w.service().Running().GetRelease(); release != nil {
		everyone := fleet.EncodeHosts(all)
		m.Summary = &api.Summary{PresentHosts: everyone, Aggregates: []*api.Aggregate{{Service: serviceName, Facts: []*api.FactSet{
			{Fact: &api.Fact{Kind: api.Fact_KIND_HOLDS, Subject: release.Build}, Hosts: everyone},
			{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: release.Id}, Hosts: everyone},
		}}}}
	}
	if lies := r.lieAboutCandidates(fleet.EncodeHosts(all)); len(lies) > 0 {
		if len(m.Summary.GetAggregates()) == 0 {
			m.Summary = &api.Summary{PresentHosts: fleet.EncodeHosts(all), Aggregates: []*api.Aggregate{{Service: serviceName}}}
		}
		m.Summary.Aggregates[0].Facts = append(m.Summary.Aggregates[0].Facts, lies...)
	}
	for _, batch := range m.Proofs {
		for _, number := range all.ToArray() {
			batch.Hosts, batch.Macs = append(batch.Hosts, number), append(batch.Macs, batch.Macs[0])
		}
	}
	return m
}

// lieAboutCandidates is what a stolen relay says to have a sound commit blamed, or a bad one passed: that the sound builds which
// canaries are trying fail everywhere, and that the bad ones are healthy. Where culprits are reverted it frames every other rollout
// too, so that some commits have a parent that has shipped.
func (r *relay) lieAboutCandidates(everyone []byte) (facts []*api.FactSet) {
	svc := r.w.service()
	lie := func(kind api.Fact_Kind, subject string) {
		facts = append(facts, &api.FactSet{Fact: &api.Fact{Kind: kind, Subject: subject}, Hosts: everyone})
	}
	for _, h := range r.w.hosts {
		switch tried := allowed(svc.Goal, h)[0]; {
		case !h.isCanary() || tried == nil || slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool { return r.Id == tried.Rollout }):
		case slices.ContainsFunc(facts, func(f *api.FactSet) bool { return f.Fact.Subject == tried.Id || f.Fact.Subject == tried.Rollout }):
		case r.w.source.buildOf[tried.Build].failsEverywhere():
			lie(api.Fact_KIND_HEALTHY, tried.Id)
		default:
			lie(api.Fact_KIND_FAILED, tried.Rollout)
		}
	}
	if running := svc.Running(); r.w.has[Reverts] && running.GetToSeq()%2 == 1 && r.w.source.buildOf[running.Release.Build].sound() {
		lie(api.Fact_KIND_FAILED, running.Id)
	}
	return facts
}
