package state_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAFleetIsNotNewAgainOnceItsServicesHaveBeenDeleted(t *testing.T) {
	for name, story := range map[string]func(*Log){
		"a success": func(*Log) {},
		"a success under version 0.1.0": func(l *Log) {
			old := &api.Snapshot{}
			data, _ := l.Snapshot()
			proto.Unmarshal(data, old)
			old.HasSucceeded = false
			data, _ = proto.Marshal(old)
			l.State, _ = state.Restore(data)
			l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}})
		},
	} {
		l, token := New(t, 3, nil), Hash("token")
		shipped(l, "v1")
		story(l)
		l.Must(&api.Command{By: "ann", Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
		l.Must(&api.Command{By: "ann", Kind: &api.Command_CreateToken{CreateToken: &api.Token{
			Hash: token, Role: api.Role_ROLE_HOST, TtlMs: 3_600_000, MaxHosts: 1, FoundingIsFree: true,
		}}})
		for i := range 2 {
			n := &api.Node{Name: fmt.Sprint("ghost", i), Region: "a", Address: "ghost:1", PublicKey: Hash(fmt.Sprint("key", i))}
			result := l.Must(&api.Command{Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{{TokenHash: token, Node: n}}}}})
			if err := result.Enrolled[0].Err; (err == nil) != (i == 0) {
				t.Errorf("after %s, host %d of a token for one got %v", name, i+1, err)
			}
		}
	}
}
