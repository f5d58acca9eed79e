package supervisor

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// ReplaceByOrigin spares a withdrawn agent's supervisor until it is in trouble. These are the states of one whose only fault is in its proxy.
func TestBugH6AWithdrawnSupervisorStaysWhileItsProgramIsHealthy(t *testing.T) {
	dir, heard := t.TempDir(), new(answers)
	answering.Store(dir, heard)
	for _, at := range []time.Duration{time.Hour, 25 * time.Hour} {
		serving := &api.Program{Id: 1, Phase: api.Program_PHASE_SERVING, Healthy: true}
		heard.note(&api.SupervisorState{AtNs: int64(at), Programs: []*api.Program{serving}})
	}
	if !inTrouble(dir) {
		t.Error("a day after the rollback, the withdrawn agent's supervisor is still spared")
	}
}
