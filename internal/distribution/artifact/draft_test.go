package artifact

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// drafted cuts a program of 27 chunks that are all fill, but for the last byte. The build itself comes last.
func drafted(t *testing.T, name string, fill, last byte) (all []*Source) {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, append(bytes.Repeat([]byte{fill}, 27*MinChunkBytes-1), last), 0o755); err != nil {
		t.Fatal(err)
	}
	build, err := CutInDrafts(path, func(draft *Source) { all = append(all, draft) })
	plain, _ := Cut(path)
	if err != nil || build.Manifest.ID() != plain.Manifest.ID() {
		t.Fatalf("drafts changed the build (%v)", err)
	}
	return append(all, build)
}

func TestEachDraftExtendsTheOneBefore(t *testing.T) {
	all := drafted(t, "server", 1, 1)
	for i, hashed := range []int{3, 9, 27} {
		m, err := ParseManifest(all[i].Manifest.Bytes())
		if err != nil || m.Hashed() != hashed || m.IsDraft() != (hashed < 27) || m.NumChunks() != 27 {
			t.Fatalf("manifest %d has %d hashes, want %d (%v)", i, m.Hashed(), hashed, err)
		}
		if chunk, err := all[i].ReadChunk(hashed-1, nil); err != nil || !m.Matches(hashed-1, chunk) {
			t.Errorf("manifest %d does not match its last chunk (%v)", i, err)
		}
		for j, other := range all {
			if m.Extends(other.Manifest) != (i > j) {
				t.Errorf("that manifest %d extends %d is %v", i, j, i <= j)
			}
		}
	}

	draft := all[1].Manifest
	if !drafted(t, "server", 1, 2)[2].Manifest.Extends(draft) {
		t.Error("a draft knows of bytes that it has no hash for")
	}
	if drafted(t, "server", 2, 1)[2].Manifest.Extends(draft) || drafted(t, "client", 1, 1)[2].Manifest.Extends(draft) {
		t.Error("a build extends a draft of other bytes, or of other files")
	}
}
