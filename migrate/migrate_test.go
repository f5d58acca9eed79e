package migrate

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// What package consensus puts before the state, in a snapshot and in a backup.
const snapshotHeaderBytes, backupHeaderBytes = 16, 64 + 16

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func buildTool(t *testing.T) string {
	devtest.Long(t)
	t.Parallel()
	dir := t.TempDir()
	devtest.Run(t, "./build", dir)
	return filepath.Join(dir, "fleetwave-migrate")
}

// unpack returns the folder with a fixture's files, and the data folders of its controllers.
func unpack(t *testing.T, fixture string) (dir string, controllers []string) {
	dir = t.TempDir()
	archive := must(zstd.NewReader(bytes.NewReader(must(os.ReadFile(fixture)))))
	defer archive.Close()
	tar := exec.Command("tar", "-x", "--no-same-owner", "-C", dir, "--wildcards", "*backup", "fleet/data/controller-*")
	tar.Stdin = archive
	if output, err := tar.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return dir, must(filepath.Glob(dir + "/fleet/data/controller-*"))
}

// fixtures are those of the releases whose controllers have format 2.
func fixtures() []string {
	const dir = "../cmd/fleetwave/testdata/released/"
	return []string{dir + "0.1.0.tar.zst", dir + "0.2.0.tar.zst"}
}

type storedLog struct {
	snapshot []byte
	at       raft.SnapshotMeta
	entries  []raft.Log // after the snapshot
}

func readLog(dir string) (l storedLog) {
	snapshots := must(raft.NewFileSnapshotStore(dir, 1, io.Discard))
	if metas := must(snapshots.List()); len(metas) > 0 {
		meta, file, err := snapshots.Open(metas[0].ID)
		must(0, err)
		defer file.Close()
		l.at, l.snapshot = *meta, must(io.ReadAll(file))[snapshotHeaderBytes:]
	}
	store := must(raftboltdb.NewBoltStore(filepath.Join(dir, "log.db")))
	defer store.Close()
	for index := l.at.Index + 1; index <= must(store.LastIndex()); index++ {
		var entry raft.Log
		must(0, store.GetLog(index, &entry))
		l.entries = append(l.entries, entry)
	}
	return l
}

// states returns the encoded state after the snapshot and after each batch, by the batch's number.
func (l storedLog) states(t *testing.T) map[uint64][]byte {
	replica, states := must(statelog.Restore(l.snapshot)), map[uint64][]byte{}
	note := func() {
		whole := must(proto.Marshal(must(replica.Table()).Whole()))
		states[replica.State().Index()] = must(statelog.ToBackup(whole))
	}
	note()
	for _, entry := range l.entries {
		if entry.Type == raft.LogCommand && len(entry.Data) > 0 {
			batch := &api.Batch{}
			if err := errors.Join(proto.Unmarshal(entry.Data, batch), replica.Apply(batch)); err != nil {
				t.Fatalf("entry %d: %v", entry.Index, err)
			}
			note()
		}
	}
	return states
}

func TestAMigratedLogGivesTheStateInTheOldVersionsOwnBackup(t *testing.T) {
	tool := buildTool(t)
	for _, fixture := range fixtures() {
		dir, controllers := unpack(t, fixture)
		all := map[uint64][]byte{}
		for _, data := range controllers {
			devtest.Run(t, tool, data)
			old, next := readLog(data+"/raft.old"), readLog(data+"/raft")
			samePlace := func(a, b raft.Log) bool { return a.Index == b.Index && a.Term == b.Term && a.Type == b.Type }
			if old.at.Index != next.at.Index || old.at.Term != next.at.Term || !slices.EqualFunc(old.entries, next.entries, samePlace) {
				t.Errorf("%s: an entry or the snapshot has moved", data)
			}
			for number, state := range next.states(t) {
				if other := all[number]; other != nil && !bytes.Equal(state, other) {
					t.Errorf("%s differs from another controller after batch %d", data, number)
				}
				all[number] = state
			}
		}
		backups := must(filepath.Glob(dir + "/*backup"))
		if len(backups) == 0 || len(controllers) != 3 {
			t.Fatalf("%s has the backups %v and the controllers %v", fixture, backups, controllers)
		}
		for _, name := range backups {
			backup, want := must(os.ReadFile(name)), &api.Snapshot{}
			backup = backup[backupHeaderBytes : len(backup)-sha256.Size]
			must(0, proto.Unmarshal(backup, want))
			if !bytes.Equal(all[want.Index], backup) {
				t.Errorf("%s: the state at %d is not that of %s", fixture, want.Index, filepath.Base(name))
			}
			if !bytes.Equal(must(statelog.ToBackup(must(statelog.FromBackup(backup)))), backup) {
				t.Errorf("%s: %s changes as it is restored", fixture, filepath.Base(name))
			}
		}
	}
}

func TestTheMigrationCanBeKilledAtAnyPoint(t *testing.T) {
	tool := buildTool(t)
	_, controllers := unpack(t, fixtures()[len(fixtures())-1])
	original := controllers[0]
	copyOf := func() string {
		data := filepath.Join(t.TempDir(), "data")
		must(0, os.CopyFS(data, os.DirFS(original)))
		return data
	}
	whole := copyOf()
	began := time.Now()
	devtest.Run(t, tool, whole)
	takes, want, wantOld := time.Since(began), readLog(whole+"/raft"), readLog(whole+"/raft.old")
	finish := func(data, when string) {
		devtest.Run(t, tool, data)
		sameData := func(a, b raft.Log) bool { return bytes.Equal(a.Data, b.Data) }
		for folder, want := range map[string]storedLog{"/raft": want, "/raft.old": wantOld} {
			if got := readLog(data + folder); !bytes.Equal(got.snapshot, want.snapshot) || !slices.EqualFunc(got.entries, want.entries, sameData) {
				t.Errorf("killed %s, it leaves another log in %s", when, folder)
			}
		}
		if left := devtest.Run(t, "ls", data); left != "format-3\nraft\nraft.old\n" {
			t.Errorf("killed %s, it leaves %q", when, left)
		}
	}

	const kills = 20
	for i := range kills {
		data, after := copyOf(), takes*time.Duration(i)/kills
		run := exec.Command(tool, data)
		must(0, run.Start())
		time.Sleep(after)
		_, _ = run.Process.Kill(), run.Wait() // It may have finished.
		finish(data, "after "+after.String())
	}
	// The last steps are too quick to hit. Each script takes a finished migration back by some of them.
	for _, back := range []string{"true", "touch format-2", "touch format-2; mv raft raft.new", "touch format-2; mv raft raft.new; mv raft.old raft"} {
		data := copyOf()
		devtest.Run(t, "sh", "-ec", `"$0" "$1"; cd "$1"; `+back, tool, data)
		finish(data, "as by "+back)
	}
}

// The limit on a file's size stands in for a full disk. The earlier version may have to run on it again.
func TestAMigrationThatRunsOutOfRoomGivesItBack(t *testing.T) {
	tool := buildTool(t)
	_, controllers := unpack(t, fixtures()[len(fixtures())-1])
	data := controllers[0]
	before := readLog(data + "/raft")
	limit := fmt.Sprint("--fsize=", must(os.Stat(data+"/raft/log.db")).Size())
	output, err := exec.Command("prlimit", limit, tool, data).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "raft.new") {
		t.Errorf("it says %s (%v)", output, err)
	}
	if left := devtest.Run(t, "ls", data); left != "format-2\nraft\n" {
		t.Errorf("it leaves %q", left)
	}
	if devtest.Run(t, tool, data); len(readLog(data+"/raft").entries) != len(before.entries) {
		t.Error("with more room, it loses entries")
	}
}

func TestTheFolderOfARunningControllerIsLeftAlone(t *testing.T) {
	tool := buildTool(t)
	_, controllers := unpack(t, fixtures()[0])
	defer must(raftboltdb.NewBoltStore(controllers[0] + "/raft/log.db")).Close()
	if output, err := exec.Command(tool, controllers[0]).CombinedOutput(); err == nil || !strings.Contains(string(output), "another") {
		t.Errorf("it says %s (%v)", output, err)
	}
	if left := devtest.Run(t, "ls", controllers[0]); left != "format-2\nraft\n" {
		t.Errorf("it leaves %q", left)
	}
}
