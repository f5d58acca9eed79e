package cli

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestALongNameLeavesAnOrdersKeyWithinTheLimit(t *testing.T) {
	name := strings.Repeat("n", fleet.MaxOrderKeyBytes)
	a, b, short := partKey("k", name+"a"), partKey("k", name+"b"), partKey("k", "/web")
	if a == b || len(a) > fleet.MaxOrderKeyBytes || a == partKey("other", name+"a") || short != "k/web" {
		t.Errorf("the keys are %q, %q and %q", a, b, short)
	}
}
