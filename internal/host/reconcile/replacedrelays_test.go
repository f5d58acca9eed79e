package reconcile

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestASearchAsksTheControllersForRelaysAndTriesThose(t *testing.T) {
	s, host, now := new(Search), needy("b1"), time.Duration(0)
	for effects := s.Step(now, host); !effects.RefreshMemberList; effects = s.Step(now, host) {
		s.Finished("b1")
		if now = effects.Wake; now > fleet.CutOffAfter-fleet.SearchAfter-fleet.RelayStepTimeout {
			t.Fatal("the controllers are not asked in time")
		}
	}
	host = needy("b2")
	host.ListVersion++
	effects := s.Step(now+time.Second, host)
	if len(effects.Dial) != 1 || effects.Dial[0].Name != "b2" || s.Done() || effects.RefreshMemberList {
		t.Errorf("with a new relay it does %+v, and is done: %v", effects, s.Done())
	}
}

func TestAHostWhoseRelayHearsALeaderLeavesTheControllersAlone(t *testing.T) {
	s, host := new(Search), needy("a1", "b1")
	host.HasLeader = true
	for now := time.Duration(0); now < searchLife; now += searchGap {
		if s.Step(now, host).RefreshMemberList {
			t.Fatalf("it asks after %v", now)
		}
	}
}
