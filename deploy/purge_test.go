package deploy

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestAPurgeDeletesOnlyWhatFleetwaveMakes(t *testing.T) {
	own := strings.Fields(`agent/identity/key.pem agent/data/format-1 agent/data/agent.lock agent/data/builds/1/tree/run
		agent/data/services/web/supervisor.log agent/data/agents/record.json agent/data/ports/80
		builder/data/builder.lock builder/data/services/web/mirror.git/HEAD builder/data/build-tmp/web/file
		controller/identity/authority.pem controller/identity/.key.pem.tmp1 controller/data/raft/log.db controller/data/overruling-1
		store/data/builds/1/tree/run store/data/logs/1 store/data/witness/mark store/data/fleetwave-store
		store/data/fleetwave-catalogue.json relay/identity/cert.pem`)
	programs := strings.Fields(`db/orders agent/db/orders agent/data/db/orders agent/identity/db/key.pem agent/data/logs/orders
		agent/data/memory/orders agent/data/format-1-db/orders agent/data/volumes/web/db/orders agent/data/users/1.home/orders
		builder/db/orders controller/data/db/orders store/data/db/orders dashboard/db/orders`)
	root := t.TempDir()
	state := filepath.Join(root, "var/lib/fleetwave")
	write := func(path, text string) {
		devtest.Run(t, "mkdir", "-p", filepath.Dir(path))
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	for _, file := range append(own, programs...) {
		write(filepath.Join(state, file), "")
	}
	// A user's id stays claimed while its home is kept, or another service could be given both after a new installation.
	devtest.Run(t, "ln", "-s", "web", state+"/agent/data/users/1")
	devtest.Run(t, "ln", "-s", "mail", state+"/agent/data/users/2")
	devtest.Run(t, "mkdir", state+"/agent/data/users/2.home")

	purge(t, root)

	for _, file := range append(programs, "agent/data/users/1") {
		if _, err := os.Lstat(filepath.Join(state, file)); err != nil {
			t.Errorf("a program's %s is gone", file)
		}
	}
	for _, file := range append(own, "agent/data/users/2", "agent/data/builds", "relay") {
		if _, err := os.Lstat(filepath.Join(state, file)); err == nil {
			t.Errorf("Fleetwave's %s is left", file)
		}
	}
}

// A store's user owns the store's folder, and so can put links there. The purge runs as root.
func TestAPurgeFollowsNoLinkOutOfARolesFolder(t *testing.T) {
	root := t.TempDir()
	state, others := root+"/var/lib/fleetwave/store", []string{root + "/other/key.pem", root + "/other/logs/orders"}
	devtest.Run(t, "mkdir", "-p", state, root+"/other/logs")
	devtest.Run(t, "touch", others...)
	devtest.Run(t, "ln", "-s", root+"/other", state+"/identity")
	devtest.Run(t, "ln", "-s", root+"/other", state+"/data")

	purge(t, root)

	for _, file := range others {
		if _, err := os.Lstat(file); err != nil {
			t.Errorf("somebody else's %s is gone", file)
		}
	}
	if _, err := os.Lstat(state); err == nil {
		t.Error("the store's folder is left")
	}
}

func TestARecordOfAKeptFolderMakesAPurgeDeleteNothingMore(t *testing.T) {
	root := t.TempDir()
	kept, other := root+"/var/lib/fleetwave/kept", root+"/other/orders"
	devtest.Run(t, "mkdir", "-p", kept, root+"/other", root+"/etc/fleetwave")
	devtest.Run(t, "touch", other, root+"/etc/fleetwave/agent.env")
	for name, target := range map[string]string{"folder": root + "/other", "file": other, "loop": "loop", "-delete": "gone"} {
		devtest.Run(t, "ln", "-s", target, kept+"/"+name)
	}

	purge(t, root)

	if _, err := os.Lstat(other); err != nil {
		t.Error("somebody else's file is gone")
	}
	if _, err := os.Lstat(root + "/etc/fleetwave"); err == nil {
		t.Error("the settings are left")
	}
	if left, _ := os.ReadDir(kept); len(left) != 1 {
		t.Errorf("only the record of the folder must stay, and these have: %v", left)
	}
}

// Version 0.1.0 made no records, and let a service have any folder.
func TestAPurgeDeletesNoFileAmongTheRecords(t *testing.T) {
	root := t.TempDir()
	kept := root + "/var/lib/fleetwave/kept"
	devtest.Run(t, "mkdir", "-p", kept)
	devtest.Run(t, "touch", kept+"/orders")

	purge(t, root)

	if _, err := os.Lstat(kept + "/orders"); err != nil {
		t.Error("a program's file is gone")
	}
}

func TestAPurgeSparesAFolderOfAServicesOwnUserWithoutARecord(t *testing.T) {
	root := t.TempDir()
	const services = "/var/lib/fleetwave/agent/data/services/"
	// The ids of the services' own users are those of supervisor/user.go.
	const first, last = 30_520 << 16, (30_520+2_200)<<16 - 1
	owners := map[string]int{"/etc/fleetwave/db": first, services + "web/db": last, services + "below": first - 1, services + "above": last + 1}
	for dir, owner := range owners {
		devtest.Run(t, "mkdir", "-p", root+dir+"/empty")
		devtest.Run(t, "touch", root+dir+"/orders")
		if err := os.Chown(root+dir, owner, owner); err != nil {
			t.Skip("this needs root, with all ids")
		}
	}

	purge(t, root)

	for dir, owner := range owners {
		for _, name := range []string{"/orders", "/empty"} {
			if _, err := os.Lstat(root + dir + name); (err == nil) != (owner == first || owner == last) {
				t.Errorf("%s, in a folder of user %d: %v", dir+name, owner, err)
			}
		}
	}
}

// purge runs the package's script on a machine whose files are under root.
func purge(t *testing.T, root string) {
	t.Helper()
	script := regexp.MustCompile(`/(var|etc|run)/`).ReplaceAllString(read(t, "debian/postrm"), root+"$0")
	devtest.Run(t, "sh", "-c", script, "postrm", "purge")
}
