package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestANewKeyDoesNotUndoTheLabelsThatAnOperatorGave(t *testing.T) {
	l := New(t, 1, nil)
	order := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
	order.GetChangeNode().SetLabels = map[string]string{"tier": "db"}
	l.Must(order)
	for _, key := range []string{"second", "third"} {
		l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: &api.Token{Hash: Hash(key), Role: api.Role_ROLE_HOST, Name: "h1", TtlMs: 60_000}}})
		enrol := func(labels map[string]string) error {
			e := &api.Enrolment{TokenHash: Hash(key), Node: &api.Node{Name: "h1", Region: "a", Address: "h1:1", PublicKey: Hash(key), Labels: labels}}
			return l.Must(&api.Command{Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{e}}}}).Enrolled[0].Err
		}
		if enrol(nil) == nil {
			t.Fatalf("its %s key has undone its labels", key)
		}
		if err := enrol(map[string]string{"tier": "db"}); err != nil {
			t.Fatal(err)
		}
	}
}
