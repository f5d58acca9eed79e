package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestTokensAgeByTheStoresTimeWhateverTheWallClockSays(t *testing.T) {
	for outage, wallOffset := range map[time.Duration]time.Duration{time.Minute: 30 * 24 * time.Hour, 2 * time.Hour: 0} {
		l := New(t, 1, nil)
		l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: &api.Token{Hash: Hash("t"), Role: api.Role_ROLE_VIEW, TtlMs: 3_600_000}}})
		l.WallOffset = wallOffset
		l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{StoodStillMs: new(outage.Milliseconds())}}})
		if _, err := l.Token(Hash("t")); (err == nil) != (outage < time.Hour) {
			t.Errorf("a token for an hour, after %v: %v", outage, err)
		}
	}
}
