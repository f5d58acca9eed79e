package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBugX202TheOtherReplicasDieJustAfterTheirProofs(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	r.hosts[0].slow = true
	r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN)
	r.runUntil("its turn", func() bool { return r.Drained(r.Svc()).Contains(1) })
	if r.hosts[0].serving == nil {
		t.Skip("it has stopped already")
	}
	r.hosts[1].mute, r.hosts[2].mute = true, true
	r.hosts[0].slow = false
	if r.runFor(fleet.AttestationLife); r.hosts[0].serving == nil {
		t.Error("the shard's last replica has stopped")
	}
}
