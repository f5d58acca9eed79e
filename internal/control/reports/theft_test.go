package reports_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/reports"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A theft is a leader with honest relays, and one that has made up facts about every service.
type theft struct {
	*leader.Leader
	log       *statetest.Log
	everyHost []byte
	madeUp    []*api.Aggregate
}

func newTheft(t testing.TB, hosts uint32, relays, services, factsEach int) *theft {
	log := reports.WithServices(t, hosts, services)
	f := &theft{Leader: leader.New(log.State, log.Stamp(), leader.Config{Begin: &api.BeginTerm{}}), log: log}
	f.everyHost = fleet.EncodeHosts(roaring.Flip(roaring.New(), 1, uint64(hosts)+1))
	healthy := func(subject int, hosts []byte) *api.FactSet {
		return &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: fmt.Sprint(subject)}, Hosts: hosts}
	}
	for relay := range relays {
		present, summary := roaring.New(), &api.Summary{}
		for host := 1 + relay; host <= int(hosts); host += relays {
			present.AddInt(host)
		}
		for i := range services {
			facts := []*api.FactSet{healthy(-1, fleet.EncodeHosts(roaring.BitmapOf(uint32(1+relay+i*relays))))}
			summary.Aggregates = append(summary.Aggregates, &api.Aggregate{Service: fmt.Sprint("s", i), Facts: facts})
		}
		summary.PresentHosts = fleet.EncodeHosts(present)
		f.say(fmt.Sprint(relay), summary)
	}
	for i := range services {
		f.madeUp = append(f.madeUp, &api.Aggregate{Service: fmt.Sprint("s", i)})
		for subject := range factsEach {
			f.madeUp[i].Facts = append(f.madeUp[i].Facts, healthy(subject, fleet.EncodeHosts(roaring.BitmapOf(1))))
		}
	}
	f.say("stolen", &api.Summary{Aggregates: f.madeUp})
	for i := range services {
		f.VersionOf(fmt.Sprint("s", i))
	}
	f.step()
	f.step()
	return f
}

func (f *theft) say(relay string, summary *api.Summary) {
	if err := f.Summary(relay, summary); err != nil {
		f.log.T.Fatal(err)
	}
}

func (f *theft) step() leader.Effects {
	f.log.Time += rollout.StepEvery
	out := f.Step(f.log.Stamp())
	for _, p := range out.Proposals {
		f.log.State.Apply(f.log.Index()+1, p.Command)
		f.Resolved(p, true)
		f.Durable(f.log.Stamp(), f.log.Index())
	}
	return out
}

// attacks each take a number that says which time it is.
func (f *theft) attacks() map[string]func(i int) {
	return map[string]func(int){
		"claims": func(i int) {
			f.say("stolen", &api.Summary{PresentHosts: [][]byte{f.everyHost, fleet.EncodeHosts(roaring.New())}[i%2]})
		},
		"reconnects": func(int) {
			f.RelayLost("stolen")
			f.say("stolen", &api.Summary{PresentHosts: f.everyHost, Aggregates: f.madeUp})
		},
		"shadows an honest relay": func(i int) {
			f.say("stolen", &api.Summary{PresentHosts: f.everyHost})
			f.say("honest", &api.Summary{PresentHosts: fleet.EncodeHosts(roaring.BitmapOf(uint32(1 + i%2)))})
		},
	}
}

// Rollbacks and permits wait for a step. Its allocations stand in for its time.
func TestAStolenRelayThatHasMadeUpFactsCannotMakeAStepLong(t *testing.T) {
	f := newTheft(t, 120_000, 4, 600, 50)
	for _, name := range []string{"claims", "shadows an honest relay", "reconnects"} {
		for i := range 3 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			f.attacks()[name](i)
			f.step()
			if runtime.ReadMemStats(&after); after.Mallocs-before.Mallocs > 150_000 {
				t.Errorf("a relay that %s causes %d allocations", name, after.Mallocs-before.Mallocs)
			}
		}
	}
}

func BenchmarkStolenRelay(b *testing.B) {
	for name := range (*theft)(nil).attacks() {
		b.Run(strings.Fields(name)[0], func(b *testing.B) {
			f := newTheft(b, 120_000, 18, 5000, 48)
			var longest time.Duration
			for i := 0; b.Loop(); i++ {
				began := time.Now()
				f.attacks()[name](i)
				f.step()
				longest = max(longest, time.Since(began))
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		})
	}
}

func TestAStolenRelayHoldsUpNoOrderAndStarvesNoService(t *testing.T) {
	t.Parallel()
	const services = 600
	f, examined := newTheft(t, 120_000, 2, services, 50), map[string]bool{}
	for i := range 20 {
		order, _, err := f.Order(f.log.Stamp(), &api.Command{Service: "s99", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: "r1"}}})
		if err != nil {
			t.Fatal(err)
		}
		f.attacks()["claims"](i)
		out := f.step()
		if len(out.Examined) > services/2 || !slices.Contains(out.Proposals, order) {
			t.Fatalf("step %d examined %d services, and proposed %v", i, len(out.Examined), out.Proposals)
		}
		for _, svc := range out.Examined {
			examined[svc.Name()] = true
		}
	}
	if len(examined) < services {
		t.Errorf("only %d services had a turn", len(examined))
	}
}

func TestAPostponedAggregateIsHeldToTheSameLimits(t *testing.T) {
	t.Parallel()
	f := newTheft(t, 120_000, 0, 60, 50)
	f.madeUp[59].Facts[0].Hosts = []byte("?")
	f.say("stolen", &api.Summary{Aggregates: f.madeUp})
	for range 5 {
		f.step()
	}
	if f.RelayFault("stolen") == nil {
		t.Error("a malformed set was accepted")
	}
	f.RelayLost("stolen")
	large := make([]byte, reports.MaxUnreadBytes/8)
	for _, aggregate := range f.madeUp[50:] {
		aggregate.Facts[0].Hosts = large
	}
	if f.Summary("stolen", &api.Summary{Aggregates: f.madeUp}) == nil {
		t.Error("aggregates can wait without limit")
	}
}
