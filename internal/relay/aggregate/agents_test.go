package aggregate

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAnAgentThatIsTooOldIsServedOnlyItsUpgrade(t *testing.T) {
	for version, served := range map[string]bool{"0.3.0": false, "0.4.0": true} {
		t.Run(version, func(t *testing.T) {
			b := newBench(t)
			l, h := b.lead(1, goal("web", 1), goal(fleet.AgentService, 1)), b.join(1, "us")
			h.findsFolders = false
			b.down(h)
			b.ask(h, 1, "new") // An ask may come before the first report.
			b.must(b.FromHost(b.now, h, &api.HostToRelay{
				FindsFolders: served,
				Report: &api.Report{
					Number: 1, Facts: []*api.Fact{{Kind: api.Fact_KIND_AGENT_VERSION, Subject: version}},
					Services: []*api.ServiceReport{healthy("web", 1, "new"), healthy(fleet.AgentService, 1, "new")},
				},
				Ask: &api.Ask{Nonce: nonce(2), Activation: &api.Activation{Service: fleet.AgentService, Release: "new"}},
			}))
			up := b.up(l)
			web, agent := up.Summary.Aggregates[0], up.Summary.Aggregates[1]
			b.want("it counts as healthy", len(web.Facts) == 1, served)
			b.want("a reason is given", web.Troubles[1] != "", !served)
			b.want("facts about its upgrade", len(agent.Facts), 1)

			b.must(b.FromLeader(b.now, l, grant(up.Asks, 1)))
			permits := []string{"permit:1:true", "permit:2:true"}
			if !served {
				permits = permits[1:]
			}
			b.want("permits", b.down(h), permits)

			b.must(b.FromLeader(b.now, l, &api.FromLeader{Challenges: []*api.Challenge{{Service: "web", Nonce: nonce(3)}}}))
			b.down(h)
			b.must(b.FromHost(b.now, h, &api.HostToRelay{Proof: &api.Proof{Nonce: nonce(3), Mac: make([]byte, fleet.ProofBytes)}}))
			b.want("its proof is passed on", b.up(l).Proofs[0].Macs[0] != nil, served)
		})
	}
}

func TestAgentsThatShareAnIdentityAreNamedAndRestartsAreNot(t *testing.T) {
	b := newBench(t)
	l := b.lead(1)
	connect := func(after time.Duration, run uint64, machine string) {
		b.pass(after)
		b.must(b.FromHost(b.now, b.join(1, "us"), &api.HostToRelay{Report: &api.Report{Number: 1, Run: run, Machine: machine}}))
	}
	var told []string
	findings := func() []string {
		for _, aggregate := range b.up(l).GetSummary().GetAggregates() {
			told = nil
			for _, set := range aggregate.Facts {
				told = append(told, set.Fact.Subject)
			}
		}
		return told
	}

	for run := range uint64(3 * maxRuns) {
		connect(time.Minute, 100+run, "before")
		connect(time.Minute, 100+run, "before")
	}
	connect(time.Minute, 1, "original")
	connect(time.Minute, 2, "original")
	connect(time.Second, 1, "original") // The last connection of a dead agent, which was slow.
	connect(time.Second, 2, "original")
	b.want("after restarts", findings(), []string{})

	connect(time.Minute, 3, "copy")
	connect(15*time.Second, 2, "original")
	b.want("with a copy", findings(), []string{"h1: copy, original"})
	connect(cloneMemory-time.Second, 3, "copy")
	connect(0, 2, "original")
	b.pass(cloneMemory - time.Second)
	b.want("while they take turns", findings(), []string{"h1: copy, original"})
	b.pass(time.Minute)
	b.want("once the copy is gone", findings(), []string{})
}

func TestAnAgentThatKnowsNoDataGetsNoPermitForAReaderAndProvesNothing(t *testing.T) {
	for version, served := range map[string]bool{"0.4.0": false, "0.5.0": true} {
		t.Run(version, func(t *testing.T) {
			b, release := newBench(t), &api.Release{Id: "new", Run: &api.Run{Reads: map[string]*api.Read{"flags": {}}}}
			reader := sign(&api.Goal{Service: "web", Epoch: 1, Stable: release})
			l, h := b.lead(1, reader), b.join(1, "us")
			b.down(h)
			b.must(b.FromHost(b.now, h, &api.HostToRelay{Report: &api.Report{
				Number: 1, Facts: []*api.Fact{{Kind: api.Fact_KIND_AGENT_VERSION, Subject: version}}, Services: []*api.ServiceReport{healthy("web", 1, "new")},
			}}))
			b.down(h)
			b.ask(h, 1, "new")
			up := b.up(l)
			b.want("a reason is given", up.Summary.Aggregates[0].Troubles[1] != "", !served)
			b.must(b.FromLeader(b.now, l, grant(up.Asks, 1)))
			b.want("it gets a permit", len(b.down(h)) > 0, served)

			b.must(b.FromLeader(b.now, l, &api.FromLeader{Challenges: []*api.Challenge{{Service: "web", Release: "new", Nonce: nonce(3)}}}))
			b.down(h)
			b.must(b.FromHost(b.now, h, &api.HostToRelay{Proof: &api.Proof{Nonce: nonce(3), Mac: make([]byte, fleet.ProofBytes)}}))
			b.want("its proof is passed on", b.up(l).Proofs[0].Macs[0] != nil, served)
		})
	}
}
