package reconcile

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestASearchAsksTheControllersForRelaysAndTriesThose(t *testing.T) {
	s, host, now := new(Search), withControllers(needy("b1")), time.Duration(0)
	for effects := s.Step(now, host); effects.Ask == nil; effects = s.Step(now, host) {
		s.Finished("b1")
		if now = effects.Wake; now > fleet.CutOffAfter-fleet.SearchAfter-fleet.RelayStepTimeout {
			t.Fatal("the controllers are not asked in time")
		}
	}
	host = needy("b2")
	host.ListVersion++
	effects := s.Step(now+time.Second, host)
	if len(effects.Dial) != 1 || effects.Dial[0].Name != "b2" || s.Done() || effects.Ask != nil {
		t.Errorf("with a new relay it does %+v, and is done: %v", effects, s.Done())
	}
}

func TestAHostWhoseRelayHearsALeaderLeavesTheControllersAlone(t *testing.T) {
	s, host := new(Search), withControllers(needy("a1", "b1"))
	host.HasLeader = true
	for now := time.Duration(0); now < searchLife; now += searchGap {
		if s.Step(now, host).Ask != nil {
			t.Fatalf("it asks after %v", now)
		}
	}
}

func withControllers(host Situation) Situation {
	host.Controllers = func() []*api.Node { return []*api.Node{{Name: "silent"}, {Name: "slow"}} }
	return host
}

func TestASearchThatHasReachedAControllerWaitsForItAndForItsRelays(t *testing.T) {
	s, host, now := new(Search), withControllers(needy()), askControllersAfter
	s.Step(0, host)
	s.Step(now, host)
	slowly := func(step func()) {
		t.Helper()
		now += fleet.RelayStepTimeout - time.Millisecond
		if s.Step(now, host); s.Done() {
			t.Fatalf("it gave up after %v", now)
		}
		step()
		s.Step(now, host)
	}
	slowly(func() { s.CallAccepted(now, "slow") })
	slowly(func() { s.CallEstablished(now, "slow") })
	slowly(func() {})
	slowly(func() {
		s.CallEnded("slow", true)
		host.Relays, host.ListVersion = needy("b2").Relays, 1
	})
	slowly(func() { s.Progressed(now, "b2") })
	slowly(func() { s.Progressed(now, "b2") })
	if !s.InContact() {
		t.Error("it is not in contact, while it waits for the relay that the controller has named")
	}
	slowly(func() { s.Finished("b2") })
	if !s.Done() || s.InContact() {
		t.Error("it goes on after that relay has failed")
	}
}

func TestControllersThatAreSilentFrozenOrLeaderlessDelayNoHost(t *testing.T) {
	for name, slow := range map[string]func(*Search){
		"silent": func(*Search) {},
		"frozen": func(s *Search) { s.CallAccepted(askControllersAfter, "slow") },
		"leaderless": func(s *Search) {
			s.CallEstablished(askControllersAfter, "slow")
			s.CallEnded("slow", false)
		},
	} {
		s, host := new(Search), withControllers(needy())
		s.Step(0, host)
		s.Step(askControllersAfter, host)
		slow(s)
		if s.Step(fleet.CutOffAfter-fleet.SearchAfter, host); !s.Done() {
			t.Errorf("a controller that is %s keeps the host waiting", name)
		}
	}
}

func TestAHostInContactWithAControllerIsNotCutOffForAWhile(t *testing.T) {
	w := newWorld(t)
	w.play("holds A; goal 1 stable=A; controllers down; reboot; search unfinished")
	w.m.SetInContact(true)
	if w.play("wait 29s"); w.m.served() {
		t.Error("it has started a build that may be barred")
	}
	if w.play("wait 2s"); !w.m.served() {
		t.Error("a controller that brings nothing keeps the host down")
	}
}
