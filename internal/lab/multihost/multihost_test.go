package multihost

import (
	"encoding/binary"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestAPlanForAThousandMachines(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/machines-16.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.Fleet.Regions[0].Racks = 988
	plan, err := NewPlan(s)
	if err != nil {
		t.Fatal(err)
	}
	taken := map[netip.AddrPort]bool{}
	for index, m := range plan.Machines {
		for _, n := range m.Nodes {
			if taken[plan.Address(n.Name)] || plan.MachineOf(n.Name) != index || n.Region != m.Region {
				t.Fatalf("%s is on machine %d of %s, at %v", n.Name, index, m.Region, plan.Address(n.Name))
			}
			taken[plan.Address(n.Name)] = true
		}
	}
	if len(plan.Machines) != 1000 || len(taken) != len(s.Fleet.Nodes()) {
		t.Errorf("%d nodes on %d machines", len(taken), len(plan.Machines))
	}
	if plan.MachineOf("controller-0") == plan.MachineOf("store-0") || plan.MachineOf("builder-0") != plan.MachineOf("store-0") {
		t.Error("want servers apart, and builders with the first store")
	}
}

func TestServersThatAreKeptApartShareNoMachine(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/machines-504.yaml")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := NewPlan(s)
	if err != nil {
		t.Fatal(err)
	}
	const racks, servers = 8, 13
	if len(plan.Machines) != racks+servers {
		t.Fatalf("the plan has %d machines", len(plan.Machines))
	}
	for index, m := range plan.Machines {
		for i, n := range m.Nodes {
			misplaced := plan.MachineOf(n.Name) != index || n.Region != m.Region || (n.Role == scenario.Host) != (index < racks)
			sharesWithServer := index >= racks && i > 0 && n.Role != scenario.Builder
			if misplaced || sharesWithServer {
				t.Errorf("%s is node %d on machine %d of %s", n.Name, i, index, m.Region)
			}
		}
	}
}

func TestQueuesDoNotMoveAClock(t *testing.T) {
	const ahead, ms = 7 * time.Hour, time.Millisecond
	w := &clockWatch{offsets: map[sessionID]offset{}}
	// No exchange is fast in both directions, so the bounds must come from different exchanges.
	for i, trip := range [][2]time.Duration{{40 * ms, 900 * ms}, {700 * ms, 40 * ms}, {300 * ms, 300 * ms}} {
		asked, answer := time.Duration(i)*time.Second, []byte(nil)
		for _, word := range []uint64{timeMark, uint64(asked), 1, uint64(asked + trip[0] + ahead)} {
			answer = binary.BigEndian.AppendUint64(answer, word)
		}
		w.receive(answer, asked+trip[0]+trip[1])
	}
	if o := w.offsets[1]; o.value() != -ahead || o.uncertainty() != 40*ms {
		t.Errorf("the offset is %v, to within %v", o.value(), o.uncertainty())
	}
}

// A time that is added to the history, and that shift does not know of, would stay on its machine's clock.
func TestEveryTimeIsShifted(t *testing.T) {
	for field := range reflect.TypeFor[history.Event]().Fields() {
		if field.Type.Kind() != reflect.Pointer {
			continue
		}
		var e history.Event
		part := reflect.New(field.Type.Elem())
		reflect.ValueOf(&e).Elem().FieldByIndex(field.Index).Set(part)
		for inner, value := range part.Elem().Fields() {
			if inner.Type == reflect.TypeFor[time.Duration]() {
				value.SetInt(1)
				if shift(&e, 1); value.Int() != 2 {
					t.Errorf("%s.%s is not shifted", field.Name, inner.Name)
				}
			}
		}
	}
}

func TestAPowerCutCostsOnlyTheTornLine(t *testing.T) {
	for _, tail := range []string{"", "3", "3\x00\x00\x004\n"} {
		path := filepath.Join(t.TempDir(), "lines")
		os.WriteFile(path, []byte("1\n2\n"+tail), 0o644)
		if got, err := readLines[int](path); err != nil || !slices.Equal(got, []int{1, 2}) {
			t.Errorf("with %q at the end: %v, %v", tail, got, err)
		}
	}
}

func FuzzDatagram(f *testing.F) {
	f.Add(append(binary.BigEndian.AppendUint64(nil, timeMark), make([]byte, timeBytes-8)...))
	f.Fuzz(func(t *testing.T, question []byte) {
		answer := sessionID(1).answerTime(question)
		if len(answer) > len(question) {
			t.Error("an answer is longer than its question")
		}
		(&clockWatch{offsets: map[sessionID]offset{}}).receive(question, 0)
	})
}
