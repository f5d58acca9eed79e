package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugM23ARolloutWaitsForKeepPastItsDeadline(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 20_000, DeadlineMs: 60_000})
	r.Enrol(api.Role_ROLE_RELAY, &api.Node{Name: "silent", Region: "a"})
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, ByOperator: true}}})
	r.elect()
	if r.runFor(time.Hour); v1.Ending == nil {
		t.Errorf("after an hour it waits for %s", r.waitingFor())
	}
}
