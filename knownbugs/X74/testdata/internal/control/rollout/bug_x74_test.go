package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The fault shows only when every host has it. The query looks back for ten minutes without saying so, as through a recording rule.
// So after the pause it still sees the build's first rollout.
func TestBugX74AQueryThatLooksFarBackComparesABadBuildWithItself(t *testing.T) {
	r := newGaugeRig(t, ratioOf(1.25), 10*time.Minute, func(r *rig, _ *host) bool {
		return !slices.ContainsFunc(r.hosts, func(h *host) bool { return h.serving.GetCommit() != "bad" })
	})
	r.land("bad")
	r.untilWave(1)
	wantCause(t, r.ending(r.Svc().Running()), api.Cause_CAUSE_STALLED)
	if r.runFor(10 * time.Minute); r.stageOf("bad") == "live" {
		t.Error("the build has succeeded, after it failed the same comparison")
	}
}
