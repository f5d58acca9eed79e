package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugK50ACommitThatWasOnlyRolledBackIsCalledHeld(t *testing.T) {
	r := newRig(t, 3, &api.Policy{WavesPercent: []float64{100}})
	for _, commit := range []string{"c1", "c2"} {
		r.land(commit)
		r.untilShipped(commit)
	}
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	if r.runFor(10 * time.Second); r.whereIs("c2").Stage == "held" {
		t.Error(r.whereIs("c2").Explanation)
	}
}
