package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugK55AFastClockAfterAnOutageEndsALiveToken(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: &api.Token{Hash: Hash("live"), Role: api.Role_ROLE_VIEW, TtlMs: 3_600_000}}})
	l.Time, l.WallOffset = l.Time+time.Minute, 30*24*time.Hour
	l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}})
	if _, err := l.Token(Hash("live")); err != nil {
		t.Errorf("after a minute: %v", err)
	}
}
