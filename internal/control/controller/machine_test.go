package controller

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/support/clock"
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
		"rules":     {Rules: state.Rules + 1},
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

// Each file is a log that version 0.1.0 wrote under `fleetwave-lab explore`, after the snapshot in which that version ended.
func TestTheEntriesOfTheFirstReleaseGiveTheStateThatTheyGaveThen(t *testing.T) {
	files, _ := filepath.Glob("testdata/0.1.0/*.log.gz")
	if len(files) == 0 {
		t.Fatal("there are no logs")
	}
	for _, file := range files {
		want, entries := readRecordedLog(t, file)
		m := newMachine()
		for i, entry := range entries {
			apply(m, uint64(i+1), entry)
			if i%500 == 0 {
				m = restarted(t, m)
			} else if i%100 == 0 && m.current().Index() != uint64(i+1) {
				t.Fatalf("after entry %d of %s, reads see entry %d", i+1, file, m.current().Index())
			}
		}
		if !proto.Equal(snapshotOf(m), want) {
			t.Errorf("%s gives another state", file)
		}

		// A controller that has just restarted, and one that has not, go on alike under a newer leader.
		twin := restarted(t, m)
		for _, m := range []*machine{m, twin} {
			apply(m, want.Index+1, &api.Command{Rules: state.Rules, Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}})
		}
		if got := snapshotOf(restarted(t, m)); got.Rules != state.Rules || !proto.Equal(got, snapshotOf(twin)) {
			t.Errorf("%s is taken over differently", file)
		}
	}
}

func TestAnEntryIsAppliedByTheRulesOfTheLeaderThatWroteIt(t *testing.T) {
	for rules, refused := range map[uint32]bool{0: false, state.Rules: true} {
		m := newMachine()
		apply(m, 1, &api.Command{Rules: rules, Key: "k", Kind: &api.Command_Note{Note: "one order"}})
		if _, answered := m.current().Answered(&api.Command{Key: "k", Kind: &api.Command_Note{Note: "one order"}}); !answered {
			t.Errorf("by rules %d the order has no receipt", rules)
		}
		if result := apply(m, 2, &api.Command{Rules: state.Rules, Key: "k", Kind: &api.Command_Note{Note: "another"}}); (result.Err != nil) != refused {
			t.Errorf("after an order by rules %d, another with its key gives %v", rules, result.Err)
		}
	}
}

func apply(m *machine, index uint64, cmd *api.Command) state.Result {
	data, _ := proto.Marshal(cmd)
	return m.Apply(&raft.Log{Index: index, Data: data}).(state.Result)
}

func snapshotOf(m *machine) *api.Snapshot {
	taken, _ := m.Snapshot()
	parsed := &api.Snapshot{}
	_ = proto.Unmarshal(taken.(snapshot), parsed)
	return parsed
}

func restarted(t *testing.T, m *machine) *machine {
	taken, _ := m.Snapshot()
	fresh := newMachine()
	if err := fresh.Restore(io.NopCloser(bytes.NewReader(taken.(snapshot)))); err != nil {
		t.Fatal(err)
	}
	return fresh
}

func readRecordedLog(t *testing.T, file string) (final *api.Snapshot, entries []*api.Command) {
	packed, _ := os.ReadFile(file)
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		t.Fatal(err)
	}
	from, final := bufio.NewReader(unpacked), &api.Snapshot{}
	for err = protodelim.UnmarshalFrom(from, final); err == nil; {
		entry := &api.Command{}
		if err = protodelim.UnmarshalFrom(from, entry); err == nil {
			entries = append(entries, entry)
		}
	}
	if err != io.EOF {
		t.Fatal(err)
	}
	return final, entries
}

func TestTheFleetsClockRunsWhileALogIsReplayed(t *testing.T) {
	const stamped, replaying = time.Hour, time.Minute
	for _, rules := range []uint32{0, state.Rules} {
		m, started := newMachine(), clock.Boot()-replaying
		cmd := &api.Command{Rules: rules, At: &api.Stamp{FleetMs: stamped.Milliseconds()}, Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}}
		data, _ := proto.Marshal(cmd)
		m.ApplyAsOf(&raft.Log{Index: 1, Data: data}, started)
		m.ApplyAsOf(&raft.Log{Index: 2, Data: data}, started)
		if got := m.clock.Read(started + replaying); got != stamped+replaying {
			t.Errorf("by rules %d, the clock has counted %v of %v", rules, got-stamped, replaying)
		}

		// Another controller has led meanwhile, and has counted less.
		before := clock.Boot()
		apply(m, 3, cmd)
		if got := m.clock.Read(before); got > stamped {
			t.Errorf("by rules %d, the clock is %v ahead of the leader's", rules, got-stamped)
		}
	}
}
