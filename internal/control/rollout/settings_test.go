package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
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
