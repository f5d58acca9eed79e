package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/delivery"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func figuresOf(l *Log) *api.DeliveryFigures {
	return delivery.Report([]delivery.Service{{Sums: l.Svc().Delivery}}, 0, l.Stamp().WallUnixMs).Total
}

func TestEachEndingAndWithdrawalIsSummedUpOnce(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("c1")
	l.Time += time.Minute
	l.Merge("c2")
	l.Built("c2")
	l.Time += time.Minute
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 2}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))

	id = opened(l, "crashes")
	l.Time += 10 * time.Second
	l.Must(fail(id, api.Cause_CAUSE_VERDICT))
	l.Must(fail(opened(l, "stalls"), api.Cause_CAUSE_STALLED))
	shipped(l, "wrong")
	l.Time += 48 * time.Hour
	l.Must(rollback())

	f := figuresOf(l)
	if f.Deployments != 2 || f.RolledBack != 1 || f.Withdrawn != 1 || f.Inconclusive != 1 || f.FailureRate != 2.0/3 {
		t.Errorf("the figures are %v", f)
	}
	if f.LeadTime.Count != 2 || f.LeadTime.MeanMs/1000 != 90 || f.TimeToRestore.Count != 2 || f.TimeToRestore.MaxMs != 48*time.Hour.Milliseconds() {
		t.Errorf("the times are %v", f)
	}
}

func TestAReleaseIsDeployedOnlyByItsLastStage(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	l.Merge("c1")
	l.Built("c1")
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 1}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	if f := figuresOf(l); f.Deployments != 1 || f.LeadTime.Count != 0 {
		t.Errorf("after the first stage, the figures are %v", f)
	}
	l.Time += time.Hour
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
	if f := figuresOf(l); f.Deployments != 2 || f.LeadTime.Count != 1 || f.LeadTime.MaxMs < time.Hour.Milliseconds() {
		t.Errorf("after the last stage, the figures are %v", f)
	}
}

func TestOnlyANewBuildIsADeploymentOrAFailure(t *testing.T) {
	l := withLiveCommit(t)
	changed(l, withEnv("FLAG", "on"))
	applyRun(l, true, withEnv("FLAG", "bad"))
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	shipped(l, "live")
	l.Must(pinOrder("h1"))
	if f := figuresOf(l); f.Deployments != 1 || f.FailureRate != 0 || f.Inconclusive != 0 {
		t.Errorf("the figures are %v", f)
	}
}
