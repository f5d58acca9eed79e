package volume

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// onMachine makes these files in a temporary folder.
func onMachine(t *testing.T, files ...string) (root string) {
	root, _ = filepath.EvalSymlinks(t.TempDir())
	for _, file := range files {
		_ = os.MkdirAll(filepath.Dir(filepath.Join(root, file)), 0o755)
		if err := os.WriteFile(filepath.Join(root, file), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func prepareAbsolute(t *testing.T, dir string) error {
	_, err := newKeeper(t).Find("db", &api.Run{Data: dir, User: "root"}, api.Run_HOME_READ_ONLY, true)
	return err
}

func TestADataFolderIsRefusedWhereARoleWouldDeleteIt(t *testing.T) {
	root := onMachine(t, "a/agent.lock", "b/builder.lock", "s/fleetwave-store", "c/raft/log.db")
	_ = os.Symlink(root+"/b", root+"/link")
	_ = os.Symlink(t.TempDir(), root+"/a/memory")
	for dir, refused := range map[string]bool{
		"a/agents/db": true, "a/builds": true, "a/memory/db": true, "b/services/web/db": true, "link/build-tmp/db": true, "s/logs": true,
		"a/builds/db": false, "s/builds/db/deep": false, "s/logs/db": false, "s/builds/" + strings.Repeat("0", 64) + "/db": true,
		"a/builds/trash-" + strings.Repeat("A", 26): true, "a/builds/" + strings.Repeat("0", 64) + ".mirror": true,
		"c/raft/snapshots/db": true, "a/services/db": false, "a/builds-db": false, "b/db": false, "srv/builds/db": false,
	} {
		if err := prepareAbsolute(t, filepath.Join(root, dir)); (err != nil) != refused {
			t.Errorf("%s: %v", dir, err)
		}
	}
}
