package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func (r *rig) loseTheStores() {
	r.cannotMakeDurable = true
	r.leader.StoreLost("store-a2")
}

func TestAChangeThatFollowsARollbackDoesNotKeepItFromTheHosts(t *testing.T) {
	for name, policy := range map[string]*api.Policy{"at once": nil, "in turns": {MaxUnavailable: &api.Amount{Percent: 25}}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 8, policy)
			v1 := r.ship("v1")
			wantSuccess(t, r.ending(v1))
			wantSuccess(t, r.ending(r.ship("v2")))
			r.Publish("fix")
			r.runFor(time.Second)
			r.loseTheStores()
			r.Must(rollbackOrder())
			r.Must(statetest.Start("fix"))
			if r.runFor(time.Minute); !r.allServe(v1.Release) {
				t.Errorf("the hosts are not back, and have %v", r.goal)
			}
		})
	}
}

func TestHostsLeaveARolloutThatIsOvertakenWithoutAStore(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 40_000, DeadlineMs: 200_000})
	v1 := r.ship("v1")
	wantSuccess(t, r.ending(v1))
	v2 := r.ship("v2")
	r.runUntil("the last wave", func() bool { return r.allServe(v2.Release) })
	r.loseTheStores()
	r.ship("fix")
	if r.runFor(20 * time.Second); !r.allServe(v1.Release) {
		t.Errorf("the hosts are not back, and have %v", r.goal)
	}
}

func TestNoEndingIsShownOfARolloutThatOneDiskCanLose(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		r := newRig(t, 3, &api.Policy{BakeMs: 20_000, DeadlineMs: 60_000})
		r.runFor(time.Second)
		r.loseTheStores()
		v1 := r.ship("v1")
		if newLeader {
			r.elect()
			r.loseTheStores()
		}
		r.afterStep = func() {
			if r.leader.Inevitable(v1) || r.leader.MayShow(r.Svc()) {
				t.Fatalf("it is shown as %v", v1.Ending)
			}
		}
		r.runFor(2 * time.Minute)
		r.afterStep, r.cannotMakeDurable = nil, false
		r.runUntil("the ending shown", func() bool { return v1.Ending != nil && r.leader.MayShow(r.Svc()) })
	}
}

func TestANewLeaderWithoutStoresEndsARolloutThatWasDurable(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 20_000, DeadlineMs: 60_000})
	r.runFor(time.Second)
	v1 := r.ship("v1")
	r.runFor(2 * step)
	r.elect()
	r.loseTheStores()
	if r.runFor(time.Minute); !r.leader.Inevitable(v1) {
		t.Errorf("at the deadline its ending is not shown: %v", v1.Ending)
	}
}

func TestANewLeaderWithoutStoresBringsAHostToTheGoal(t *testing.T) {
	for _, rolledBack := range []bool{false, true} {
		r := newRig(t, 3, nil)
		wantSuccess(t, r.ending(r.ship("v1")))
		v2 := r.ship("v2")
		wantSuccess(t, r.ending(v2))
		if rolledBack {
			r.Must(rollbackOrder())
		}
		v3 := r.ship("v3")
		wantSuccess(t, r.ending(v3))
		r.runFor(2 * time.Second)
		r.hosts[0].serving = v2.Release
		r.elect()
		r.loseTheStores()
		if r.runFor(20 * time.Second); !r.allServe(v3.Release) {
			t.Errorf("a host stays on a build that was rolled back (%v), or is old", rolledBack)
		}
	}
}

func TestTheLogRecordsThatATokenHasExpired(t *testing.T) {
	r, hash := newRig(t, 1, nil), statetest.Hash("token")
	r.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: &api.Token{Hash: hash, Role: api.Role_ROLE_VIEW, TtlMs: 15_000}}})
	r.runFor(15*time.Second + step)
	if _, err := r.Token(hash); err == nil {
		t.Error("a controller that restarted now would accept the token")
	}
}

func TestARelayThatKnowsNoGoalDoesNotEndTheWaitForKeep(t *testing.T) {
	r := overruled(t, 0, "relay", "rebooted")
	if err := r.leader.Summary("rebooted", &api.Summary{}); err != nil {
		t.Fatal(err)
	}
	if r.runFor(time.Minute); r.Svc().Loss == nil {
		t.Error("the word of one relay, which may be stale, has ended the wait")
	}
}

func TestAWaveThatIsNotDurableGetsNoPermitWithARollback(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 20_000})
	wantSuccess(t, r.ending(r.ship("v1")))
	wantSuccess(t, r.ending(r.ship("v2")))
	r.Must(rollbackOrder())
	v3 := r.ship("v3")
	r.Must(&api.Command{Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{Rollout: v3.Id}}})
	r.elect()
	r.loseTheStores()
	if r.runFor(20 * time.Second); r.goal != r.Svc().Goal || r.granted(v3.Release) {
		t.Errorf("the candidate may start: %v; hosts have %v", r.granted(v3.Release), r.goal)
	}
}

func TestAFreezeThatIsNotDurableWithholdsNoPermit(t *testing.T) {
	r := newRig(t, 3, nil)
	v1 := r.ship("v1")
	wantSuccess(t, r.ending(v1))
	r.runFor(2 * time.Second)
	r.loseTheStores()
	r.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "the stores are down"}}})
	if r.runFor(20 * time.Second); !r.granted(v1.Release) {
		t.Error("the stable release may not start")
	}
}
