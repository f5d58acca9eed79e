package controller

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func fromTheFuture[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return m
}

func TestWhatANewerControllerWroteIsNotHalfApplied(t *testing.T) {
	for name, cmd := range map[string]*api.Command{
		"a command": fromTheFuture(&api.Command{}),
		"a field": {Kind: &api.Command_ApplyService{ApplyService: &api.Service{
			Hosts: &api.Selector{Labels: map[string]*api.Values{"tier": fromTheFuture(&api.Values{})}},
		}}},
		"an action": {Kind: &api.Command_Steer{Steer: &api.SteerRequest{Action: 99}}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine()
			defer func() {
				if why := fmt.Sprint(recover()); !strings.Contains(why, "upgrade this one") || m.state.Index() != 0 {
					t.Errorf("it is at entry %d, and says %s", m.state.Index(), why)
				}
			}()
			data, _ := proto.Marshal(cmd)
			m.Apply(&raft.Log{Index: 1, Data: data})
		})
	}

	data, _ := proto.Marshal(&api.Snapshot{Format: 2, Nodes: []*api.Node{fromTheFuture(&api.Node{})}})
	restoring := io.NopCloser(bytes.NewReader(data))
	if err := newMachine().Restore(restoring); !strings.Contains(fmt.Sprint(err), "upgrade this one") {
		t.Errorf("restoring a snapshot: %v", err)
	}
}
