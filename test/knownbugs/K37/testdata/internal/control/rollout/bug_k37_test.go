package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBugK37AnyHostCanDelayTheNextRollback(t *testing.T) {
	r := newRig(t, 3, &api.Policy{})
	r.succeed("v1")
	v2, v3 := r.succeed("v2"), r.succeed("v3").Release
	r.hosts[0].slow = true
	r.rollBack(v3)
	r.runFor(5 * time.Second)
	if life := r.lifeOfLong(v2.Release); life > fleet.ExtendedPermitLife {
		t.Errorf("a host that only says that it is far gets a permit for %v", life)
	}
}
