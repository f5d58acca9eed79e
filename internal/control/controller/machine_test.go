package controller

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func TestTheFleetsClockRunsWhileALogIsReplayed(t *testing.T) {
	const stamped, replaying = time.Hour, time.Minute
	m, started, writer := newMachine(slog.Default()), clock.Boot()-replaying, statelog.NewWriter(statelog.NewReplica())
	next := func() *raft.Log {
		d, _ := writer.Decide(&api.Command{At: &api.Stamp{FleetMs: stamped.Milliseconds()}, Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}})
		data, _ := proto.Marshal(d.Batch)
		return &raft.Log{Index: d.Batch.Number, Data: data}
	}
	m.ApplyAsOf(next(), started)
	m.ApplyAsOf(next(), started)
	if got := m.clock.Read(started + replaying); got != stamped+replaying {
		t.Errorf("the clock has counted %v of %v", got-stamped, replaying)
	}

	// Another controller has led meanwhile, and has counted less.
	before := clock.Boot()
	m.Apply(next())
	if got := m.clock.Read(before); got > stamped {
		t.Errorf("the clock is %v ahead of the leader's", got-stamped)
	}
}

func TestAControllerThatCannotReadAnEntryNeitherLeadsNorDropsItsLog(t *testing.T) {
	m := newMachine(slog.New(slog.DiscardHandler))
	refusal := m.Apply(&raft.Log{Index: 1, Data: []byte("\xff")})
	_, snapshotErr := m.Snapshot()
	if err := m.mayLead(); refusal == nil || snapshotErr == nil || err == nil || !strings.Contains(err.Error(), "empty its data folder") {
		t.Errorf("it refuses with %v, takes no snapshot for %v, and does not lead for %v", refusal, snapshotErr, err)
	}
}
