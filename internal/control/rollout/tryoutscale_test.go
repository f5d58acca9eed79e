package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// BenchmarkTryouts has a service of 120,000 hosts. Those of a tryout fetch its build and never start it, so that it goes on.
func BenchmarkTryouts(b *testing.B) {
	r := &rig{Log: statetest.New(b, 0, &api.Policy{})}
	var nodes []*api.Node
	for i := range 120_000 {
		nodes = append(nodes, &api.Node{Name: fmt.Sprint("h", i), Region: fmt.Sprint("region", i%9), Rack: fmt.Sprint("r", i/360)})
	}
	r.Enrol(api.Role_ROLE_HOST, nodes...)
	all, stable := fleet.EncodeHosts(r.AllHosts()), r.ship("stable")
	r.Must(&api.Command{Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{Rollout: stable.Id}}})
	r.Must(&api.Command{Kind: &api.Command_Succeed{Succeed: &api.Succeed{Rollout: stable.Id, ProvenHosts: all}}})
	r.elect()
	err := r.leader.Summary("relay", &api.Summary{PresentHosts: all, Aggregates: []*api.Aggregate{{Service: service, Facts: []*api.FactSet{
		{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: stable.Release.Id}, Hosts: all},
		{Fact: &api.Fact{Kind: api.Fact_KIND_HOLDS, Subject: r.Publish("pr")}, Hosts: all},
	}}}})
	if err != nil {
		b.Fatal(err)
	}
	step := func() {
		r.Time += rollout.StepEvery
		effects := r.leader.Step(r.Stamp())
		for _, p := range effects.Proposals {
			r.Apply(r.Index()+1, p.Command)
			r.leader.Resolved(p, true)
		}
		if r.leader.Durable(r.Stamp(), r.Index()); effects.OpenIntent {
			r.leader.IntentOpened(true)
		} else if effects.CloseIntent {
			r.leader.IntentClosed()
		}
	}
	measure := func(phase string) {
		for range 15 * time.Second / rollout.StepEvery {
			step()
		}
		b.Run(phase, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
	measure("none")
	for i := range 4 {
		id := r.Must(tryOrder(&api.TryRequest{Ref: fmt.Sprint("pr", i), Count: fleet.MaxTryoutHosts, DurationMs: fleet.LongestTryout.Milliseconds()})).Rollout
		r.Must(&api.Command{Kind: &api.Command_ReportTryout{ReportTryout: &api.TryoutReport{Tryout: id, Commit: triedCommit, Build: statetest.BuildID("pr")}}})
	}
	measure("four-running")
	r.order(tryOrder(&api.TryRequest{End: true}))
	measure("ended")
}
