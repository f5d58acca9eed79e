package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// lifeOfLong asks for a long permit until the log would allow one, and returns the life of the last answer.
func (r *rig) lifeOfLong(release *api.Release) (life time.Duration) {
	for range 3 {
		r.step()
		asks := &api.AskBatch{Wanted: []*api.Activation{{Service: service, Release: release.Id, Extended: true, Long: true}}}
		life = fleet.Life(r.leader.Grant(r.Stamp(), asks), r.goal, fleet.Scope{Release: release.Id})
	}
	return life
}

func TestAWithdrawalOutwaitsALongPermitAndStarvesNoOtherHost(t *testing.T) {
	for _, failover := range []bool{false, true} {
		r := newRig(t, 3, &api.Policy{})
		r.succeed("v1")
		v2, v3 := r.succeed("v2"), r.succeed("v3").Release
		if life := r.lifeOfLong(v3); life != fleet.ExtendedPermitLife {
			t.Fatalf("nothing has been rolled back, and a permit lasts %v", life)
		}
		r.hosts[0].slow = true
		r.rollBack(v3)
		r.runFor(5 * time.Second)
		if life := r.lifeOfLong(v2.Release); life != fleet.LongPermitLife {
			t.Fatalf("a host has yet to go back, and its permit lasts %v", life)
		}
		if failover {
			r.elect()
		}

		ordered, withheld := r.Time, time.Duration(0)
		r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: v2.Id}}})
		for r.step(); fleet.Names(r.Svc().Goal, v2.Release.Id); r.step() {
			asks := &api.AskBatch{Wanted: []*api.Activation{{Service: service, Release: v2.Release.Id, Extended: true, Long: true}}}
			if r.leader.Begun() && len(r.leader.Grant(r.Stamp(), asks).Allowed) == 0 {
				withheld += step
			}
			if r.Time-ordered > time.Minute {
				t.Fatal("the withdrawal does not happen while the host goes on asking")
			}
		}
		if took := r.Time - ordered; took < fleet.LongPermitDrain || took > fleet.LongPermitDrain+4*step {
			t.Errorf("with failover %v, the withdrawal took %v", failover, took)
		}
		if withheld > fleet.ExtendedPermitDrain+2*step {
			t.Errorf("with failover %v, hosts had no permits for %v", failover, withheld)
		}
	}
}
