package rollout_test

import (
	"testing"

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
