package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestEveryHostCountsAgainstItsTokenEvenInANewFleet(t *testing.T) {
	if hosts := newEnroller(New(t, 3, nil), "thief", &api.Token{Role: api.Role_ROLE_HOST}).fill(1000); hosts != members.DefaultMaxHosts {
		t.Errorf("a token has enrolled %d hosts", hosts)
	}
}

func TestATokenOfTheFirstReleaseForAnyNumberOfHostsIsRefused(t *testing.T) {
	l := New(t, 3, nil)
	old := newEnroller(l, "old", &api.Token{Role: api.Role_ROLE_HOST})
	tokens := l.Data().Tokens
	tokens[len(tokens)-1].MaxHosts = 0
	l.RestartAsReleased()
	if err := old.enrol(0); err == nil || !strings.Contains(err.Error(), fleet.TooOld) {
		t.Errorf("it gave %v", err)
	}
}

func TestTheWallClockEndsATokenOnlyIfTheFleetsClockMayHaveStoodStill(t *testing.T) {
	const day = 24 * time.Hour
	l, hash := New(t, 3, nil), Hash("token")
	l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: &api.Token{Hash: hash, Role: api.Role_ROLE_VIEW, TtlMs: (10 * day).Milliseconds()}}})
	elect := func(wallAhead time.Duration, clockRan, wantLive bool) {
		t.Helper()
		l.WallOffset = wallAhead
		l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{ClockRan: clockRan}}})
		l.Enrol(api.Role_ROLE_VIEW) // Making another token drops those that have expired.
		if _, err := l.Token(hash); (err == nil) != wantLive {
			t.Fatalf("after %v, with a wall clock %v ahead, the token gives %v", l.Time, wallAhead, err)
		}
	}
	elect(90*day, true, true)
	elect(-90*day, false, true)

	// All controllers are down for a week. That is charged once, less a day's grace.
	elect(7*day, false, true)
	elect(7*day, false, true)
	l.Time += 4*day - time.Hour
	elect(7*day, true, true)
	l.Time += 2 * time.Hour
	elect(7*day, true, false)
}
