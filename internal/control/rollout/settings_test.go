package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestNewSettingsRollOutAloneBeforeTheNextCommit(t *testing.T) {
	r := newRig(t, 3, nil)
	first := r.ship("v1")
	r.ending(first)
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Env = map[string]string{"MODE": "new"}
	r.Must(&api.Command{By: "ann", RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.Merge("c1")
	r.Built("c1")
	r.runUntil("the commit has shipped", func() bool { return r.Svc().ShippedSeq == 1 })

	rollouts := r.Svc().Rollouts
	if len(rollouts) != 3 || !rollouts[1].SettingsOnly || rollouts[1].Release.Build != first.Release.Build {
		t.Fatalf("the rollouts are %v", rollouts)
	}
	for _, rollout := range rollouts[1:] {
		if rollout.Release.Run.Env["MODE"] != "new" {
			t.Errorf("rollout %v lacks the new settings", rollout)
		}
	}
}

func TestACommitIsNotBlamedForAFailureUnderUntriedSettings(t *testing.T) {
	r := newRig(t, 3, nil)
	r.land("c1")
	r.untilShipped("c1")
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Env = map[string]string{"MODE": "wrong"}
	r.Must(&api.Command{By: "ann", Kind: &api.Command_ApplyService{ApplyService: spec}}) // They are held for the next build.
	r.crashes = is("c2", "c4")
	r.land("c2")
	r.runFor(time.Minute)
	if r.Svc().Latest().Ending.GetCause() != api.Cause_CAUSE_VERDICT || len(r.Culprits()) > 0 {
		t.Fatalf("the culprits are %v, after the ending %v", r.Culprits(), r.Svc().Latest().Ending)
	}
	if got := r.waitingFor(); !strings.Contains(got, "new settings") {
		t.Errorf("the service waits for %q", got)
	}

	// Once the settings have succeeded, they excuse no commit.
	r.land("c3")
	r.untilShipped("c3")
	r.land("c4")
	r.runFor(time.Minute)
	if !slices.Equal(r.Culprits(), []string{"c4"}) {
		t.Errorf("the culprits are %v", r.Culprits())
	}
}

// applyMode applies a change to the settings that is to roll out by itself.
func (r *rig) applyMode(mode string) {
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Env = map[string]string{"MODE": mode}
	r.Must(&api.Command{By: "ann", RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestAChangeThatGetsNoAnswerIsTriedAgain(t *testing.T) {
	for cause, spoil := range map[api.Cause]func(*rig){
		api.Cause_CAUSE_DEADLINE: func(r *rig) { r.hosts[3].dead = true },
		api.Cause_CAUSE_STALLED:  func(r *rig) { r.crashes = func(h *host, _ string) bool { return h == r.hosts[3] } },
	} {
		r := newRig(t, 9, &api.Policy{BakeMs: 5000, DeadlineMs: 60_000})
		r.shipEach("base")
		r.applyMode("new")
		r.runUntil("its rollout", func() bool { return r.Svc().Running() != nil })
		spoil(r)
		wantCause(t, r.ending(r.Svc().Running()), cause)
		if r.runFor(3 * time.Minute); len(r.Svc().Rollouts) > 3 {
			t.Errorf("after %v there have been %d rollouts", cause, len(r.Svc().Rollouts))
		}
		r.hosts[3].dead, r.crashes = false, is()
		r.runUntil("the settings' success", func() bool { return r.Svc().Stable().Run.Env["MODE"] == "new" })
	}
}

func TestACommitDoesNotWaitForTheSecondTryOfAChange(t *testing.T) {
	r := newRig(t, 9, &api.Policy{BakeMs: 1000})
	r.shipEach("base")
	r.crashes = func(h *host, build string) bool { return h == r.hosts[3] && build == statetest.BuildID("base") }
	r.applyMode("new")
	r.runUntil("a stall", func() bool { return r.Svc().Latest().Ending.GetCause() == api.Cause_CAUSE_STALLED })
	r.land("next")
	if r.runFor(30 * time.Second); r.Svc().Stable().Commit != "next" || r.Svc().Stable().Run.Env["MODE"] != "new" {
		t.Errorf("the stable release is %v, and the service waits for %s", r.Svc().Stable(), r.waitingFor())
	}
}

func TestTheCureOfAnIncidentGoesAheadOfAWaitingChange(t *testing.T) {
	for _, canaries := range []bool{false, true} {
		t.Run(fmt.Sprint("canaries ", canaries), func(t *testing.T) {
			var r *rig
			if canaries {
				r = newCanaryRig(t, 2, 2)
			} else {
				r = newRig(t, 4, &api.Policy{BakeMs: 5000})
				r.shipEach("base")
			}
			r.Svc().Spec.Policy.EveryMs = time.Hour.Milliseconds()
			r.crashes = func(_ *host, build string) bool { return build != statetest.BuildID("cure") }
			r.applyMode("harmless")
			r.runUntil("an incident", r.inIncident)
			r.land("cure")
			if r.runFor(2 * time.Minute); r.Svc().Stable().Commit != "cure" || r.Svc().Stable().Run.Env["MODE"] != "harmless" {
				t.Errorf("after %d rollouts the stable release is %v", len(r.Svc().Rollouts), r.Svc().Stable())
			}
		})
	}
}

func TestHeldSettingsWaitForOtherBytes(t *testing.T) {
	for _, canaries := range []bool{false, true} {
		t.Run(fmt.Sprint("canaries ", canaries), func(t *testing.T) {
			var r *rig
			if canaries {
				r = newCanaryRig(t, 2, 2)
			} else {
				r = newRig(t, 3, nil)
				r.shipEach("base")
			}
			r.crashes = func(h *host, build string) bool {
				wanted := fleet.Assign(r.goal, h.Node).Release
				return build == statetest.BuildID("base") && wanted.GetRun().GetEnv()["MODE"] == "held" && !h.gaveUp(wanted)
			}
			spec := proto.CloneOf(r.Svc().Spec)
			spec.Run.Env = map[string]string{"MODE": "held"}
			r.Must(&api.Command{By: "ann", Kind: &api.Command_ApplyService{ApplyService: spec}})
			r.Merge("comment")
			r.BuiltAs("comment", "base")
			r.runFor(time.Minute)
			if r.shipEach("next"); r.Svc().Stable().Run.Env["MODE"] != "held" || len(r.Culprits()) > 0 {
				t.Errorf("the stable release is %v, and the culprits are %v", r.Svc().Stable(), r.Culprits())
			}
		})
	}
}

func TestACommitShipsAlthoughSettingsChangeDuringEveryRollout(t *testing.T) {
	r := newRig(t, 9, &api.Policy{WavesPercent: []float64{100}, BakeMs: 10_000})
	r.land("base")
	r.untilShipped("base")
	for i := range 6 {
		before := r.Svc().Latest()
		r.applyMode(fmt.Sprint(i))
		r.runUntil("the next rollout", func() bool { return r.Svc().Latest() != before })
		if i == 0 {
			r.land("next")
		}
	}
	if r.Svc().CommitByID("next").Shipped == nil {
		t.Error("the commit is still waiting")
	}
}
