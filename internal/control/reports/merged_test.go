package reports

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
	relaycore "github.com/fleetwave/fleetwave/internal/relay/aggregate"
)

// A testRelay is a relay's real core, and what each of its hosts has last said to it.
type testRelay struct {
	*relaycore.Relay
	leader *relaycore.Leader
	hosts  map[uint32]*relaycore.Host
	said   map[uint32][]fact
}

func newTestRelay(t *testing.T, service string) *testRelay {
	core := relaycore.New(func(s *api.Signed, into proto.Message) error { return proto.Unmarshal(s.Body, into) })
	r := &testRelay{core, core.AddLeader(), map[uint32]*relaycore.Host{}, map[uint32][]fact{}}
	goal, _ := proto.Marshal(&api.Goal{Service: service, Epoch: 1})
	if err := core.FromLeader(0, r.leader, &api.FromLeader{Term: 1, Goals: []*api.Signed{{Body: goal}}, TakesPartialAggregates: true}); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestTheMergedReportsAreWhatHostsLastSaidHoweverTheyMoveBetweenRelays(t *testing.T) {
	const hosts = 300
	log, random := statetest.New(t, hosts, nil), rand.New(rand.NewPCG(1, 2))
	service, merged := log.Svc().Name(), NewRelays(log.State, 0)
	facts := []fact{{kind: api.Fact_KIND_HEALTHY, subject: "a"}, {kind: api.Fact_KIND_HEALTHY, subject: "b"}, {kind: api.Fact_KIND_HOLDS, subject: "a"}}
	relays := []*testRelay{newTestRelay(t, service), newTestRelay(t, service), newTestRelay(t, service)}
	partial := 0
	for round := range uint64(2000) {
		now, i := time.Duration(round)*time.Second, random.IntN(len(relays))
		earlier := merged.merge(service, facts[0])
		copyOfEarlier := earlier.Clone()
		merged.TakeNews()
		if random.IntN(300) == 0 {
			merged.RelayLost(fmt.Sprint(i))
			relays[i] = newTestRelay(t, service)
		}
		r := relays[i]
		for _, index := range random.Perm(hosts)[:1+random.IntN(5)] {
			number := uint32(1 + index)
			if r.hosts[number] == nil {
				r.hosts[number], _ = r.Join(log.Host(number))
			}
			report := &api.ServiceReport{Service: service}
			r.said[number] = slices.DeleteFunc(slices.Clone(facts), func(f fact) bool { return random.IntN(4) == 0 || f.subject == "b" && random.IntN(80) > 0 })
			for _, f := range r.said[number] {
				report.Facts = append(report.Facts, &api.Fact{Kind: f.kind, Subject: f.subject})
			}
			if err := r.FromHost(now, r.hosts[number], &api.HostToRelay{Report: &api.Report{Number: 1 + round, Services: []*api.ServiceReport{report}}, FindsFolders: true}); err != nil {
				t.Fatal(err)
			}
			if random.IntN(3) == 0 {
				r.Leave(r.hosts[number])
				delete(r.hosts, number)
				delete(r.said, number)
			}
		}
		if summary := r.ToLeader(now, r.leader).GetSummary(); summary != nil {
			if slices.ContainsFunc(summary.Aggregates, func(a *api.Aggregate) bool { return a.OnlyHosts != nil }) {
				partial++
			}
			if err := merged.Summary(fmt.Sprint(i), summary); err != nil {
				t.Fatal(err)
			}
		}

		for _, f := range facts {
			if present, want := whatHostsSaid(relays, f); !merged.merge(service, f).Equals(want) || !merged.Present().Equals(present) {
				t.Fatalf("in round %d the leader is wrong about %v on %v, or about the presence of %v",
					round, f, roaring.Xor(want, merged.merge(service, f)), roaring.Xor(present, merged.Present()))
			}
		}
		if !earlier.Equals(copyOfEarlier) {
			t.Fatal("a set has changed after it was handed out")
		}
		if !earlier.Equals(merged.merge(service, facts[0])) && !merged.news.services[service] {
			t.Fatal("a change would not wake the service")
		}
	}
	if partial < 1000 {
		t.Errorf("only %d aggregates were partial", partial)
	}
}

func whatHostsSaid(relays []*testRelay, f fact) (present, holds *roaring.Bitmap) {
	present, holds = roaring.New(), roaring.New()
	denied := roaring.New()
	for _, r := range relays {
		for number, said := range r.said {
			if present.Add(number); slices.Contains(said, f) {
				holds.Add(number)
			} else if f.kind == api.Fact_KIND_HEALTHY {
				denied.Add(number)
			}
		}
	}
	return present, roaring.AndNot(holds, denied)
}

func TestPartialAggregatesGetARelayRoundNoLimit(t *testing.T) {
	log := statetest.New(t, 3, nil)
	one, all := fleet.EncodeHosts(roaring.BitmapOf(1)), fleet.EncodeHosts(roaring.Flip(roaring.New(), 1, fleet.MaxHostNumber))
	about := func(hosts []byte, subject any) *api.Aggregate {
		return &api.Aggregate{Service: log.Svc().Name(), OnlyHosts: hosts, Facts: []*api.FactSet{{Fact: &api.Fact{Subject: fmt.Sprint(subject)}, Hosts: hosts}}}
	}
	for what, aggregates := range map[string][]*api.Aggregate{
		"two partial ones": {about(one, "a"), about(one, "b")}, "two whole ones": {about(nil, "a"), about(nil, "b")},
		"one about every host": {about(all, "a")}, "a malformed one": {{Service: log.Svc().Name(), OnlyHosts: []byte("?")}},
	} {
		if NewRelays(log.State, 0).Summary("relay", &api.Summary{Aggregates: aggregates}) == nil {
			t.Errorf("a summary with %s was accepted", what)
		}
	}
	merged := NewRelays(log.State, 0)
	for host := range uint32(maxAggregateEntries + 1) {
		if merged.Summary("relay", &api.Summary{Aggregates: []*api.Aggregate{about(fleet.EncodeHosts(roaring.BitmapOf(host)), host)}}) != nil {
			return
		}
	}
	t.Error("facts could be added one by one without end")
}

// Rollbacks and permits wait while the leader takes a summary. The memory that it goes through stands in for the time.
func TestARelayThatClaimsEveryHostCostsLittle(t *testing.T) {
	const hosts, relays, factsEach = 120_000, 10, 20
	log := statetest.New(t, 3, nil)
	log.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, MemberList: &api.MemberList{HostNumberLimit: hosts}}}})
	service, merged := log.Svc().Name(), NewRelays(log.State, 0)
	say := func(relay any, present *roaring.Bitmap, aggregates ...*api.Aggregate) {
		if err := merged.Summary(fmt.Sprint(relay), &api.Summary{PresentHosts: fleet.EncodeHosts(present), Aggregates: aggregates}); err != nil {
			t.Fatal(err)
		}
	}
	for relay := range uint32(relays) {
		present, aggregate := roaring.New(), &api.Aggregate{Service: service}
		for host := 1 + relay; host <= hosts; host += relays {
			present.Add(host)
		}
		for subject := range factsEach {
			healthy := &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: fmt.Sprint(subject)}
			aggregate.Facts = append(aggregate.Facts, &api.FactSet{Fact: healthy, Hosts: fleet.EncodeHosts(roaring.BitmapOf(1 + relay))})
		}
		say(relay, present, aggregate)
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	say("stolen", roaring.Flip(roaring.New(), 1, hosts+1))
	meanwhile := merged.HostsWithAny(service, api.Fact_KIND_HEALTHY)
	say("stolen", roaring.New())
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 10<<20 {
		t.Errorf("two tiny summaries went through %d MB", used>>20)
	}
	if healthy := merged.HostsWithAny(service, api.Fact_KIND_HEALTHY); !meanwhile.IsEmpty() || fleet.Count(healthy) != relays {
		t.Errorf("%v were healthy while a relay denied it, and %v are afterwards", meanwhile, healthy)
	}
}
