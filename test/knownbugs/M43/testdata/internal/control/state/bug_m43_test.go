package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugM43KeysRotateOnly29Times(t *testing.T) {
	l := New(t, 1, nil)
	for generation := uint32(1); generation <= 40; generation++ {
		l.Must(&api.Command{Kind: &api.Command_RotateKeys{RotateKeys: &api.Keys{Generation: generation}}})
		l.Time += time.Hour
		l.Must(&api.Command{Kind: &api.Command_RetireKeys{RetireKeys: generation}})
	}
}
