package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
)

func TestNoCommitSetsOutWhileTheHeadIsInDoubt(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Merge("mistake")
	r.runFor(time.Second)
	r.observe(&api.ObserveCommitsRequest{After: "mistake", Doubted: true})
	r.Built("mistake")
	if r.runFor(time.Minute); r.Svc().CommitByID("mistake").Shipped != nil {
		t.Fatal("it has shipped")
	}
	r.readBranch(0)
	r.untilShipped("mistake")
}

func TestAFailedQueryIsNotTheMissingDataThatMayPass(t *testing.T) {
	r := newRigWhoseQueriesTimeOut(t, nil)
	r.compare = func(*rollout.Analysis) rollout.Finding { return rollout.Finding{Unanswered: true} }
	r.land("unchecked")
	if r.runFor(10 * time.Minute); r.Svc().CommitByID("unchecked").Shipped != nil || len(r.Svc().Bars) > 0 {
		t.Errorf("the last rollout ended with %v", r.Svc().Latest().Ending)
	}
}

func TestABuildAloneFreesNoCommitThatHasCrashed(t *testing.T) {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) { s.Source.OnCulprit, s.Source.MaxRevertsPerHour, s.Source.Hold = 0, 0, true })
	w.merge("bad")
	w.runUntil("its hold", func() bool { return w.Entry("bad").HoldReason() == api.Hold_REASON_LOST })
	w.applyChange(func(s *api.Service) { s.Policy.Canary = nil })
	w.merge("later")
	w.untilShipped("later")
	if w.runFor(10 * time.Minute); w.Entry("bad").HoldReason() != api.Hold_REASON_LOST {
		t.Errorf("its hold is %v", w.Entry("bad").Hold)
	}
}
