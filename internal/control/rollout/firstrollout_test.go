package rollout_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func TestAnOutageBarsNothingInAServicesFirstRollouts(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 5000})
	r.crashes = func(*host, string) bool { return r.Time < 4*time.Minute }
	for r.Time < 4*time.Minute {
		v1 := r.ship("v1")
		if ending := r.ending(v1); r.Svc().Barred(v1.Release.Build) != nil {
			t.Fatalf("the build is barred after %v: %s", r.Time, ending.Reason)
		}
		r.runFor(time.Minute)
	}
	wantSuccess(t, r.ending(r.ship("v1")))
}

func TestABadFirstBuildIsRolledBackAtOnceEachTime(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 5000})
	r.crashes = is("v1")
	r.wantEnd(r.ship("v1"), api.Cause_CAUSE_STALLED, 5*time.Second)
	r.runFor(5 * time.Minute)
	r.elect()
	again := r.ship("v1")
	if r.wantEnd(again, api.Cause_CAUSE_STALLED, time.Minute); r.Svc().Barred(again.Release.Build) != nil {
		t.Error("the build is barred, although no program has ever run")
	}
}

func TestTwoBadBuildsDoNotTakeTurnsInAStagesFirstRollouts(t *testing.T) {
	r := newRig(t, 9, &api.Policy{BakeMs: 1000, DeadlineMs: 60_000})
	r.stageRegions(&api.RolloutStage{}, &api.RolloutStage{})
	r.crashes = func(h *host, _ string) bool { return h.Region == "b" }
	r.mergeAndBuild("c1")
	r.runFor(3 * time.Minute)
	r.mergeAndBuild("c2")
	r.runFor(3 * time.Minute)
	tries := 0
	for _, o := range r.Svc().Rollouts {
		tries += int(o.StageIndex)
	}
	if last := r.Svc().Latest().Ending; tries > 4 || !last.GetAwaitsPerson() {
		t.Errorf("the stage had %d rollouts, and the last ended with %v", tries, last)
	}
}

func TestAFailureUnderOtherSettingsIsNotHeldAgainstAFirstBuild(t *testing.T) {
	r := newRig(t, 4, &api.Policy{BakeMs: 1000})
	r.crashes = is("c1")
	r.mergeAndBuild("c1")
	r.runFor(time.Minute)
	tried := r.Svc().Latest()
	corrected := proto.CloneOf(r.Svc().Spec)
	corrected.Run.Env = map[string]string{"MODE": "right"}
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: corrected}})
	r.runUntil("another try", func() bool { return r.Svc().Latest() != tried })
	wantCause(t, r.ending(r.Svc().Latest()), api.Cause_CAUSE_STALLED) // It has met an outage.
	r.crashes = is()
	r.runUntil("c1 live", func() bool { return r.stageOf("c1") == "live" })
}
