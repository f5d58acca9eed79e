package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugM34ABuildWithOneCopyIsShownAsReady(t *testing.T) {
	r := newRig(t, 3, nil)
	build := r.Publish("v1")
	r.leader.Inventory("store-a", &api.Inventory{Builds: []string{build}})
	r.leader.StoreLost("store-b")
	if r.runFor(10 * time.Second); r.Svc().Build(build).Ready != nil {
		t.Error("it is still ready")
	}
}
