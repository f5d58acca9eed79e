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

// BenchmarkAStepWithTurns has 120,000 hosts in shards of three. In a wave, none uses its turn, so that all the others go on waiting.
func BenchmarkAStepWithTurns(b *testing.B) {
	one := &api.Amount{Hosts: 1}
	for name, policy := range map[string]*api.Policy{
		"no-bound": {}, "per-rack": {MaxUnavailablePerRack: one}, "per-shard": {MaxUnavailablePer: map[string]*api.Amount{"shard": one}},
	} {
		r := &rig{Log: statetest.New(b, 0, policy)}
		var nodes []*api.Node
		for i := range 120_000 {
			nodes = append(nodes, &api.Node{
				Name: fmt.Sprint("h", i), Region: fmt.Sprint("region", i%9), Rack: fmt.Sprint("r", i/360), Labels: map[string]string{"shard": fmt.Sprint(i / 3)},
			})
		}
		r.Enrol(api.Role_ROLE_HOST, nodes...)
		all, stable := fleet.EncodeHosts(r.AllHosts()), r.ship("stable")
		r.Must(&api.Command{Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{Rollout: stable.Id}}})
		r.Must(&api.Command{Kind: &api.Command_Succeed{Succeed: &api.Succeed{Rollout: stable.Id, ProvenHosts: all}}})
		r.elect()
		err := r.leader.Summary("relay", &api.Summary{PresentHosts: all, Aggregates: []*api.Aggregate{{Service: service, Facts: []*api.FactSet{
			{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: stable.Release.Id}, Hosts: all},
			{Fact: &api.Fact{Kind: api.Fact_KIND_HOLDS, Subject: statetest.BuildID("next")}, Hosts: all},
		}}}})
		if err != nil {
			b.Fatal(err)
		}
		step := func() {
			r.Time += rollout.StepEvery
			for _, p := range r.leader.Step(r.Stamp()).Proposals {
				r.Apply(r.Index()+1, p.Command)
				r.leader.Resolved(p, true)
			}
			r.leader.Durable(r.Stamp(), r.Index())
		}
		for _, phase := range []string{"idle", "wave"} {
			if phase == "wave" {
				r.ship("next")
			}
			for range 15 * time.Second / rollout.StepEvery {
				step()
			}
			b.Run(name+"/"+phase, func(b *testing.B) {
				for b.Loop() {
					step()
				}
			})
		}
	}
}
