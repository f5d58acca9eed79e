package program

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const testSize = 1_000_000

var relink = scenario.Content{Kind: scenario.Relink, Percent: 0.5, Spots: 20, Shifts: true, EveryBytes: 256}

func payloadBytes(t *testing.T, p Payload, cache string) []byte {
	t.Helper()
	var b bytes.Buffer
	if err := p.write(&b, cache); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func TestAnEditRewritesItsShare(t *testing.T) {
	p := NewPayload(testSize, 1)
	old := payloadBytes(t, p, "")
	edited := payloadBytes(t, p.Next(scenario.Content{Kind: scenario.Edit, Percent: 2, Spots: 10}), "")
	if len(edited) != len(old) {
		t.Fatalf("without shifts the size went from %d to %d", len(old), len(edited))
	}
	changed := 0
	for i := range old {
		if old[i] != edited[i] {
			changed++
		}
	}
	// A random byte equals the one that it replaces once in 256 times.
	if changed < 19_700 || changed > 20_000 {
		t.Errorf("%d bytes changed, want nearly 20,000", changed)
	}
	shifted := payloadBytes(t, p.Next(scenario.Content{Kind: scenario.Edit, Percent: 2, Spots: 10, Shifts: true}), "")
	if len(shifted) <= len(old) || !bytes.HasSuffix(shifted, old[len(old)-100:]) {
		t.Errorf("with shifts, the end should be the same and further on")
	}
}

func TestARelinkRaisesOneWordInEveryStride(t *testing.T) {
	p := NewPayload(testSize, 1)
	old := payloadBytes(t, p, "")
	relinked := payloadBytes(t, p.Next(scenario.Content{Kind: scenario.Relink, Spots: 1, EveryBytes: 256}), "")
	raises := map[uint32]int{}
	for at := 0; at < len(old); at += 4 {
		if d := binary.LittleEndian.Uint32(relinked[at:]) - binary.LittleEndian.Uint32(old[at:]); d != 0 {
			raises[d]++
		}
	}
	for raise, words := range raises {
		if len(raises) != 1 || raise > 256 || words != testSize/256 {
			t.Errorf("words were raised by %v, want %d by one small constant", raises, testSize/256)
		}
	}
}

func TestAnyBuilderMakesTheSameBytes(t *testing.T) {
	p, warm := NewPayload(50_000, 1), t.TempDir()
	for range 6 * checkpointEvery {
		p = p.Next(relink)
		payloadBytes(t, p, warm)
	}
	if !bytes.Equal(payloadBytes(t, p, warm), payloadBytes(t, p, t.TempDir())) {
		t.Error("a warm cache and a cold one gave different bytes")
	}
	if kept, _ := os.ReadDir(warm); len(kept) > checkpointsKept {
		t.Errorf("the cache has %d files, want %d at most", len(kept), checkpointsKept)
	}
	same, fresh := p.Next(scenario.Content{Kind: scenario.Same}), p.Next(scenario.Content{Kind: scenario.Fresh})
	if id := (Recipe{Payload: p}).ID(); id != (Recipe{Payload: same}).ID() || id == (Recipe{Payload: fresh}).ID() {
		t.Error("same must keep a program's ID, and fresh must change it")
	}
}

func TestAFlakyCommitFailsToBuildOnce(t *testing.T) {
	source, cache := t.TempDir(), t.TempDir()
	change := Change{Start: new(NewPayload(1000, 1)), Conduct: Conduct{Behaviour: scenario.Behaviour{Kind: scenario.BuildFlaky}}}
	text, _ := json.Marshal(change)
	os.Mkdir(filepath.Join(source, SourceFolder), 0o755)
	if err := os.WriteFile(filepath.Join(source, change.Path()), text, 0o644); err != nil {
		t.Fatal(err)
	}
	for attempt := range 3 {
		if err := Build(source, t.TempDir(), cache); (err != nil) != (attempt == 0) {
			t.Errorf("attempt %d ended with %v", attempt, err)
		}
	}
}

func TestAServerFindsOneWrongByte(t *testing.T) {
	dir := t.TempDir()
	if _, err := (Recipe{Payload: NewPayload(testSize, 1)}).Make(dir, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	log := filepath.Join(t.TempDir(), "log")
	t.Setenv(EnvLog, log)
	t.Setenv(EnvCheck, "whole")
	complains := func() bool {
		os.WriteFile(log, nil, 0o644)
		load(dir, 1).payload.Close()
		text, _ := os.ReadFile(log)
		return bytes.Contains(text, []byte("bad_payload"))
	}
	if complains() {
		t.Fatal("it complains of a sound payload")
	}
	path := filepath.Join(dir, PayloadFile)
	payload, _ := os.ReadFile(path)
	payload[sampleBytes+1]++
	os.WriteFile(path, payload, 0o644)
	if !complains() {
		t.Error("it missed a wrong byte")
	}
}

func TestAnEditOfManyFilesLeavesTheOthersAlone(t *testing.T) {
	const files = 500
	payload := NewPayload(2e6, 1)
	payload.Files = files
	before := t.TempDir()
	if _, err := (Recipe{Payload: payload}).Make(before, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	for want, content := range map[int]scenario.Content{
		3: {Kind: scenario.Edit, Files: 3},
		1: {Kind: scenario.Edit, Spots: 1, Shifts: true},
	} {
		after := t.TempDir()
		if _, err := (Recipe{Payload: payload.Next(content)}).Make(after, t.TempDir()); err != nil {
			t.Fatal(err)
		}
		changed := 0
		for n := range files {
			old, _ := os.ReadFile(filepath.Join(before, fileName(n)))
			if edited, err := os.ReadFile(filepath.Join(after, fileName(n))); err != nil || !bytes.Equal(old, edited) {
				changed++
			}
		}
		if err := Check(after); err != nil || changed != want {
			t.Errorf("%+v changed %d files, want %d (%v)", content, changed, want, err)
		}
		if os.WriteFile(filepath.Join(after, fileName(7)), []byte("damage"), 0o644); Check(after) == nil {
			t.Error("a damaged file went unnoticed")
		}
	}
}

func TestAFreshBuildsSizeLastsUntilAnotherIsGiven(t *testing.T) {
	large := NewPayload(1e6, 1).Next(scenario.Content{Kind: scenario.Fresh, SizeMB: 3})
	next := large.Next(scenario.Content{Kind: scenario.Fresh})
	small := next.Next(scenario.Content{Kind: scenario.Fresh, SizeMB: 2})
	if large.SizeBytes != 3e6 || next.SizeBytes != 3e6 || small.SizeBytes != 2e6 {
		t.Errorf("the sizes are %d, %d and %d", large.SizeBytes, next.SizeBytes, small.SizeBytes)
	}
}
