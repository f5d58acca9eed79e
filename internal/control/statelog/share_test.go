package statelog

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/schema"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

func TestALeaderKeepsOneCopyOfEachCommittedNode(t *testing.T) {
	data := &api.Snapshot{
		Index: 1, Serial: 1, Now: &api.Stamp{}, MemberList: &api.MemberList{},
		Nodes: []*api.Node{{Name: "web", Role: api.Role_ROLE_HOST, Number: 1, Version: 1}},
	}
	table, err := schema.Encode(data)
	if err != nil {
		t.Fatal(err)
	}
	r := &Replica{table: table, state: state.Load(data)}
	w := NewWriter(r)
	change := func(action api.ChangeNodeRequest_Action) *api.Batch {
		request := &api.ChangeNodeRequest{Name: "web", Action: action, Reason: "repairs"}
		d, fault := w.Decide(&api.Command{By: "ann", At: &api.Stamp{}, Kind: &api.Command_ChangeNode{ChangeNode: request}})
		if fault != nil || d.Result.Err != nil {
			t.Fatal(fault, d)
		}
		return d.Batch
	}
	commit := func(batch *api.Batch) {
		if err := r.Apply(batch); err != nil {
			t.Fatal(err)
		}
		w.Decide(&api.Command{At: &api.Stamp{}})
		if err := w.Audit(); err != nil {
			t.Fatal(err)
		}
	}

	exclusion, inclusion := change(api.ChangeNodeRequest_ACTION_EXCLUDE), change(api.ChangeNodeRequest_ACTION_INCLUDE)
	if commit(exclusion); w.ahead.Node("web").ExcludedBecause != "" {
		t.Error("the writer has gone back to the committed version of a node")
	}
	commit(inclusion)
	if n := r.state.Node("web"); w.ahead.Node("web") != n || w.ahead.Host(1) != n || w.ahead.Nodes()[0] != n {
		t.Error("the writer has its own copy of the node")
	}
	if w.encoder.Table().Get("node/web") != r.table.Get("node/web") {
		t.Error("the writer has its own copy of the node's record")
	}
}
