package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestHostsThatMissTheRollbackDeadlineAreNamedByEveryLeader(t *testing.T) {
	r := newRig(t, 4, &api.Policy{RollbackDeadlineMs: 60_000})
	want := func(when string, present, silent []string) {
		t.Helper()
		if got := r.leader.Status(r.Svc()).Overdue; !slices.Equal(got.GetPresentNames(), present) ||
			!slices.Equal(got.GetSilentNames(), silent) {
			t.Errorf("%s the overdue hosts are {%v}, want %v and the silent %v", when, got, present, silent)
		}
	}
	r.ending(r.ship("v1"))
	r.ending(r.ship("v2"))
	r.hosts[0].slow, r.hosts[1].dead = true, true
	r.order(rollback())
	r.runFor(59 * time.Second)
	want("before the deadline", nil, nil)
	r.runFor(3 * time.Second)
	want("after the deadline", []string{"h1"}, []string{"h2"})

	r.elect()
	r.runFor(10 * time.Second)
	want("under a new leader", []string{"h1"}, []string{"h2"})
	r.hosts[2].dead = true
	r.runFor(2 * time.Second)
	want("when a host that was back dies", []string{"h1"}, []string{"h2"})

	r.hosts[0].slow, r.hosts[1].dead = false, false
	r.runFor(2 * time.Second)
	want("once they are back", nil, nil)
}

func TestAHostOutsideTheWaveMissesNoRollback(t *testing.T) {
	r := newRig(t, 10, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 60_000, RollbackDeadlineMs: 5000})
	r.ending(r.ship("v1"))
	v2 := r.ship("v2")
	r.runUntil("the first wave", func() bool { return len(r.exposed(v2)) > 0 })
	r.order(rollback())
	r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return !h.started[v2.Id] })].dead = true
	r.runFor(time.Minute)
	if overdue := r.leader.Status(r.Svc()).Overdue; overdue != nil {
		t.Errorf("the overdue hosts are %v", overdue)
	}
}

func TestACommitShipsOnceItsBarIsLifted(t *testing.T) {
	r := newRig(t, 3, nil)
	r.mergeAndBuild("c1")
	r.runUntil("c1 live", func() bool { return r.stageOf("c1") == "live" })
	r.crashes = is("c2")
	r.mergeAndBuild("c2")
	r.runUntil("a culprit", func() bool { return len(r.Culprits()) > 0 })

	r.crashes = is()
	r.Must(&api.Command{Kind: &api.Command_LiftBar{
		LiftBar: &api.LiftBarRequest{Build: statetest.BuildID("c2"), Reason: "the database was down"},
	}})
	r.runUntil("c2 live", func() bool { return r.stageOf("c2") == "live" })
	if blamed := r.Culprits(); blamed != nil {
		t.Errorf("%v is still blamed", blamed)
	}
}

func TestNoWaveKeepsPermitsFromAHostThatIsAboutToMissItsRollback(t *testing.T) {
	const deadline = 20 * time.Second
	for _, comesBack := range []bool{true, false} {
		r := newRig(t, 4, &api.Policy{WavesPercent: []float64{25, 100}, RollbackDeadlineMs: deadline.Milliseconds()})
		r.ending(r.ship("v1"))
		v2 := r.ship("v2")
		r.ending(v2)
		late := r.hosts[0]
		late.slow = true
		r.order(rollback())
		r.runFor(deadline - 4*time.Second)
		// The wave would have to wait for this permit to run out, and no host could get another meanwhile.
		r.leader.Grant(r.Stamp(), &api.AskBatch{Wanted: []*api.Activation{{Service: service, Release: v2.Previous.Id, Extended: true}}})
		fix := r.ship("fix")
		r.runFor(time.Second)
		late.slow = !comesBack
		if r.runFor(2 * time.Second); comesBack && late.serving.Id == v2.Release.Id {
			t.Errorf("the host has had no permit to go back, and the service is waiting for %s", r.waitingFor())
		}
		if r.runFor(6 * time.Second); len(fix.Waves) == 0 {
			t.Errorf("after the deadline the rollout is still waiting for %s", r.waitingFor())
		}
	}
}

func TestANewLeaderKnowsWhichHostsCameBackFromARollback(t *testing.T) {
	r := newRig(t, 4, &api.Policy{RollbackDeadlineMs: 60_000})
	r.ending(r.ship("v1"))
	r.ending(r.ship("v2"))
	r.hosts[0].dead = true
	r.order(rollback())
	r.runFor(20 * time.Second)
	r.hosts[1].dead = true

	r.elect()
	r.runFor(time.Minute)
	status := r.leader.Status(r.Svc())
	if want := []string{"h1"}; !slices.Equal(status.Overdue.GetSilentNames(), want) || !slices.Equal(status.Unreturned.GetNames(), want) {
		t.Errorf("{%v} are overdue, and {%v} have not returned; want %v", status.Overdue, status.Unreturned, want)
	}
}
