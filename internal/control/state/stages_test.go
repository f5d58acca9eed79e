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
		if counted := l.Svc().Running().HostCount; counted != 2 || l.NeedsRegrouping(l.Svc()) {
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
	if placed, counted := l.HostsIn(l.Svc(), 0).GetCardinality(), l.Svc().Running().HostCount; placed != 2 || counted != 1 {
		t.Errorf("the first stage has %d hosts, of which the rollout counts %d: want 2 and 1", placed, counted)
	}
}
