package history

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func write(t testing.TB, name string) (dir string, s *scenario.Scenario) {
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	r, err := Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	r.Record(Event{At: 1, Begin: &Begin{Scenario: s}})
	r.Record(Event{At: 3, Phase: Healed})
	r.Record(Event{At: 2, Phase: ClockStarted})
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	return dir, s
}

func TestAHistoryComesBackInOrderWithItsScenario(t *testing.T) {
	for _, name := range []string{"bad-commits", "split-rollback", "corvane"} {
		dir, s := write(t, name)
		events, err := Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(events[0].Begin.Scenario, s) || events[1].Phase != ClockStarted {
			t.Errorf("%s came back as %+v", name, events)
		}
	}
}

func FuzzDecode(f *testing.F) {
	dir, _ := write(f, "smoke")
	text, _ := os.ReadFile(filepath.Join(dir, FileName))
	f.Add(text)
	f.Fuzz(func(_ *testing.T, text []byte) { Decode(bytes.NewReader(text)) })
}
