package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAShipCountsAHostThatHasJustJoinedTheFirstStage(t *testing.T) {
	for _, overtakes := range []bool{false, true} {
		l := New(t, 3, nil)
		first := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1", "late"}}}}
		spec := proto.CloneOf(l.Svc().Spec)
		spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest"}}
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		if overtakes {
			opened(l, "v1")
		}
		l.Publish("v2")
		l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "late", Region: "a"})
		l.Must(Start("v2"))
		if counted := l.Svc().Running().HostCount; counted != 2 || l.Svc().NeedsRegrouping() {
			t.Errorf("overtakes is %v: the rollout counts %d hosts, and the first stage must have 2", overtakes, counted)
		}
	}
}

func TestANewHostIsPlacedInItsStageWhileARolloutRuns(t *testing.T) {
	l := New(t, 3, nil)
	first := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1", "late"}}}}
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	opened(l, "v1")
	l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "late", Region: "a"})
	l.Must(&api.Command{Kind: &api.Command_RegroupStages{RegroupStages: &api.Done{}}})
	if placed, counted := l.Svc().HostsIn(0).GetCardinality(), l.Svc().Running().HostCount; placed != 2 || counted != 1 {
		t.Errorf("the first stage has %d hosts, of which the rollout counts %d: want 2 and 1", placed, counted)
	}
}

// returningToLastStagesBuild returns a service whose last stage runs v1, and whose first has gone on to v2.
func returningToLastStagesBuild(t *testing.T) *Log {
	l := New(t, 3, nil)
	shipped(l, "v0")
	shipped(l, "v1")
	first := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1"}}}}
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	shipped(l, "v2")
	return l
}

func TestACommitWhoseBuildCannotBeBarredIsNotShippedAgainAfterAVerdict(t *testing.T) {
	for _, otherSettings := range []bool{false, true} {
		l := returningToLastStagesBuild(t)
		if otherSettings {
			applyEnv(l, "MODE", "new")
		}
		l.Merge("undo")
		l.BuiltAs("undo", "v1")
		id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 1}}}).Rollout
		l.Must(open(id, 0))
		l.Must(fail(id, api.Cause_CAUSE_VERDICT))
		svc := l.Svc()
		if svc.Shippable(svc.Commit(1)) || svc.FrozenBecause != "" || svc.StableIn(1).Build != BuildID("v1") || svc.Bars != nil {
			t.Errorf("otherSettings is %v: the commit's status is %v, the freeze %q and the bars %v",
				otherSettings, svc.Line().Head().Status, svc.FrozenBecause, svc.Bars)
		}
		later := l.Must(&api.Command{Kind: &api.Command_EnterStage{EnterStage: &api.EnterStage{Stage: 1, Sequence: svc.Stable().Sequence}}}).Rollout
		l.Must(open(later, 0))
		if l.Must(succeed(later, 3)); svc.Shippable(svc.Commit(1)) {
			t.Errorf("otherSettings is %v: the commit may ship again, now that the last stage has moved on", otherSettings)
		}
	}
}

func TestARollbackDoesNotMoveAStageThatNeverHadTheRollout(t *testing.T) {
	l := returningToLastStagesBuild(t)
	id := opened(l, "v1")
	rejected(l, rollback(), "stage rest")
	l.Must(succeed(id, 1))
	rejected(l, rollback(), "stage rest")

	everywhere := rollback()
	everywhere.GetRollback().Stage = "rest"
	l.Must(everywhere)
	if svc := l.Svc(); svc.StableIn(0).Build != BuildID("v0") || svc.StableIn(1).Build != BuildID("v0") {
		t.Errorf("the stages run %v and %v, want v0", svc.StableIn(0), svc.StableIn(1))
	}
}

func TestAVerdictRejectsAReturnToTheLastStagesSettings(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	first := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1"}}}}
	earlier := proto.CloneOf(l.Svc().Spec)
	earlier.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest"}}
	later := proto.CloneOf(earlier)
	later.Run.Env = map[string]string{"MODE": "new"}
	rollOut := func(spec *api.Service) string {
		l.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: proto.CloneOf(spec)}})
		id := l.Must(&api.Command{Kind: &api.Command_RollOutSettings{RollOutSettings: l.Svc().SettingsRevision}}).Rollout
		l.Must(open(id, 0))
		return id
	}
	l.Must(succeed(rollOut(later), 1))
	id := rollOut(earlier)
	l.Must(fail(id, api.Cause_CAUSE_VERDICT))

	// Changes that are due go ahead of every commit, so after a thaw they would fail again and freeze the service again.
	svc := l.Svc()
	if svc.DueChanges() != nil || svc.SettingsRejectedWith() != id || svc.FrozenBecause != "" {
		t.Errorf("the changes are %v, and the service is frozen because %q", svc.Changes, svc.FrozenBecause)
	}
	if svc.StableIn(0).GetRun().GetEnv()["MODE"] != "new" || svc.StableIn(1).GetBuild() != BuildID("v1") {
		t.Errorf("the stages run %v and %v", svc.StableIn(0), svc.StableIn(1))
	}
}

func TestAVerdictOnARepeatOfTheStableReleaseFreezesNothing(t *testing.T) {
	l := returningToLastStagesBuild(t)
	l.Must(fail(opened(l, "v2"), api.Cause_CAUSE_VERDICT))
	if svc := l.Svc(); svc.FrozenBecause != "" || svc.StableIn(0).Build != BuildID("v2") {
		t.Errorf("the first stage runs %v, and the service is frozen because %q", svc.StableIn(0), svc.FrozenBecause)
	}
}
