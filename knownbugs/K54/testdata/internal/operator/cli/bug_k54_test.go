package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugK54ALimitHasTheNameOfItsField(t *testing.T) {
	changes := diffServices(&api.Service{Run: &api.Run{}}, &api.Service{Run: &api.Run{Limits: &api.Resources{MemoryBytes: 1 << 30}}})
	if said := fmt.Sprint(changes); strings.Contains(said, "memory_bytes") {
		t.Error(said)
	}
}
