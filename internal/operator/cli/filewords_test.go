package cli

import (
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestNestedValuesAreNamedAsInTheFile(t *testing.T) {
	spec := &api.Service{
		Run:    &api.Run{Limits: &api.Resources{MemoryBytes: 512 << 20, CpuMillis: 1500}},
		Policy: &api.Policy{Comparisons: []*api.Comparison{{Name: "errors", PassIfMissing: true}}},
	}
	const want = "[rollout.compare: not set -> [{name: errors, if_missing: pass}] run.limits: not set -> {memory: 512MiB, cpu: 1.5}]"
	if said := fmt.Sprint(diffServices(&api.Service{Run: &api.Run{}}, spec)); said != want {
		t.Error(said)
	}
	if stored := fleet.DescribeForChecksums(spec)["run.limits"]; stored != "{memory_bytes: 536870912, cpu_millis: 1500}" {
		t.Errorf("checksums are now of %q", stored)
	}
}
