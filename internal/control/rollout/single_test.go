package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestASingleControllerShowsNoSuccessThatItsDiskCanLose(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 1000, DeadlineMs: 60_000})
	r.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: &api.Node{
		Name: "c", Role: api.Role_ROLE_CONTROLLER, Region: "a", Address: "c:1", PublicKey: make([]byte, 32),
	}}})
	r.runFor(time.Second)
	v1 := r.ship("v1")
	r.loseDurabilityUnderAnIntent()
	if r.runFor(2 * time.Minute); v1.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
		t.Fatalf("the ending is %v", v1.Ending)
	}
	if r.leader.Inevitable(v1) || r.leader.MayShow(r.Svc()) {
		t.Error("it is shown")
	}
	r.afterStep, r.cannotMakeDurable = nil, false
	r.runUntil("the success shown", func() bool { return r.leader.MayShow(r.Svc()) })
}
