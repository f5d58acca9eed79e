package reconcile

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func followingBundles(processor string) *Machine {
	bundle := func(id, amd64, arm64 string) *api.Bundle {
		return &api.Bundle{Id: id, Variants: []*api.Variant{{Processor: "amd64", Build: amd64}, {Processor: "arm64", Build: arm64}}}
	}
	config := Config{Host: &api.Node{}, Processor: processor, Holding: func(string) Holding { return Holding{Whole: true} }}
	return New(0, config, &api.HostMemory{}, &api.Goal{
		Stable: &api.Release{Id: "r2", Build: "second"}, Fallback: &api.Release{Id: "r1", Build: "first"}, Withdrawn: []string{"first"},
		Bundles: []*api.Bundle{bundle("first", "a1", "b1"), bundle("second", "a2", "b2")},
	})
}

func TestAHostWantsOnlyItsOwnVariantAndKnowsWhichBundleIsWithdrawn(t *testing.T) {
	m := followingBundles("arm64")
	if wants, good := m.Wants(), m.good(); len(wants) != 1 || wants[0].Build != "b2" || len(good) != 1 {
		t.Errorf("the host wants %v, and takes these for good: %v", wants, good)
	}
}

func TestAHostRefusesABuildThatIsNotForItsProcessor(t *testing.T) {
	m := followingBundles("riscv64")
	if trouble := m.Report().Trouble; len(m.Wants()) > 0 || m.holds(m.stable()) || !strings.Contains(trouble, "no program for this host's processor, riscv64") {
		t.Errorf("the host wants %v, and says %q", m.Wants(), trouble)
	}
}
