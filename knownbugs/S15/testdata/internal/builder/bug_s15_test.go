package builder

import (
	"os"
	"strings"
	"testing"
)

// Builds that are in one network can answer each other on loopback.
func TestBugS15BuildsShareANetworkWithoutPasta(t *testing.T) {
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	b.users.networks = false // as a builder finds at its start if pasta is missing
	machine, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		t.Skip(err)
	}
	commit := w.script("readlink /proc/self/ns/net > out")
	if first, second := w.buildAs(b, "web", commit), w.buildAs(b, "evil", commit); first == second && strings.TrimSpace(first) == machine {
		t.Errorf("the builds of both services are in the machine's network, %s", machine)
	}
}
