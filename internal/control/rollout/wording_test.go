package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func (r *rig) rollBackTo(rollout string) {
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{To: rollout}}})
	r.runUntil("the rollback", func() bool { return r.Svc().Stable().Rollout == rollout })
}

func TestAWithdrawnCommitNamesTheRolloutThatShippedIt(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("base", "older", "newer")
	carrier := r.Svc().CommitByID("older").ShippedIn
	r.rollBackTo(r.Svc().CommitByID("base").ShippedIn)
	if got := r.whereIs("older"); got.Stage != "withdrawn" || !strings.Contains(got.Explanation, carrier) {
		t.Errorf("it shipped in %s, and is %s: %s", carrier, got.Stage, got.Explanation)
	}
}

func TestACulpritThatHasShippedWithItsFixNeedsNoOtherAfterARollback(t *testing.T) {
	w := newWorld(t)
	w.needs = map[string]string{"fix": "bad"}
	w.failsWhen(func(t tree) bool { return t.has("bad") && !t.has("fix") })
	base := w.Svc().Stable().Rollout
	w.merge("bad")
	w.runUntil("a culprit", func() bool { return len(w.Culprits()) > 0 })
	w.merge("fix")
	w.untilShipped("bad")
	w.rollBackTo(base)
	w.Must(thawOrder())
	w.runFor(time.Minute)
	if status := w.leader.Status(w.Svc()); len(status.Culprits) > 0 || strings.Contains(status.WaitingFor, "fixes bad") {
		t.Errorf("it waits for %q, with the culprits %v", status.WaitingFor, status.Culprits)
	}
	w.merge("any")
	w.untilShipped("any")
}

func TestAHeldCulpritHoldsNothingUpAndItsCanariesCanBeFound(t *testing.T) {
	w := newWorld(t)
	w.merge("bad later")
	w.untilShipped("later")
	w.runUntil("a culprit", func() bool { return len(w.Culprits()) > 0 && len(w.Svc().CanaryRounds) == 0 })
	w.runFor(5 * time.Second)
	if status := w.leader.Status(w.Svc()); status.NeedsFix {
		t.Errorf("it is held up, waiting for %s", status.WaitingFor)
	}
	if w.leader.Failing(w.Svc()).IsEmpty() {
		t.Error("no host is failing")
	}
	for _, run := range w.Svc().CanaryRuns {
		if len(run.FailedOn) == 1 && strings.Count(run.Reason, run.FailedOn[0]) != 1 {
			t.Errorf("the reason is %q", run.Reason)
		}
	}
}
