package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAThawDoesNotEndTheFreezesOfSeveralOperatorsUnasked(t *testing.T) {
	l := New(t, 1, nil)
	for _, by := range []string{"ann", "bob"} {
		order := freezeOf("a reason of " + by)
		order.By = by
		l.Must(order)
	}
	rejected(l, thawOf(false), "bob: a reason of bob; and ann: a reason of ann")
	l.Must(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{All: true}}})
	l.Must(freezeOf("another"))
	l.Must(thawOf(false))
}

func TestARollbackIsMendedOnlyByWhatComesAfterIt(t *testing.T) {
	for name, mend := range map[string]func(*Log){
		"a merge": func(l *Log) { l.Merge("fix") },
		"a lifted bar": func(l *Log) {
			l.Must(&api.Command{Kind: &api.Command_LiftBar{LiftBar: &api.LiftBarRequest{Build: l.Svc().Bars[0].Build, Reason: "it was sound"}}})
		},
		"a hold": func(l *Log) {
			l.Must(&api.Command{By: "ann", Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: l.Svc().Queue()[0].Id, Reason: "it is bad"}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 1, nil)
			if err := applyChanged(l, func(spec *api.Service) { spec.Source.Hold = true }); err != nil {
				t.Fatal(err)
			}
			shipCommit(l, "good")
			shipCommit(l, "bad")
			l.Merge("unrelated")
			l.Time += time.Minute
			l.Must(rollback())
			if l.Svc().CheckMended() == nil {
				t.Error("it may be thawed at once")
			}
			if mend(l); l.Svc().CheckMended() != nil {
				t.Error(l.Svc().CheckMended())
			}
		})
	}
}

func TestAThawDoesNotEndTheFreezeOfAColleaguesRollbackUnasked(t *testing.T) {
	for _, end := range []func(string) *api.Command{abortOrder, func(string) *api.Command { return rollback() }} {
		l := New(t, 1, nil)
		shipCommit(l, "good")
		l.Merge("bad")
		l.Built("bad")
		running := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID("bad").Seq, Because: "it is next"}}}).Rollout
		order := freezeOf("a migration")
		order.By = "bob"
		l.Must(order)
		l.Must(end(running))
		rejected(l, thawOf(false), "several operators")
	}
}
