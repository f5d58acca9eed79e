package reconcile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// needy is a host of region a, linked to relay a1. Each relay's name begins with its region.
func needy(relays ...string) Situation {
	return Situation{Need: NeedsMoreRelays, Region: "a", Linked: "a1", Controllers: func() []*api.Node { return nil }, Relays: func() (nodes []*api.Node) {
		for _, name := range relays {
			nodes = append(nodes, &api.Node{Name: name, Region: name[:1]})
		}
		return nodes
	}}
}

// finish steps a search until it is done, and returns when that was and whom it dialled. These relays speak at once.
func finish(s *Search, host Situation, speaking ...string) (now time.Duration, dialled []string) {
	for {
		effects := s.Step(now, host)
		for _, relay := range effects.Dial {
			dialled = append(dialled, relay.Name)
			if slices.Contains(speaking, relay.Name) {
				s.Spoke(now, relay.Name)
			}
		}
		if s.Done() {
			return now, dialled
		}
		now = effects.Wake
	}
}

func TestASearchTakesTheRegionsInTurnsAndItsOwnLast(t *testing.T) {
	_, dialled := finish(new(Search), needy("a1", "a2", "b1", "b2", "b3", "c1", "c2", "c3"), "c1", "c2")
	if want := []string{"b1", "c1", "b2", "c2", "a2", "b3"}; !slices.Equal(dialled, want) {
		t.Errorf("it dialled %v, not %v", dialled, want)
	}
}

func TestASearchOfManySilentRelaysEndsInTime(t *testing.T) {
	var relays []string
	for i := range 90 {
		relays = append(relays, fmt.Sprintf("%c%d", 'b'+i%9, i))
	}
	if took, dialled := finish(new(Search), needy(relays...)); took > searchSpread+fleet.RelayStepTimeout || len(dialled) != 90 {
		t.Errorf("it dialled %d relays in %v", len(dialled), took)
	}
}

func TestASearchWaitsForASlowRelayThatMakesProgress(t *testing.T) {
	s, host, now := new(Search), needy("b1"), time.Duration(0)
	s.Step(now, host)
	for _, event := range []func(time.Duration, string){s.Progressed, s.Progressed, s.Spoke} {
		now += fleet.RelayStepTimeout - time.Millisecond
		if s.Step(now, host); s.Done() {
			t.Fatalf("it gave up after %v", now)
		}
		event(now, "b1")
	}
	s.Spoke(now+time.Second, "b1") // Only the first message counts as progress.
	if s.Step(now+fleet.RelayStepTimeout, host); !s.Done() {
		t.Error("it is still waiting for a relay that brings no answer")
	}
}

func TestASearchKeepsItsRelaysUntilTheHostIsHealthy(t *testing.T) {
	s, host := new(Search), needy("b1", "c1")
	s.Step(0, host)
	host.Need = NeedsItsRelays
	if effects := s.Step(time.Second, host); effects.HangUp || len(effects.Dial) > 0 {
		t.Errorf("with a permit in hand, it does %+v", effects)
	}
	host.Need = NeedsNothing
	if effects := s.Step(2*time.Second, host); !effects.HangUp || effects.Wake != 0 || s.Done() {
		t.Errorf("once the host is healthy, it does %+v", effects)
	}
}
