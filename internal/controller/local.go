package controller

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/client"
	"github.com/fleetwave/fleetwave/internal/clock"
	"github.com/fleetwave/fleetwave/internal/durable"
	"github.com/fleetwave/fleetwave/internal/wire"
)

// overrulingFile holds an overruling until the log does. There is no leader to record it at the time.
const overrulingFile = "overruling"

func (c control) Describe(context.Context, *api.DescribeRequest) (*api.DescribeResponse, error) {
	status := c.raft.Status()
	t, _ := c.currentTerm()
	d := &api.DescribeResponse{
		Name: c.Identity.Node().Name, IsLeader: t != nil, Leader: status.Leader, Term: status.Term, AppliedIndex: status.Applied,
		WaitingBecause: status.Waiting, WallUnixMs: clock.Wall().UnixMilli(), Servers: c.Identity.Roster().GetServers(),
	}
	c.machine.Lock()
	defer c.machine.Unlock()
	d.HostCount = uint32(c.machine.state.AllHosts().GetCardinality())
	if t != nil {
		d.Linked, d.PresentHostCount = slices.Sorted(maps.Keys(t.links)), uint32(t.leader.Present().GetCardinality())
	}
	return d, nil
}

// Overrule writes the record first, so that there is no overruling without one.
func (c control) Overrule(ctx context.Context, req *api.OverruleRequest) (*api.Done, error) {
	name, waiting := c.Identity.Node().Name, c.raft.Status().Waiting
	switch {
	case req.Reason == "":
		return nil, wire.Refusal(connect.CodeInvalidArgument, errors.New("overruling can lose confirmed decisions, so it needs a reason"))
	case waiting == "":
		return nil, wire.Refusal(connect.CodeFailedPrecondition, fmt.Errorf("%s is not waiting to be vouched for", name))
	}
	record, err := proto.Marshal(&api.RecordRequest{
		Key: client.NewKey(), By: caller(ctx).Name, What: fmt.Sprintf("overruled the wait of %s (%s): %s", name, waiting, req.Reason),
	})
	if err == nil {
		err = durable.WriteFile(filepath.Join(c.DataDir, overrulingFile), record, 0o600)
	}
	if err == nil {
		err = c.raft.Overrule()
	}
	if err != nil {
		return nil, wire.Refusal(connect.CodeFailedPrecondition, fmt.Errorf("overruling the wait of %s: %w", name, err))
	}
	c.Log.Warn("an operator overruled the wait", "by", caller(ctx).Name, "reason", req.Reason)
	return &api.Done{}, nil
}

func (c *controller) recordOverruling(ctx context.Context, leader *client.Client) error {
	path, record := filepath.Join(c.DataDir, overrulingFile), &api.RecordRequest{}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = proto.Unmarshal(data, record)
	}
	if err == nil {
		_, err = leader.Record(ctx, record)
	}
	if err != nil {
		return err
	}
	return os.Remove(path)
}
