package consensus

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"golang.org/x/sys/unix"
)

var quiet = slog.New(slog.DiscardHandler)

func entryAt(index uint64) *raft.Log {
	return &raft.Log{Index: index, Term: 2, Data: bytes.Repeat([]byte{byte(index)}, 200)}
}

func fillFolder(t *testing.T, dir string, entries uint64, snapshot position) {
	d := must(openFolder(dir, quiet))
	defer d.Close()
	var all []*raft.Log
	for index := range entries {
		all = append(all, entryAt(index+1))
	}
	must(0, d.append(t.Context(), all...))
	must(0, d.raiseTerm(t.Context(), 7))
	sink := must(d.Create(raft.SnapshotVersionMax, snapshot.index, snapshot.term, configurationOf([]string{"c0"}), 1,
		(*replica)(nil)))
	must(sink.Write([]byte("state")))
	must(0, sink.Close())
}

// Damage may cost entries, which the guard makes up for. It must never change one.
func TestADamagedFolderNeverGivesAWrongEntry(t *testing.T) {
	t.Parallel()
	peersCaughtUp := t.TempDir()
	fillFolder(t, peersCaughtUp, 100, position{2, 40})
	files := append(must(filepath.Glob(filepath.Join(peersCaughtUp, "snapshots/*/*"))), filepath.Join(peersCaughtUp, "log.db"))
	var emptied int
	for seed := range fromEnv("CONSENSUS_DAMAGES", 40) {
		random, dir := rand.New(rand.NewPCG(uint64(seed), 0)), t.TempDir()
		must(0, os.CopyFS(dir, os.DirFS(peersCaughtUp)))
		path := filepath.Join(dir, strings.TrimPrefix(files[min(random.IntN(10), len(files)-1)], peersCaughtUp))
		data := must(os.ReadFile(path))
		used := len(bytes.TrimRight(data, "\x00"))
		for range 1 + random.IntN(3) {
			at := random.IntN(used)
			if random.IntN(2) == 0 && used > 4096 { // where Bolt keeps a page's structure
				at = at/4096*4096 + random.IntN(64)
			}
			data[at] ^= 1 << random.IntN(8)
		}
		must(0, os.WriteFile(path, data, 0))

		d, err := openFolder(dir, quiet)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		last := d.last()
		if last.index == 0 {
			emptied++
		}
		for index := d.snapshot().index + 1; index <= last.index; index++ {
			var entry raft.Log
			if err := d.read(index, &entry); err != nil || !bytes.Equal(entry.Data, entryAt(index).Data) {
				t.Fatalf("seed %d: entry %d is %v, %v", seed, index, entry, err)
			}
		}
		if term := d.term.Load(); term != 0 && term != 7 || last.index > 100 || last.term > 2 {
			t.Fatalf("seed %d: it is in term %d, at %v", seed, term, last)
		}
		d.Close()
	}
	if emptied == 0 {
		t.Error("no damage was ever noticed")
	}
}

func TestALogThatASnapshotReplacesIsDropped(t *testing.T) {
	t.Parallel()
	for _, snapshot := range []position{{3, 20}, {3, 5}} {
		dir := t.TempDir()
		fillFolder(t, dir, 10, snapshot)
		d := must(openFolder(dir, quiet))
		if _, last := d.span(); last != 0 || d.last() != snapshot {
			t.Errorf("under a snapshot at %v the log ends at %d", snapshot, last)
		}
		d.Close()
	}
}

func TestAReallyFullDisk(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=2m"); err != nil {
		t.Skipf("needs root, to mount a small file system: %v", err)
	}
	defer unix.Unmount(dir, unix.MNT_DETACH)
	fillFolder(t, dir, 10, position{2, 5})
	ballast := filepath.Join(dir, "ballast")
	if os.WriteFile(ballast, make([]byte, 4<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	d := must(openFolder(dir, quiet))
	defer d.Close()
	large, written := &raft.Log{Index: 11, Term: 2, Data: make([]byte, 200<<10)}, make(chan error)
	go func() { written <- d.append(t.Context(), large) }()
	for d.writeError() == nil {
		time.Sleep(time.Millisecond)
	}
	if !strings.Contains(d.writeError().Error(), "no space") || d.last().index != 10 {
		t.Errorf("at %v: %v", d.last(), d.writeError())
	}
	must(0, os.Remove(ballast))
	if err := <-written; err != nil || d.last().index != 11 || d.writeError() != nil {
		t.Errorf("at %v: %v", d.last(), err)
	}
}

func FuzzParseBackup(f *testing.F) {
	fleet := sha256.Sum256([]byte("fleet"))
	backup := fmt.Append(must(binary.Append(nil, binary.BigEndian, backupHeader{backupMagic, fleet, 2, 5})), "state")
	sum := sha256.Sum256(backup)
	f.Add(append(backup, sum[:]...))
	f.Add(backup)
	f.Fuzz(func(t *testing.T, data []byte) {
		if at, state, err := parseBackup(data, fleet[:]); err == nil && (at != position{2, 5} || string(state) != "state") {
			t.Errorf("took %q at %v", state, at)
		}
	})
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(encode(request{Append: &raft.AppendEntriesRequest{Term: 2, Entries: []*raft.Log{entryAt(11)}}}))
	f.Add(encode(request{Snapshot: &raft.InstallSnapshotRequest{Term: 2}, State: []byte("state")}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if req, err := decodeRequest(data); err == nil && req.Append != nil {
			_, _ = follower.fitEntries(req.Append)
		}
	})
}
