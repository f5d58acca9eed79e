package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHostThatIsExcludedForAWhileKeepsTheTimeAtWhichItFellSilent(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 20_000, IgnoreSilent: ignoring(1).IgnoreSilent})
	r.shipEach("sound")
	dead := r.hosts[0]
	dead.dead = true
	r.runUntil("the host being ignored", func() bool { return r.Svc().IgnoredHosts != nil })
	next := r.ship("next")
	r.untilWave(1)
	for _, action := range []api.ChangeNodeRequest_Action{api.ChangeNodeRequest_ACTION_EXCLUDE, api.ChangeNodeRequest_ACTION_INCLUDE} {
		r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{Name: dead.Name, Action: action, Reason: "r"}}})
		r.runFor(2 * time.Second)
	}
	if ending := r.ending(next); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("the rollout waited for a host that was dead before it began: %v", ending)
	}
}
