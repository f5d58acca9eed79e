package volume

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// onMachine moves the package's folders under a temporary one, and makes these files there.
func onMachine(t *testing.T, files ...string) (root string) {
	root, _ = filepath.EvalSymlinks(t.TempDir())
	machineRoot = root
	t.Cleanup(func() { machineRoot = "/" })
	for _, file := range files {
		_ = os.MkdirAll(filepath.Dir(filepath.Join(root, file)), 0o755)
		if err := os.WriteFile(filepath.Join(root, file), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func prepareAbsolute(t *testing.T, dir string) error {
	_, err := newKeeper(t).Find("db", &api.Run{Data: dir, User: "root"}, true)
	return err
}

func TestAPurgeSparesAnAbsoluteDataFolderAmongFleetwavesOwn(t *testing.T) {
	const state = "var/lib/fleetwave/"
	own := []string{"etc/fleetwave/agent.env", state + "agent/data/services/web/supervisor.log", state + "agent/data/ports/map",
		state + "agent/identity/key.pem", state + "controller/data/raft/log.db", state + "store/identity/key.pem"}
	root := onMachine(t, own...)
	_ = os.WriteFile(filepath.Join(root, state, "agent/data/services/web/memory.a"), []byte("fleetwave memory 1\n"), 0o600)
	var kept []string
	for _, dir := range []string{"etc/fleetwave/db", state + "agent/data/services/db", state + "agent/data/services/web/deep/er",
		state + "agent/data/ports/a *[b]\n-c", state + "controller/data/raft/db", state + "store/data", state + "relay/identity"} {
		dir = filepath.Join(root, dir)
		for range 2 {
			if err := prepareAbsolute(t, dir); err != nil {
				t.Fatal(err)
			}
		}
		_ = os.MkdirAll(dir+"/logs/empty", 0o700)
		_ = os.WriteFile(dir+"/logs/orders", nil, 0o600)
		_ = os.WriteFile(dir+"/key.pem", nil, 0o600)
		kept = append(kept, dir+"/logs/empty", dir+"/logs/orders", dir+"/key.pem")
	}

	script, err := os.ReadFile("../../../deploy/debian/postrm")
	if err != nil {
		t.Fatal(err)
	}
	script = regexp.MustCompile(`/(var|etc|run)/`).ReplaceAll(script, []byte(root+"$0"))
	for range 2 { // The package may be installed and purged again.
		if output, err := exec.Command("sh", "-c", string(script), "postrm", "purge").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}

	for _, path := range kept {
		if _, err := os.Lstat(path); err != nil {
			t.Errorf("a program's %q is gone", strings.TrimPrefix(path, root))
		}
	}
	for _, file := range own {
		if _, err := os.Lstat(filepath.Join(root, file)); err == nil {
			t.Errorf("Fleetwave's %s is left", file)
		}
	}
}

func TestADataFolderIsRefusedWhereARoleWouldDeleteIt(t *testing.T) {
	root := onMachine(t, "a/agent.lock", "b/builder.lock", "s/fleetwave-store", "c/raft/log.db")
	_ = os.Symlink(root+"/b", root+"/link")
	_ = os.Symlink(t.TempDir(), root+"/a/memory")
	for dir, refused := range map[string]bool{
		"a/agents/db": true, "a/builds": true, "a/memory/db": true, "b/services/web/db": true, "link/build-tmp/db": true, "s/logs": true,
		"a/builds/db": false, "s/builds/db/deep": false, "s/logs/db": false, "s/builds/" + strings.Repeat("0", 64) + "/db": true,
		"a/builds/trash-" + strings.Repeat("A", 26): true, keptLinks: true, "a/builds/" + strings.Repeat("0", 64) + ".mirror": true,
		"c/raft/snapshots/db": true, "a/services/db": false, "a/builds-db": false, "b/db": false, "srv/builds/db": false,
	} {
		if err := prepareAbsolute(t, filepath.Join(root, dir)); (err != nil) != refused {
			t.Errorf("%s: %v", dir, err)
		}
	}
	if _, err := os.Lstat(filepath.Join(root, keptLinks)); err == nil {
		t.Error("a folder that no purge touches was recorded")
	}
}

// A file in the place of the links' folder stands for a disk that is full or read-only.
func TestAFolderThatIsInUseNeedsNoRecordForItsProgramToStart(t *testing.T) {
	const data = "var/lib/fleetwave/agent/data/"
	root := onMachine(t, keptLinks, data+"db/orders")
	if err := prepareAbsolute(t, filepath.Join(root, data, "db")); err != nil {
		t.Error(err)
	}
	if err := prepareAbsolute(t, filepath.Join(root, data, "services/new")); err == nil {
		t.Error("a folder was made where a purge would delete it")
	}
}
