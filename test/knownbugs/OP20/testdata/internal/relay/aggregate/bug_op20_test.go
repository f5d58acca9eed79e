package aggregate

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAnOldAgentStartsNothingAfterOneFailedUpgrade(t *testing.T) {
	b := newBench(t)
	l, h := b.lead(1, goal("web", 1), goal(fleet.AgentService, 1)), b.join(1, "us")
	b.report(h, &api.ServiceReport{Service: fleet.AgentService, Facts: []*api.Fact{{Kind: api.Fact_KIND_FAILURES, Count: 1}}})
	b.ask(h, 1, "new")
	b.must(b.FromLeader(b.now, l, grant(b.up(l).Asks, 1)))
	if slices.Contains(b.down(h), "permit:1:true") {
		t.Error("it may start the program, and would give it an empty home")
	}
}
