package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestLostLabelsWithoutAVersionAreToldFromFormerOnes(t *testing.T) {
	l := New(t, 1, nil)
	certified := func(tier string) *api.Node {
		order := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
		order.GetChangeNode().SetLabels = map[string]string{"tier": tier}
		l.Must(order)
		n := proto.CloneOf(l.Node("h1"))
		n.LabelsVersion = 0
		return n
	}
	former, present := certified("secret"), certified("web")
	var lost *api.Node
	restoredAfter(l, func() { lost = certified("db") })
	l.Node("h1").LabelsVersion = 0 // As version 0.2.0 left it.
	lapsed := &api.Node{Name: "h1", PublicKey: lost.PublicKey}
	for n, want := range map[*api.Node]bool{former: false, present: false, lapsed: false, lost: true} {
		if got := l.LostLabels(n); (got != nil) != want {
			t.Errorf("the labels %v lead to %v", n.Labels, got)
		}
	}
}
