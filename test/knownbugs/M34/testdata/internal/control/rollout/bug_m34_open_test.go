package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugM34ARolloutSucceedsWithOneCopy(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 60_000})
	rollout := r.ship("v1")
	r.runFor(10 * time.Second)
	r.leader.Inventory("store-a", &api.Inventory{Builds: []string{rollout.Release.Build}})
	r.leader.StoreLost("store-b")
	if r.runFor(5 * time.Minute); r.Svc().Stable() != nil && r.Svc().Build(rollout.Release.Build).Ready == nil {
		t.Error("it has succeeded")
	}
}
