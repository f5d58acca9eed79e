package state_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func aTenthAsCanaries() *api.Canaries { return &api.Canaries{Share: &api.Amount{Percent: 10}} }

func TestAShareOfTheHostsLeavesTheCountAndFollowsTheFleet(t *testing.T) {
	l := New(t, 60, &api.Policy{Canary: aTenthAsCanaries()})
	first := l.Svc().Canaries()
	if counted := l.Svc().Countable(); first.GetCardinality() != 6 || counted.GetCardinality() != 54 || counted.Intersects(first) {
		t.Fatalf("the canaries are %v, and %v count", first, counted)
	}
	l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "new", Region: "a"})
	grown := l.Svc().Canaries()
	if grown.GetCardinality() != 8 || grown.AndCardinality(first) != 6 {
		t.Errorf("with one more host, %v became %v", first, grown)
	}
	gone := grown.Minimum()
	l.Must(change(l.Host(gone).Name, api.ChangeNodeRequest_ACTION_EXCLUDE))
	if now := l.Svc().Canaries(); now.GetCardinality() != 6 || now.Contains(gone) {
		t.Errorf("without host %d, %v became %v", gone, grown, now)
	}
}

func TestAShareOfCanariesWaitsForASourceAndForEveryController(t *testing.T) {
	l := New(t, 60, nil)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Policy.Canary = aTenthAsCanaries()
	l.Data().Version = 3
	if err := l.Do(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}}).Err; err == nil || !strings.Contains(err.Error(), "upgraded first") {
		t.Errorf("a state that older controllers may lead took the share, or said %v", err)
	}
	spec.Source = nil
	if l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}}); !l.Svc().Canaries().IsEmpty() {
		t.Errorf("a service without a source has the canaries %v", l.Svc().Canaries())
	}
}
