package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const switchTakes = 5 * time.Second

// newTurnsRig has 40 hosts on a stable build. From then on a switch leaves a host with nothing serving for a while, and the
// function that it returns gives the most hosts that have been in that state at once: in all, and in one rack.
func newTurnsRig(t *testing.T, policy *api.Policy) (r *rig, most func() (total, inRack int)) {
	r = newRig(t, 40, policy)
	r.ending(r.ship("stable"))
	r.switchTakes = switchTakes
	var mostInAll, mostInRack int
	r.afterStep = func() {
		total, byRack := 0, map[string]int{}
		for _, h := range r.hosts {
			if h.serving == nil {
				total++
				byRack[h.Region+h.Rack]++
				mostInAll, mostInRack = max(mostInAll, total), max(mostInRack, byRack[h.Region+h.Rack])
			}
		}
	}
	return r, func() (int, int) { return mostInAll, mostInRack }
}

func (r *rig) serving(release *api.Release) (hosts int) {
	for _, h := range r.hosts {
		if h.serving.GetId() == release.GetId() {
			hosts++
		}
	}
	return hosts
}

func withdraw() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}}
}

func TestNoMoreHostsSwitchAtOnceThanThePolicyAllows(t *testing.T) {
	r, most := newTurnsRig(t, &api.Policy{
		WavesPercent: []float64{25, 100}, BakeMs: 1000,
		MaxUnavailable: &api.Amount{Percent: 5}, MaxUnavailablePerRack: &api.Amount{Hosts: 1},
	})
	next := r.ship("next")
	r.runUntil("half of the hosts switching", func() bool { return r.serving(next.Release) >= 20 })
	r.elect()
	if ending := r.ending(next); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Fatal(ending)
	}

	r.order(withdraw())
	r.runUntil("the first hosts going back", func() bool { return r.serving(next.Previous) >= 4 })
	if r.granted(next.Release) || fleet.Names(r.goal, next.Release.Id) {
		t.Error("the hosts that wait for their turn could activate the bad build")
	}
	// The hosts lose their relay for a moment.
	for _, dead := range []bool{true, false} {
		for _, h := range r.hosts {
			h.dead = dead
		}
		r.runFor(time.Second)
	}
	r.elect()
	// A rollout that is ordered meanwhile shares the bound.
	if ending := r.ending(r.ship("fix")); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Fatal(ending)
	}
	if total, inRack := most(); total != 2 || inRack != 1 {
		t.Errorf("%d hosts were switching at once, and %d in one rack", total, inRack)
	}
}

func TestTheBoundYieldsToTheRollbackDeadline(t *testing.T) {
	const deadline = time.Minute // One at a time, the hosts would need over three.
	r, most := newTurnsRig(t, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}, RollbackDeadlineMs: deadline.Milliseconds()})
	next := r.ship("next")
	r.ending(next)
	r.order(withdraw())
	r.runFor(deadline)
	if total, _ := most(); r.serving(next.Previous) != len(r.hosts) || total > len(r.hosts)/4 {
		t.Errorf("%d hosts are back, and %d were switching at once", r.serving(next.Previous), total)
	}
}

func TestABadBuildReachesTwoHostsThatTakeTurns(t *testing.T) {
	r, _ := newTurnsRig(t, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})
	r.crashes = is("bad")
	bad := r.ship("bad")
	if ending := r.ending(bad); ending.Cause != api.Cause_CAUSE_VERDICT || len(r.exposed(bad)) != 2 {
		t.Errorf("it reached %d hosts, and ended with %v", len(r.exposed(bad)), ending)
	}
}

func ignoring(hosts uint32) *api.Policy {
	return &api.Policy{IgnoreSilent: &api.IgnoreSilent{AfterMs: 60_000, Max: &api.Amount{Hosts: hosts}}}
}

func TestSilentHostsAreIgnoredUpToTheLimit(t *testing.T) {
	r := newRig(t, 10, ignoring(1))
	r.hosts[3].dead = true
	first := r.ship("first")
	r.runFor(59 * time.Second)
	if first.Ending != nil {
		t.Fatal("the host was ignored too soon")
	}
	if ending := r.ending(first); !slices.Equal(ending.Ignored, []string{r.hosts[3].Name}) || ending.HealthyCount != 9 {
		t.Fatal(ending)
	}

	r.elect()
	if second := r.ship("second"); second.HostCount != 9 || r.ending(second).Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Fatalf("a new leader must go on ignoring the host: %v", second)
	}
	r.hosts[4].dead = true
	if ending := r.ending(r.ship("third")); ending.Cause != api.Cause_CAUSE_DEADLINE {
		t.Errorf("with more silent hosts than the rule allows: %v", ending)
	}
}

func TestAHostThatTheBuildSilencedStaysInTheCount(t *testing.T) {
	r := newRig(t, 10, ignoring(2))
	r.kills = func(h *host, _ string) bool { return h == r.hosts[3] }
	if ending := r.ending(r.ship("deadly")); ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		t.Error(ending)
	}
}

func TestAHostThatLeavesCannotTurnItsFailureIntoASuccess(t *testing.T) {
	for name, policy := range map[string]*api.Policy{"with no rule": {}, "with a rule for silent hosts": ignoring(2)} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 10, policy)
			victim := r.hosts[3]
			leave := &api.Command{Kind: &api.Command_Leave{Leave: victim.Node}}
			if r.Apply(r.Index()+1, leave).Err == nil {
				t.Fatal("a host left without having been allowed to")
			}
			allow := &api.ChangeNodeRequest{Name: victim.Name, Action: api.ChangeNodeRequest_ACTION_ALLOW_LEAVE}
			r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: allow}})

			r.crashes = func(h *host, _ string) bool { return h == victim }
			bad := r.ship("bad")
			r.runUntil("the failure", func() bool { return victim.failures > 1 })
			r.Must(leave)
			victim.dead = true
			if ending := r.ending(bad); ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
				t.Error(ending)
			}
			if next := r.ship("next"); next.HostCount != 9 {
				t.Errorf("the next rollout counts %d hosts", next.HostCount)
			}
		})
	}
}

func TestANewLeaderGivesNoTurnBeforeItKnowsWhichHostsAreDown(t *testing.T) {
	r, most := newTurnsRig(t, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})
	next, down := r.ship("next"), r.hosts[39]
	r.runUntil("the first switch", func() bool { return r.serving(next.Release) == 1 })
	down.serving, down.slow = nil, true
	r.runFor(20 * time.Second)
	r.elect()
	down.dead = true // Its relay has yet to reach the new leader.
	r.runFor(2700 * time.Millisecond)
	down.dead = false
	r.runFor(20 * time.Second)
	if total, _ := most(); total != 1 {
		t.Errorf("%d hosts were down at once", total)
	}
}
