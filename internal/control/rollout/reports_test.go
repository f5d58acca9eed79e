package rollout_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// BenchmarkSummaryAndStep measures the leader's work for one relay's summary, in the last wave of 120,000 hosts.
func BenchmarkSummaryAndStep(b *testing.B) {
	const hosts, relays = 120_000, 27
	log := statetest.New(b, hosts, &api.Policy{})
	log.Publish("build")
	log.Must(statetest.Start("build"))
	leader := leader.New(log.State, log.Stamp(), leader.Config{Begin: &api.BeginTerm{}})
	leader.Inventory("store-a2", &api.Inventory{})
	step := func() {
		for _, p := range leader.Step(log.Stamp()).Proposals {
			log.Apply(log.Index()+1, p.Command)
			leader.Resolved(p, true)
			leader.Durable(log.Stamp(), log.Index())
		}
	}

	// Each relay alternates between two summaries, which differ in which hosts have switched.
	r, random := log.Svc().Running(), rand.New(rand.NewPCG(1, 1))
	var summaries [2 * relays]*api.Summary
	order := random.Perm(hosts)
	for i := range summaries {
		present, switched := roaring.New(), roaring.New()
		for j := i % relays; j < hosts; j += relays {
			if present.AddInt(order[j] + 1); random.IntN(2) == 0 {
				switched.AddInt(order[j] + 1)
			}
		}
		says := func(kind api.Fact_Kind, subject string, set *roaring.Bitmap) *api.FactSet {
			return &api.FactSet{Fact: &api.Fact{Kind: kind, Subject: subject}, Hosts: fleet.EncodeHosts(set)}
		}
		summaries[i] = &api.Summary{Aggregates: []*api.Aggregate{{Service: service, Facts: []*api.FactSet{
			says(api.Fact_KIND_HOLDS, "older", present), says(api.Fact_KIND_HOLDS, "old", present),
			says(api.Fact_KIND_HOLDS, r.Release.Build, present), says(api.Fact_KIND_STARTED, r.Id, present),
			says(api.Fact_KIND_SERVES, r.Release.Id, switched), says(api.Fact_KIND_HEALTHY, r.Release.Id, switched),
		}}}}
		leader.Summary(fmt.Sprint(i%relays),
			&api.Summary{PresentHosts: fleet.EncodeHosts(present), Aggregates: summaries[i].Aggregates})
		step()
	}

	for i := 0; b.Loop(); i++ {
		if err := leader.Summary(fmt.Sprint(i%relays), summaries[i%len(summaries)]); err != nil {
			b.Fatal(err)
		}
		step()
	}
}

func TestARelayIsRefusedIfItsFactsWouldTakeFarMoreMemoryThanTheirEncoding(t *testing.T) {
	log := statetest.New(t, 3, nil)
	many := &api.MemberList{HostNumberLimit: 1_000_000}
	log.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, MemberList: many}}})
	leader := leader.New(log.State, log.Stamp(), leader.Config{Begin: &api.BeginTerm{}})
	some, all := roaring.New(), roaring.New()
	for number := uint32(1); number < many.HostNumberLimit; number += 15 {
		some.Add(number)
	}
	all.AddRange(1, uint64(many.HostNumberLimit))
	aggregate := &api.Aggregate{Service: service}
	for i := range 1000 {
		aggregate.Facts = append(aggregate.Facts, &api.FactSet{Fact: &api.Fact{Subject: fmt.Sprint(i)}, Hosts: fleet.EncodeHosts(all)})
	}
	if leader.Summary("relay", &api.Summary{PresentHosts: fleet.EncodeHosts(some), Aggregates: []*api.Aggregate{aggregate}}) == nil {
		t.Error("130 MB of sets were accepted")
	}
}
