package result

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestEachRolesTimeIsDividedByItsOwnWork(t *testing.T) {
	const s = time.Second
	before := CPUTimes{"h0": 5 * s, "store-0": s}
	used := CPUTimes{"h0": 7 * s, "h1": 4 * s, "canary": 9 * s, "store-0": 9 * s, "store-1": 4 * s, "builder-0": s, Shippers: 3 * s}.Since(before)
	work := Work{
		SizeBytes: 2e9, Builds: 1, Deliveries: 2, Hosts: []scenario.Node{{Name: "h0"}, {Name: "h1"}},
		Stores: []scenario.Node{{Name: "store-0"}, {Name: "store-1"}}, Builders: []scenario.Node{{Name: "builder-0"}},
	}
	if r := used.ByRole(work); *r.AgentCPUPerGB != 1.5 || *r.StoreCPUPerGB != 3 || *r.BuilderCPUPerGB != 2 || used.Total() != 31*s {
		t.Errorf("agents %v, stores %v, builders %v, of %v in all", *r.AgentCPUPerGB, *r.StoreCPUPerGB, *r.BuilderCPUPerGB, used.Total())
	}
	work.Builds = 0
	if r := used.ByRole(work); r.StoreCPUPerGB != nil || r.BuilderCPUPerGB != nil {
		t.Errorf("with nothing uploaded, there are figures for stores or builders: %+v", r)
	}
}
