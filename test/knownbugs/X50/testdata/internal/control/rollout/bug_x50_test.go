package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// No program can start in the second stage, which has never had a success.
func TestBugX50ALongOutageBarsALaterStagesFirstBuild(t *testing.T) {
	r := newRig(t, 9, &api.Policy{BakeMs: 1000, DeadlineMs: 60_000})
	r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
	r.crashes = func(h *host, _ string) bool { return h.Region == "b" }
	r.mergeAndBuild("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}
