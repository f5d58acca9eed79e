package statelog_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
)

func TestBugK31ARecordThatARuleCannotHandleKeepsEveryTermFromBeginning(t *testing.T) {
	data := running(t, 3)
	data.Tokens = append(data.Tokens, &api.Token{Hash: []byte("it has no time of creation")})
	begin := &api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}}
	if _, fault := statelog.NewWriter(replicaOf(data)).Decide(begin); fault != nil {
		t.Errorf("no term can begin: %v", fault)
	}
}
