package rollout_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func (r *rig) status() *api.ServiceStatus { return r.leader.Status(r.Svc()) }

func (r *rig) changeNode(name string, action api.ChangeNodeRequest_Action) {
	r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{Name: name, Action: action, Reason: "why"}}})
}

func TestARolloutIsStuckOnlyWhenNothingExplainsItsWait(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: (10 * time.Minute).Milliseconds()})
	r.hosts[3].slow = true
	running := r.ship("new")
	r.runUntil("the last wave", func() bool { return len(running.Waves) == 2 || r.status().StuckSinceFleetMs != 0 })

	if r.runFor(time.Minute); r.status().StuckSinceFleetMs != 0 {
		t.Fatalf("it is called stuck while it waits for %s", r.waitingFor())
	}
	mark := r.leader.Mark(r.Svc())
	if r.runFor(3 * time.Minute); r.status().StuckSinceFleetMs == 0 || r.leader.Mark(r.Svc()) == mark {
		t.Errorf("no new status says that it is stuck, while it waits for %s", r.waitingFor())
	}
	r.hosts[3].slow = false
	if r.runFor(5 * time.Second); r.status().StuckSinceFleetMs != 0 {
		t.Errorf("it is still called stuck while it waits for %s", r.waitingFor())
	}
}

func TestAnExcludedHostIsNamedAndNotCounted(t *testing.T) {
	r := newRig(t, 4, nil)
	r.hosts[3].dead = true
	r.changeNode("h4", api.ChangeNodeRequest_ACTION_EXCLUDE)
	r.ending(r.ship("new"))
	if s := r.status(); s.Counts.Hosts != 3 || s.Health.Hosts != 3 || !slices.Equal(s.Excluded.GetNames(), []string{"h4"}) || s.ExcludedButHealthy != nil {
		t.Errorf("while it is away: %v", s)
	}
	r.hosts[3].dead = false
	if r.runFor(5 * time.Second); r.status().ExcludedButHealthy.GetCount() != 1 {
		t.Errorf("once it is back: %v", r.status())
	}
}

func TestTheTimesOfACommitAddUpAndIncludeAnOutageOfAllControllers(t *testing.T) {
	r := newRig(t, 4, &api.Policy{BakeMs: 10_000})
	r.mergeAndBuild("c1")
	r.runUntil("the bake", func() bool { return len(r.Svc().Running().GetWaves()) > 0 && r.Svc().Running().Waves[0].Reached != nil })
	now, c := r.Stamp(), proto.CloneOf(r.Svc().CommitByID("c1"))
	now.WallUnixMs, now.ClockRun = now.WallUnixMs+60_000, now.ClockRun+1
	r.Svc().CommitByID("c1").BuildTookMs = 500_000 // A revert's tree may have been built before the revert was seen.
	w := r.leader.Times(now, r.Svc(), c)
	if all := w.QueueMs + w.BuildMs + w.TransferMs + w.StartMs + w.BakeMs; w.BakeMs < 60_000 || all != now.WallUnixMs-c.Seen.WallUnixMs {
		t.Errorf("the times add up to %d ms: %v", all, w)
	}
}

func TestAnIgnoredCommitHasNoTimes(t *testing.T) {
	r := newRig(t, 1, nil)
	r.Merge("c1")
	r.runFor(time.Second)
	if times := r.leader.Times(r.Stamp(), r.Svc(), &api.Commit{Seen: r.Svc().CommitByID("c1").Seen, Ignored: true}); times.QueueMs != 0 {
		t.Error(times)
	}
}

func TestASilentHostMayStillRunWhatWasRolledBack(t *testing.T) {
	r := newRig(t, 4, nil)
	r.shipEach("good", "bad")
	r.runFor(time.Minute)
	r.hosts[3].dead = true
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Service: statetest.ServiceName}}})
	r.runFor(10 * time.Second)
	if bad := r.whereIs("bad"); bad.LiveHosts != 0 || bad.Unreturned.GetCount() != 1 || r.status().Unreturned.GetCount() != 1 {
		t.Errorf("where says %v", bad)
	}
	r.hosts[3].dead = false
	if r.runFor(10 * time.Second); r.whereIs("bad").Unreturned != nil || r.status().Unreturned != nil {
		t.Error("the host is still named once it is back")
	}
}
