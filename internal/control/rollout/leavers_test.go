package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// leave does what the runbook says for a machine that will not return.
func (r *rig) leave(h *host) {
	r.changeNode(h.Name, api.ChangeNodeRequest_ACTION_ALLOW_LEAVE)
	r.Must(&api.Command{Kind: &api.Command_Leave{Leave: h.Node}})
	h.dead = true
}

func (r *rig) unexposed(to *api.Rollout) []*host {
	return slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.started[to.Id] })
}

func TestHostsThatLeaveTheFleetBeforeTheirSwitchLeaveTheRollout(t *testing.T) {
	for _, c := range []struct{ hosts, everyNth int }{{10, 10}, {90, 3}} {
		r := newRig(t, c.hosts, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 5000})
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 1)
		for _, h := range r.unexposed(v1)[:c.hosts/c.everyNth] {
			r.leave(h)
		}
		ending, left := r.ending(v1), c.hosts/c.everyNth
		if len(ending.Left) != left || int(ending.HealthyCount) != c.hosts-left || int(ending.AllCount) != c.hosts {
			t.Errorf("%+v: %v", c, ending)
		}
		if !slices.ContainsFunc(r.Audit(), func(a *api.AuditRecord) bool { return strings.Contains(a.What, "stopped counting") }) {
			t.Errorf("%+v: it is not on record", c)
		}
	}
}

func TestHostsThatLeaveAfterTheirSwitchStayInTheCount(t *testing.T) {
	for _, c := range []struct{ hosts, wave, leavers int }{{10, 1, 1}, {10, 2, 1}, {30, 2, 10}, {400, 2, 3}} {
		r := newRig(t, c.hosts, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 5000})
		r.land("c1")
		r.untilWave(1)
		first := r.Svc().Running()
		r.runUntilBaking(first, c.wave)
		for _, h := range r.exposed(first)[:c.leavers] {
			r.leave(h)
		}
		if r.runFor(12 * time.Second); !first.Ending.GetLostHosts() || int(first.HostCount) != c.hosts {
			t.Fatalf("%+v: it counted %d hosts, and ended with {%v}", c, first.HostCount, first.Ending)
		}
		if r.untilShipped("c1"); int(r.Svc().Latest().HostCount) != c.hosts-c.leavers {
			t.Errorf("%+v: %v", c, r.Svc().Latest().Ending)
		}
	}
}

func TestABuildThatDrivesItsHostsAwayGoesNoFurther(t *testing.T) {
	for _, hosts := range []int{10, 100} {
		r := newRig(t, hosts, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 30_000, DeadlineMs: 150_000})
		r.land("c1")
		for range 200 { // They go one by one.
			r.runFor(2 * time.Second)
			if i := slices.IndexFunc(r.hosts, func(h *host) bool { return h.serving != nil && !h.dead }); i >= 0 {
				r.leave(r.hosts[i])
			}
			if first := r.Svc().Rollouts[0]; first.Ending != nil {
				if len(first.Waves) != 1 || len(r.exposed(first)) > hosts/10+1 {
					t.Errorf("it reached %d of %d hosts, in %d waves", len(r.exposed(first)), hosts, len(first.Waves))
				}
				break
			}
		}
		if r.Svc().Rollouts[0].Ending.GetOutcome() != api.Outcome_OUTCOME_ROLLED_BACK {
			t.Errorf("among %d hosts: %v", hosts, r.Svc().Rollouts[0])
		}
	}
}

func TestAHostThatLeavesBeforeTheBuildGetsReadyStillCounts(t *testing.T) {
	r := settledRig(t, twoWaves())
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 1)
	hanging := r.unexposed(v1)[:20]
	for _, h := range hanging {
		h.stoppedAt = time.Hour
	}
	r.runFor(15 * time.Second)
	for _, h := range hanging {
		r.leave(h)
	}
	r.runFor(3 * time.Second)
	r.elect()
	r.wantNoSuccess(v1)
}

func TestANewLeaderKeepsCountingALeaverOnWhichTheBuildFailed(t *testing.T) {
	r := newRig(t, 10, &api.Policy{BakeMs: 15_000, DeadlineMs: 60_000})
	v1 := r.ship("v1")
	r.runFor(8 * time.Second)
	r.hosts[3].fail(v1.Release)
	r.runFor(time.Second)
	r.leave(r.hosts[3])
	r.elect()
	wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE)
}

func TestOneHostThatLeavesAsItSwitchesCostsTheTrainOneRollout(t *testing.T) {
	r := settledRig(t, &api.Policy{BakeMs: 6000})
	r.hosts[3].stoppedAt = time.Hour
	r.land("c1")
	r.runFor(4 * time.Second)
	first := r.Svc().Running()
	r.leave(r.hosts[3])
	if r.runFor(40 * time.Second); !first.Ending.GetLostHosts() || r.Svc().CommitByID("c1").Shipped == nil {
		t.Errorf("the first rollout ended with {%v}, and the train waits for %s", first.Ending, r.waitingFor())
	}
}
