package reports

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
	relaycore "github.com/fleetwave/fleetwave/internal/relay/aggregate"
)

// withServices returns a fleet that has given out so many host numbers, and has the services s0, s1 and so on.
func withServices(t testing.TB, hosts uint32, services int) *statetest.Log {
	log := statetest.New(t, 3, nil)
	log.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, MemberList: &api.MemberList{HostNumberLimit: hosts}}}})
	for i := range services {
		spec := &api.Service{Name: fmt.Sprint("s", i), Run: &api.Run{Command: []string{"./server"}}}
		apply := &api.Command{At: log.Stamp(), Service: spec.Name, Kind: &api.Command_ApplyService{ApplyService: spec}}
		if err := log.State.Apply(log.Index()+1, apply).Err; err != nil {
			t.Fatal(err)
		}
	}
	return log
}

func TestAnHonestRelayOfAMillionHostsAndThousandsOfScatteredServicesIsHeard(t *testing.T) {
	t.Parallel()
	const hosts, here, services, servicesEach, factsEach = 1_000_000, 4000, 2500, 10, 8
	log := withServices(t, hosts, services)
	relay := relaycore.New(func(s *api.Signed, into proto.Message) error { return proto.Unmarshal(s.Body, into) })
	session, first := relay.AddLeader(), &api.FromLeader{Term: 1}
	for i := range services {
		goal, _ := proto.Marshal(&api.Goal{Service: fmt.Sprint("s", i), Epoch: 1, Deleted: true}) // It selects nobody, which saves time.
		first.Goals = append(first.Goals, &api.Signed{Body: goal})
	}
	if err := relay.FromLeader(0, session, first); err != nil {
		t.Fatal(err)
	}
	var facts []*api.Fact
	for i := range factsEach {
		facts = append(facts, &api.Fact{Kind: api.Fact_KIND_HOLDS, Subject: statetest.BuildID(fmt.Sprint(i))})
	}
	for i := range here {
		report := &api.Report{Number: 1}
		for k := range servicesEach {
			report.Services = append(report.Services, &api.ServiceReport{Service: fmt.Sprint("s", (i*servicesEach+k)%services), Facts: facts})
		}
		host, _ := relay.Join(&api.Node{Name: fmt.Sprint("h", i), Number: uint32(1 + i*(hosts/here))})
		if err := relay.FromHost(0, host, &api.HostToRelay{Report: report, FindsFolders: true}); err != nil {
			t.Fatal(err)
		}
	}

	merged := NewRelays(log.State, 0)
	if err := merged.Summary("relay", relay.ToLeader(0, session).Summary); err != nil {
		t.Fatal(err)
	}
	if got := fleet.Count(merged.Hosts("s2499", facts[0].Kind, facts[0].Subject)); got != here*servicesEach/services {
		t.Errorf("the last service has %d hosts", got)
	}
	for i := range services {
		merged.on(fmt.Sprint("s", i))
	}
	if used := merged.relays[0].bytes; len(merged.relays[0].aggregates) < services || used > fleet.MaxToLeaderBytes/6 {
		t.Errorf("%d of a quarter of the most services were taken, in %d bytes", len(merged.relays[0].aggregates), used)
	}
}

// These are for the tests that need a whole leader, and so cannot be in this package.
var WithServices = withServices

const MaxUnreadBytes = maxUnreadBytes
