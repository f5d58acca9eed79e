package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestIgnoringAHostThatFellSilentInASoakOpensNoGate(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{SoakMs: 120_000}, &api.RolloutStage{})
	r.Svc().Spec.Policy.IgnoreSilent = ignoring(1).IgnoreSilent
	r.ship("v2")
	r.awaitStages("v2", "v1", "v1")
	r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.Region == "a" })].dead = true
	r.runFor(3 * time.Minute)
	if got := r.waitingFor(); !r.stagesRun("v2", "v1", "v1") || !strings.Contains(got, "fell silent on this build") {
		t.Fatalf("the stages are %v, and the service waits for %q", r.leader.Status(r.Svc()).Stages, got)
	}
	v3 := r.ship("v3") // The host was gone before this one came.
	r.runUntil("v3 in the last stage", func() bool { return r.Svc().StableIn(2).Build == v3.Release.Build })
}
