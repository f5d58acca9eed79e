package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// Every controller keeps a record of each name, with its labels.
func TestATokenForViewersCannotMakeTheStateGrowWithoutEnd(t *testing.T) {
	l, token, labels := New(t, 3, nil), Hash("token"), map[string]string{}
	for i := range 32 {
		labels[fmt.Sprint(strings.Repeat("k", 60), i)] = strings.Repeat("v", 60)
	}
	l.Must(&api.Command{By: "ann", Kind: &api.Command_CreateToken{CreateToken: &api.Token{Hash: token, Role: api.Role_ROLE_VIEW, TtlMs: 3_600_000}}})
	for i := range 10_000 {
		n := &api.Node{Name: fmt.Sprint("viewer", i), Labels: labels, PublicKey: Hash(fmt.Sprint("key", i))}
		l.Must(&api.Command{Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{{TokenHash: token, Node: n}}}}})
	}
	if snapshot, _ := l.Snapshot(); len(snapshot) > 32<<20 {
		t.Errorf("one token has made the state %d MB large", len(snapshot)/1e6)
	}
}
