package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func numbered(n uint64, padding int) *api.HostMemory {
	return &api.HostMemory{Judged: []uint64{n}, Goal: &api.Signed{Body: make([]byte, padding)}}
}

// A power cut may leave anything in a file that was not synced. Two cuts in a row must not lose a save either.
func TestMemorySurvivesPowerCuts(t *testing.T) {
	steps := []string{"write memory.a", "sync memory.a", "write memory.b", "sync memory.b"}
	for _, first := range steps {
		for _, second := range steps {
			d := &diskMemory{dir: t.TempDir(), log: slog.New(slog.DiscardHandler)}
			check(d.Save("web", numbered(1, 0)))
			durable := uint64(1)
			for i, cut := range []string{first, second} {
				d.beforeStep = func(step string) error {
					if step != cut {
						return nil
					}
					if verb, name, _ := strings.Cut(step, " "); verb == "sync" {
						file := must(os.OpenFile(filepath.Join(d.dir, "web", name), os.O_WRONLY, 0))
						defer file.Close()
						must(file.WriteAt([]byte("torn"), int64(memoryHeaderBytes)))
					}
					return errors.New("the power is cut")
				}
				if d.Save("web", numbered(uint64(i+2), 0)) == nil {
					t.Fatalf("%q was never reached", cut)
				}
				_ = os.Remove(d.unsavedPath("web")) // The cut empties /run too.
				// Whatever is read back now may be acted on.
				got := must(d.Load())
				if len(got) != 1 || got[0].Judged[0] < durable {
					t.Fatalf("after cuts at %q and %q: got %v, want at least %d", first, second, got, durable)
				}
				durable = got[0].Judged[0]
			}
		}
	}
}

func TestAGoalThatComesWhileASaveHangsIsLeftForTheNextAgent(t *testing.T) {
	if _, err := os.Stat(runDir()); err != nil {
		t.Skip(err)
	}
	ofEpoch := func(epoch uint64) *api.HostMemory {
		return &api.HostMemory{Goal: &api.Signed{Body: must(proto.Marshal(&api.Goal{Epoch: epoch}))}}
	}
	d := &diskMemory{dir: t.TempDir(), log: slog.New(slog.DiscardHandler)}
	defer os.Remove(d.unsavedPath("web"))
	check(d.Save("web", ofEpoch(1)))
	d.beforeStep = func(string) error {
		d.Note("web", ofEpoch(3))
		return nil
	}
	check(d.Save("web", ofEpoch(2)))
	if found := must(d.Load()); epochOf(found[0]) != 3 || !found[0].Unsaved {
		t.Errorf("once the older goal has been saved, the next agent finds %v", found)
	}
}

func TestMemoryGrowsAndShrinks(t *testing.T) {
	d := &diskMemory{dir: t.TempDir(), log: slog.New(slog.DiscardHandler)}
	for i, padding := range []int{0, 3 * memoryRoomBytes, 10} {
		check(d.Save("web", numbered(uint64(i), padding)))
		if got := must(d.Load()); !proto.Equal(got[0], numbered(uint64(i), padding)) {
			t.Fatalf("save %d came back changed", i)
		}
	}
}

func FuzzParseMemory(f *testing.F) {
	f.Add(must(encodeMemory(numbered(7, 3))))
	f.Fuzz(func(t *testing.T, data []byte) {
		if memory, err := parseMemory(data); err == nil {
			again, err := parseMemory(must(encodeMemory(memory)))
			if proto.Size(memory) > 0 && (err != nil || !proto.Equal(again, memory)) {
				t.Fatalf("%v came back as %v, %v", memory, again, err)
			}
		}
	})
}
