package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// rootsFileAfter returns a user's folder with so many files, and the one after those, which is root's.
func rootsFileAfter(t *testing.T, files, user int) (dir, restored string) {
	if os.Geteuid() != 0 {
		t.Skip("changing owners needs root")
	}
	dir = t.TempDir()
	err := os.Chown(dir, user, user)
	for i := range files + 1 {
		path := filepath.Join(dir, fmt.Sprint(i))
		err = errors.Join(err, os.WriteFile(path, nil, 0o600), os.Chown(path, user, user))
	}
	folder, unopened := os.Open(dir)
	if err = errors.Join(err, unopened); err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(0)
	restored = filepath.Join(dir, names[files])
	if err := os.Chown(restored, 0, 0); err != nil {
		t.Fatal(err)
	}
	return dir, restored
}

func TestAFirstStartHandsOverWhatRootHasRestoredUnlessTheFolderWasTheMachines(t *testing.T) {
	const user = 60123
	for _, isOwn := range []bool{true, false} {
		dir, restored := rootsFileAfter(t, restoreSample, user)
		p := newProgram(&api.StartProgram{Release: &api.Release{Run: &api.Run{Data: dir}}, DataDir: dir, DataUserFile: dir + ".user", DataIsOwn: isOwn}, 0)
		p.template = spec{User: &syscall.Credential{Uid: user, Gid: user}, filledIn: map[string]string{}}
		p.startsAlone, p.startsFirst = true, true
		if err := p.prepareData(); err != nil {
			t.Fatal(err)
		}
		if info, _ := os.Stat(restored); (ownerOf(info) == user) != isOwn {
			t.Errorf("that it is handed over is not %v", isOwn)
		}
	}
}
