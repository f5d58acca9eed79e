package controller

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// Every controller has restarted. The winner of the election applies its log again, which takes a while, and then leads.
func TestBugX40TheTimeThatALeaderTakesToApplyItsLogIsLost(t *testing.T) {
	const applying = time.Second
	m := newMachine()
	for index := range uint64(2) {
		time.Sleep(applying / 2)
		data, _ := proto.Marshal(&api.Command{At: &api.Stamp{FleetMs: 1}, Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}})
		m.Apply(&raft.Log{Index: index + 1, Data: data})
	}
	if now := m.now().FleetMs; now < applying.Milliseconds()/2 {
		t.Errorf("the fleet's clock has counted %d ms of %v", now, applying)
	}
}
