package consensus

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
)

// workLog appends entries of many sizes, and deletes some from both ends, as a controller does over time.
func workLog(t *testing.T, d *disk, random *rand.Rand, rounds int) {
	for range rounds {
		first, last := d.span()
		var entries []*raft.Log
		for i := range 1 + random.Uint64N(60) {
			entries = append(entries, &raft.Log{Index: last + 1 + i, Term: 2, Data: make([]byte, 1<<random.IntN(14))})
		}
		must(0, d.append(t.Context(), entries...))
		if last > first+2 {
			must(0, d.DeleteRange(last+random.Uint64N(uint64(len(entries)))+1, last+100))
			must(0, d.DeleteRange(first, first+random.Uint64N((last-first)/2)))
		}
	}
}

func TestASoundLogIsNeverTakenForDamaged(t *testing.T) {
	t.Parallel()
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	d := must(openFolder(dir, quiet))
	defer d.Close()
	copied := filepath.Join(t.TempDir(), "log.db")
	for range 40 {
		workLog(t, d, random, 1)
		must(0, os.WriteFile(copied, must(os.ReadFile(filepath.Join(dir, "log.db"))), 0o600))
		if err := checkPages(copied); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALogWithADamagedPageIsSetAsideOrCanBeWritten(t *testing.T) {
	t.Parallel()
	sound := t.TempDir()
	fillFolder(t, sound, 30, position{2, 5})
	file, pageBytes := must(os.ReadFile(filepath.Join(sound, "log.db"))), os.Getpagesize()
	for page := 2; page < len(file)/pageBytes; page++ {
		if binary.NativeEndian.Uint64(file[page*pageBytes:]) != uint64(page) {
			continue
		}
		// These are in the page's number, its count, both ends of its overflow, and its first element.
		for _, at := range []int{0, 10, 12, 15, 16, 24} {
			dir := t.TempDir()
			must(0, os.CopyFS(dir, os.DirFS(sound)))
			file[page*pageBytes+at] ^= 1
			must(0, os.WriteFile(filepath.Join(dir, "log.db"), file, 0o600))
			file[page*pageBytes+at] ^= 1

			d := must(openFolder(dir, quiet))
			must(0, d.tryWriting(t.Context()))
			must(0, d.append(t.Context(), entryAt(d.last().index+1)))
			must(0, d.Close())
			if err := checkPages(filepath.Join(dir, "log.db")); err != nil {
				t.Errorf("after damage to byte %d of page %d, and a write: %v", at, page, err)
			}
		}
	}
}
