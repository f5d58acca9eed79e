package supervisor

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestOnlyRecordsThatNothingNeedsAreRemoved(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(supervisortest.Command("v1"))
	supervisortest.Eventually(t, "it is recorded", func() bool { return readRecord(runDirOf(r.dir)).Serving != nil })
	live, parent := readRecord(runDirOf(r.dir)), t.TempDir()
	gone, unused := filepath.Join(parent, "gone"), contain.OwnerOf(parent)
	running := &programRecord{Container: live.Serving.Container}
	ended := &programRecord{Container: &contain.Description{PID: running.Container.PID, Started: "0", Cgroup: gone}}
	records := map[string]*record{
		"dead":                   {Dir: gone, Owner: unused, Serving: ended},
		"recent":                 {Dir: gone, Owner: unused, Serving: ended},
		"with a supervisor":      {Dir: gone, Owner: unused, Serving: ended},
		"with a folder":          {Dir: parent, Owner: unused, Serving: ended},
		"serving":                {Dir: gone, Owner: unused, Serving: running},
		"stopping":               {Dir: gone, Owner: unused, Serving: ended, Stopping: []*programRecord{running}},
		"known only by its mark": {Dir: gone, Owner: live.Owner, Serving: ended},
	}
	for name, left := range records {
		runDir, written := filepath.Join(parent, name), time.Now().Add(-2*keptFor)
		if name == "recent" {
			written = time.Now()
		}
		if err := errors.Join(os.Mkdir(runDir, 0o700), left.write(runDir), os.Chtimes(filepath.Join(runDir, recordName), written, written)); err != nil {
			t.Fatal(err)
		}
	}
	lock, err := lockFolder(filepath.Join(parent, "with a supervisor"))
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()

	removeDeadRecords(parent)
	for name := range records {
		if removed := isGone(filepath.Join(parent, name)); removed != (name == "dead") {
			t.Errorf("the record %q: removed is %v", name, removed)
		}
	}
}

func TestASearchReadsOnlyTheBeginningOfEachRecord(t *testing.T) {
	parent := t.TempDir()
	dir := filepath.Join(parent, "web")
	runDir := runDirOf(dir)
	t.Cleanup(func() { os.RemoveAll(runDir) })
	if err := errors.Join(os.Mkdir(runDir, 0o700), (&record{Dir: dir, Owner: 1}).write(runDir)); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(filepath.Join(runDir, recordName))
	beginning, _, _ := bytes.Cut(text, []byte(`"Fronts"`))
	if err := os.WriteFile(filepath.Join(runDir, recordName), beginning, 0o600); err != nil {
		t.Fatal(err)
	}
	if found := FoldersIn(parent); !slices.Equal(found, []string{dir}) {
		t.Errorf("found %q", found)
	}
}
