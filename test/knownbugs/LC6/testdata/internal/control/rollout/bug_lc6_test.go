package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugLC6ReplicasThatHaveJustDiedStillCount(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	r.hosts[0].slow = true
	r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN)
	r.runUntil("its turn", func() bool { return r.Svc().Drained().Contains(1) })
	r.hosts[1].mute, r.hosts[2].mute = true, true // They have died, and their last reports have yet to expire.
	r.runFor(500 * time.Millisecond)
	r.hosts[0].slow = false
	if r.runFor(time.Second); r.hosts[0].serving == nil {
		t.Error("the last replica has stopped")
	}
}
