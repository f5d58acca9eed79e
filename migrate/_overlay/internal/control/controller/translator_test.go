package controller

import (
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/records"
	"github.com/fleetwave/fleetwave/internal/control/schema"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Each controller translates from a snapshot of its own, and then applies batches that another has translated. The logs are those
// that 0.1.0 wrote under `fleetwave-lab explore`. A leader of 0.2.0 takes over at their end, or halfway.
func TestTranslatorsAgreeWhicheverSnapshotTheyStartFrom(t *testing.T) {
	files, _ := filepath.Glob("testdata/0.1.0/*.log.gz")
	if len(files) == 0 {
		t.Fatal("there are no logs")
	}
	for _, file := range files {
		want, commands := readRecordedLog(t, file)
		for _, takeover := range []int{len(commands) / 2, len(commands)} {
			first, tables := NewTranslator(), []*records.Table{records.New()}
			for i, cmd := range commands {
				if cmd = proto.CloneOf(cmd); i >= takeover {
					cmd.Rules = state.Rules
				}
				batch := &api.Batch{}
				must(0, proto.Unmarshal(must(first.Entry(&raft.Log{Index: uint64(i + 1), Data: must(proto.Marshal(cmd))})), batch))
				for _, table := range tables {
					if err := table.Apply(batch); err != nil {
						t.Fatalf("%s, entry %d: %v", file, i+1, err)
					}
				}
				if i%50 == 0 {
					must(0, first.Check())
					other := NewTranslator()
					must(other.Snapshot(must(first.machine.Snapshot()).(snapshot)))
					tables = append(tables, other.encoder.Table())
				}
			}
			if takeover == len(commands) && !proto.Equal(must(schema.Decode(tables[len(tables)-1])), want) {
				t.Errorf("%s gives another state", file)
			}
		}
	}
}
