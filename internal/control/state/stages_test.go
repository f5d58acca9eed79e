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
