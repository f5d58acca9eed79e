package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// reportWhatIsServed has hosts report their releases as real ones do, whether or not the goal names them.
func (r *rig) reportWhatIsServed() *rig {
	r.lie = func(a *api.Aggregate) {
		a.Facts = slices.DeleteFunc(a.Facts, func(set *api.FactSet) bool { return set.Fact.Kind == api.Fact_KIND_HEALTHY })
		serving := map[string][]uint32{}
		for _, h := range r.hosts {
			if h.serving != nil && !h.dead {
				serving[h.serving.Id] = append(serving[h.serving.Id], h.Number)
			}
		}
		for id, hosts := range serving {
			for _, kind := range []api.Fact_Kind{api.Fact_KIND_SERVES, api.Fact_KIND_HEALTHY} {
				a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: kind, Subject: id}, Hosts: fleet.EncodeHosts(roaring.BitmapOf(hosts...))})
			}
		}
	}
	return r
}

func (r *rig) reportOn(h *host) *api.HostService {
	return r.leader.HostStatus(h.Node, r.Services()).Services[0]
}

func TestNoReportTakesARollbackForDoneWhileAHostServesItsBuild(t *testing.T) {
	r := newRig(t, 4, nil).reportWhatIsServed()
	r.shipEach("good", "bad")
	late := r.hosts[0]
	late.slow = true
	r.order(rollback())
	for _, then := range []func(){func() {}, r.elect, func() {
		r.Publish("fix")
		r.Must(&api.Command{Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Build: statetest.BuildID("fix"), DespiteFreeze: true}}})
	}} {
		then()
		r.runFor(10 * time.Second)
		if health := r.status().Health; health.Healthy != 3 || !slices.Equal(health.Returning.GetNames(), []string{late.Name}) || health.Down.GetCount() > 0 {
			t.Errorf("the health is %v", health)
		}
		if bad := r.whereIs("bad"); bad.LiveHosts != 1 || bad.Returning.GetCount() != 1 {
			t.Errorf("where says %v", bad)
		}
		if good := r.whereIs("good"); good.Returning != nil {
			t.Errorf("of a commit that stays live, where says %v", good)
		}
		if got := r.reportOn(late); got.ServingBuild != statetest.BuildID("bad") {
			t.Errorf("the host is shown as %v", got)
		}
	}
	late.slow = false
	if r.runFor(time.Minute); r.status().Health.Healthy != 4 || r.status().Health.Returning != nil {
		t.Errorf("once the host is back, the health is %v", r.status().Health)
	}
}

func TestARollbackInALaterStageNamesOnlyThatStagesHosts(t *testing.T) {
	r := newStagesRig(t, &api.RolloutStage{}, &api.RolloutStage{}).reportWhatIsServed()
	v2 := r.ship("v2").Release
	second := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.Region != "b" })
	r.runUntil("the second stage", func() bool { return second[0].serving.Id == v2.Id && second[1].serving.Id == v2.Id })
	second[0].dead, second[1].slow = true, true
	r.order(&api.Command{Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: r.Svc().Running().Id, Action: api.SteerRequest_ACTION_ABORT}}})
	r.runFor(20 * time.Second)
	if s := r.status(); s.Unreturned.GetCount() != 1 || !slices.Equal(s.Health.Returning.GetNames(), []string{second[1].Name}) {
		t.Errorf("the silent hosts are %v, and the health is %v", s.Unreturned, s.Health)
	}
}

func TestAReleaseThatIsNotOnRecordIsNeitherNothingNorHealthy(t *testing.T) {
	r := newRig(t, 2, nil).reportWhatIsServed()
	r.ending(r.ship("v1"))
	r.hosts[0].slow, r.hosts[0].serving = true, &api.Release{Id: "from after the backup"}
	r.runFor(time.Second)
	if got := r.reportOn(r.hosts[0]); !got.ServesUnrecorded || r.status().Health.Healthy != 1 {
		t.Errorf("the host is shown as %v, and the health is %v", got, r.status().Health)
	}
}

func TestAServiceThatIsAppliedAgainInheritsNoReports(t *testing.T) {
	r := newRig(t, 1, nil).reportWhatIsServed()
	r.shipEach("good", "bad")
	r.order(rollback())
	r.runFor(20 * time.Second)
	spec := r.Svc().Spec
	r.Must(&api.Command{Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
	if err := r.leader.Summary("relay", &api.Summary{Aggregates: []*api.Aggregate{{Service: service}}}); err != nil {
		t.Fatal(err)
	}
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.Merge("new")
	if got := r.reportOn(r.hosts[0]); got.ServingBuild != "" || got.Healthy {
		t.Errorf("the host is shown as %v", got)
	}
	if got := r.whereIs("new"); got.Stage != "waiting" {
		t.Errorf("where says %v", got)
	}
}

func TestAWithdrawnCommitNamesTheRolloutThatItShippedIn(t *testing.T) {
	r := newRig(t, 1, nil)
	r.shipEach("good", "older", "newer")
	shippedIn := r.whereIs("older").Rollout
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{To: r.whereIs("good").Rollout}}})
	if got := r.whereIs("older"); !strings.Contains(got.Explanation, shippedIn+", which ann took back") {
		t.Errorf("where says %v", got)
	}
}

func TestADroppedCommitIsLiveUnderItsDescendantsAndNoOthers(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("base")
	r.Merge("gone")
	r.observe(&api.ObserveCommitsRequest{Rewritten: true, Fork: "base"})
	r.shipEach("leak", "other")
	r.Must(freezeOrder())
	r.observe(&api.ObserveCommitsRequest{Rewritten: true, Fork: "base", Commits: []*api.Commit{{Id: "clean"}}})
	r.runFor(time.Second)
	if leak, gone := r.whereIs("leak").LiveHosts, r.whereIs("gone").LiveHosts; leak != 3 || gone != 0 {
		t.Errorf("the commits are live on %d and %d hosts, want 3 and 0", leak, gone)
	}
}

func TestABarredCommitOnTopOfAFaultHasFailedAndSaysWhy(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("good")
	r.crashes = is("bad", "attempt")
	for _, c := range [][3]string{{"bad", "bad", "culprit"}, {"words", "bad", "unbar"}, {"attempt", "attempt", "Its own build was rejected"}} {
		r.Merge(c[0])
		r.BuiltAs(c[0], c[1])
		r.runFor(5 * time.Minute)
		if got := r.whereIs(c[0]); got.Stage != "failed" || !strings.Contains(got.Explanation, c[2]) {
			t.Errorf("%s is %s: %s", c[0], got.Stage, got.Explanation)
		}
	}
}

func TestACommitAtAGateIsNotYetLive(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{Approval: true})
	r.bringToLastGate("gated")
	if got := r.Svc().CommitsNotYetLive(); len(got) != 1 || got[0].Id != "gated" {
		t.Errorf("not yet live are %v", got)
	}
}

func TestTheTimeOfARolloutThatWasUndoneIsNoQueueing(t *testing.T) {
	r := newRig(t, 1, &api.Policy{BakeMs: 20_000})
	r.shipEach("good", "bad")
	baked := r.whereIs("bad").BakeMs
	r.order(rollback())
	if r.runFor(time.Minute); baked < 20_000 || r.whereIs("bad").BakeMs != baked {
		t.Errorf("it baked for %d ms, and now where says %v", baked, r.whereIs("bad"))
	}
}

func TestACulpritThatWasRolledBackWithItsFixNeedsNoOther(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("good")
	r.crashes = is("bad")
	r.mergeAndBuild("bad")
	r.runUntil("a culprit", func() bool { return len(r.status().Culprits) > 0 })
	r.shipEach("fix")
	r.runFor(5 * time.Minute)
	r.order(rollback())
	if r.runFor(time.Minute); len(r.status().Culprits) > 0 || r.status().NeedsFix {
		t.Errorf("the culprits are %v", r.status().Culprits)
	}
}

func TestACanaryIsFailingJustAfterItsRunHasFailed(t *testing.T) {
	r := newCanaryRig(t, 2, 1)
	r.crashes = is("bad")
	r.lie = func(a *api.Aggregate) { a.Troubles = map[uint32]string{1: "it crashed", 2: "it crashed"} }
	r.land("bad")
	r.runUntil("a failure", func() bool { return len(r.runsOf("bad")) > 0 && r.runsOf("bad")[0].Ended != nil })
	if run := r.runsOf("bad")[0]; strings.Count(run.Reason, run.FailedOn[0]) != 1 {
		t.Errorf("the reason is: %s", run.Reason)
	}
	if r.runFor(time.Minute); r.leader.Failing(r.Svc()).IsEmpty() {
		t.Error("no host is failing")
	}
}

func TestASuccessNamesEveryHostThatAnOrderKeptOutOfItsCount(t *testing.T) {
	r := newRig(t, 4, nil)
	r.changeNode("h1", api.ChangeNodeRequest_ACTION_EXCLUDE)
	r.changeNode("h2", api.ChangeNodeRequest_ACTION_EXCLUDE)
	v1 := r.ship("v1")
	r.changeNode("h2", api.ChangeNodeRequest_ACTION_INCLUDE)
	r.Must(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Name: "h3", Confirmed: true}))
	if e := r.ending(v1); !slices.Equal(e.Excluded, []string{"h1", "h2", "h3"}) || !strings.Contains(e.Reason, "25.0% of all 4") {
		t.Errorf("the ending is %v", e)
	}
}

func TestACommitThatHasBeenOvertakenGoesOnWaiting(t *testing.T) {
	r := newRig(t, 3, nil)
	r.applyChange(func(s *api.Service) { s.Source.Hold = true })
	r.shipEach("base")
	r.Merge("held")
	r.Must(&api.Command{By: "ann", Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: "held", Reason: "not yet"}}})
	r.runFor(time.Second)
	r.shipEach("later")
	if oldest := r.Svc().OldestWaitingCommit(); oldest.GetId() != "held" || len(r.Svc().Queue()) > 0 {
		t.Errorf("the oldest is %v, and the queue is %v", oldest, r.Svc().Queue())
	}
}
