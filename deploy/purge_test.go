package deploy

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// ownFiles are what the roles make under /var/lib/fleetwave by name, and ownTrees are in folders whose files can have any names.
var (
	ownFiles = paths(`agent/identity/key.pem agent/identity/ca.pem agent/identity/roster.pem agent/data/format-1 agent/data/agent.lock
		agent/data/builds/HASH/record agent/data/builds/HASH/link.parity agent/data/builds/trash-ID/pieces
		agent/data/builds/HASH.mirror/record.mirror agent/data/builds/HASH.mirror/link.mirror agent/data/builds/HASH.mirror/tree.mirror
		agent/data/builds/trash-ID/tree.mirror
		agent/data/services/web/memory.a agent/data/services/web/.memory.b.tmp1 agent/data/services/web/supervisor.log
		agent/data/services/web/killed agent/data/services/web/last-build
		agent/data/services/web/program.log.1 agent/data/services/web/secrets/ID agent/data/services/new/secrets/.ID.tmp1
		agent/data/agents/record.json agent/data/agents/HASH/fleetwave agent/data/agents/rehearsal/build/fleetwave
		agent/data/agents/rehearsal/service/program.log agent/data/ports/map agent/data/ports/.agent.ports
		builder/data/builder.lock builder/data/build-tmp/12.passwd builder/data/services/web/checkout-0.reusable
		controller/identity/authority.pem controller/identity/.key.pem.tmp1 controller/data/raft/log.db controller/data/overruling-ID
		controller/data/raft/snapshots/2-139-1798840729473/state.bin controller/data/raft/damaged/log.db
		controller/data/raft.old/log.db controller/data/raft.new/snapshots/2-139-1798840729473/meta.json
		controller/data/raft/damaged/snapshots/2-139-1798840729473.tmp/meta.json
		store/data/builds/HASH/link store/data/builds/trash-12 store/data/logs/1a9e66e941ccebd38ca76da7bfe10690 store/data/witness/mark
		store/data/fleetwave-store store/data/fleetwave-catalogue.json relay/identity/cert.pem`)
	ownTrees = paths(`agent/data/builds/HASH/tree/run agent/data/builds/trash-ID/tree/lib/run store/data/builds/HASH/tree/run
		builder/data/services/web/mirror.git/HEAD builder/data/services/web/checkout-0/main.go builder/data/services/web/checkout-1.image/a
		builder/data/services/web/home/.cache/a builder/data/services/web/outputs/1/a builder/data/services/web/bases/builds/HASH/record
		builder/data/build-tmp/12/file`)
)

func paths(list string) []string {
	return strings.Fields(strings.NewReplacer("HASH", strings.Repeat("0a", 32), "ID", strings.Repeat("A2", 13)).Replace(list))
}

// makeFiles gives each memory.a the mark with which an agent begins it, and leaves the other files empty.
func makeFiles(t *testing.T, folder string, files ...string) {
	t.Helper()
	for _, file := range files {
		path, text := filepath.Join(folder, file), ""
		if filepath.Base(file) == "memory.a" {
			text = "fleetwave memory 1\n\x00\xff"
		}
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
}

func expectFiles(t *testing.T, folder string, present bool, files ...string) {
	t.Helper()
	for _, file := range files {
		if _, err := os.Lstat(filepath.Join(folder, file)); (err == nil) != present {
			t.Errorf("%q: present is %v, want %v", file, err == nil, present)
		}
	}
}

func TestAPurgeDeletesOnlyWhatFleetwaveMakes(t *testing.T) {
	own := slices.Concat(ownFiles, ownTrees)
	programs := strings.Fields(`db/orders agent/db/orders agent/data/db/orders agent/identity/db/key.pem agent/data/logs/orders
		agent/data/memory/orders agent/data/format-1-db/orders agent/data/volumes/web/db/orders agent/data/users/1.home/orders
		builder/db/orders controller/data/db/orders store/data/db/orders dashboard/db/orders`)
	root := t.TempDir()
	state := filepath.Join(root, "var/lib/fleetwave")
	configure(t, root, "")
	own = append(own, paths("agent/data/builds/HASH/tree/a")[0]+" *\n\xff/-b")
	makeFiles(t, state, slices.Concat(own, programs)...)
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
	configure(t, root, "")
	tree := paths("/var/lib/fleetwave/agent/data/builds/HASH/tree/")[0]
	// The ids of the services' own users are those of supervisor/user.go.
	const first, last = 30_520 << 16, (30_520+2_200)<<16 - 1
	owners := map[string]int{"/etc/fleetwave/db": first, tree + "web/db": last, tree + "below": first - 1, tree + "above": last + 1}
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

// Version 0.1.0 left no record, and a folder of root looks like any of Fleetwave's. So here a program has its data in every one of
// Fleetwave's folders, and in a new folder in each.
func TestAPurgeDeletesNoDataThatAHostOfTheFirstVersionHasLeft(t *testing.T) {
	// The first is an upgrade from 0.1.0. The second machine was new with this version, and went back to 0.1.0 for a while.
	for _, wentBack := range []bool{false, true} {
		root := t.TempDir()
		state := root + "/var/lib/fleetwave"
		if wentBack {
			configure(t, root, "")
		}
		own := slices.Concat(ownFiles, paths("../../../etc/fleetwave/store.env ../../../etc/fleetwave/store.env~ ../../../etc/fleetwave/dashboard.key"))
		var programs []string
		for _, file := range slices.Concat(own, ownTrees) {
			for dir := filepath.Dir(file); !strings.HasSuffix(dir, "."); dir = filepath.Dir(dir) {
				for _, name := range []string{"orders", "server.pem", ".orders.tmp1", "format-1.db", "map\norders", "db/orders", "db/key.pem",
					"db/supervisor.log", "db/secrets/orders", "db/tree/orders", "db/log.db"} {
					programs = append(programs, filepath.Join(dir, name))
				}
			}
		}
		makeFiles(t, state, slices.Concat(own, ownTrees, programs)...)
		const empty = "agent/data/services/db/empty"
		devtest.Run(t, "mkdir", filepath.Join(state, empty))

		for _, former := range []string{"0.1.0", ""} { // The package is installed and purged a second time.
			configure(t, root, former)
			purge(t, root)
			expectFiles(t, state, true, append(programs, empty)...)
			expectFiles(t, state, false, own...)
		}
	}
}

func TestAPurgeStaysCarefulAfterItHasEmptiedTheAgentsFolder(t *testing.T) {
	root := t.TempDir()
	state, orders := root+"/var/lib/fleetwave", paths("store/data/builds/HASH/tree/db/orders")[0]
	makeFiles(t, state, "agent/identity/key.pem", orders)
	for _, former := range []string{"0.1.0", ""} {
		configure(t, root, former)
		purge(t, root)
		expectFiles(t, state, true, orders)
	}
}

// An agent that was started by hand has its folders elsewhere, so nothing shows that the machine has been a host.
func TestAPurgeIsCarefulWithAnyRoleThatTheFirstVersionHasHad(t *testing.T) {
	for _, orders := range paths("store/data/builds/HASH/tree/db/orders builder/data/services/web/home/db/orders") {
		for _, wentBack := range []bool{false, true} {
			root := t.TempDir()
			state := root + "/var/lib/fleetwave"
			if wentBack {
				configure(t, root, "")
			}
			makeFiles(t, state, orders)
			for _, former := range []string{"0.1.0", ""} {
				configure(t, root, former)
				purge(t, root)
				expectFiles(t, state, true, orders)
			}
		}
	}
}

// A process of the store's user may outlive the store. Here it turns a folder into a link just as the script starts a command.
func TestAPurgeFollowsNoLinkThatIsMadeWhileItRuns(t *testing.T) {
	for name, c := range map[string]struct{ command, folder string }{
		"after the files have been found":      {"rm", paths("data/builds/HASH/tree/a")[0]},
		"after the links have been looked for": {"find", "data"},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			store, others := root+"/var/lib/fleetwave/store/", paths("orders builds/HASH/tree/a/orders")
			configure(t, root, "")
			makeFiles(t, store, "identity/.keep", "data/"+others[1])
			makeFiles(t, root+"/other", others...)
			real, err := exec.LookPath(c.command)
			if err != nil {
				t.Fatal(err)
			}
			swap := fmt.Sprintf(`#!/bin/sh
case "$PWD $*" in */store/identity*-type* | *orders*) [ -L %[1]s ] || { mv %[1]s %[2]s/moved && ln -s %[2]s/other %[1]s; } ;; esac
exec %[3]s "$@"`, store+c.folder, root, real)
			devtest.Run(t, "sh", "-c", `mkdir "$1" && echo "$3" >"$1/$2" && chmod +x "$1/$2"`, "-", root+"/bin", c.command, swap)

			purge(t, root)

			expectFiles(t, root, true, "moved")
			expectFiles(t, root+"/other", true, others...)
		})
	}
}

func TestAPurgeRemovesNoFolderAndNoClaimThroughALink(t *testing.T) {
	root := t.TempDir()
	store, folder := root+"/var/lib/fleetwave/store/", paths("data/builds/HASH/tree/a")[0]
	configure(t, root, "")
	makeFiles(t, store, folder+"/orders/1", folder+"/zzz/1")
	devtest.Run(t, "sh", "-c", `mkdir -p "$1/orders" && ln -s orders "$1/7"`, "-", root+"/other")
	real, err := exec.LookPath("rmdir")
	if err != nil {
		t.Fatal(err)
	}
	swap := fmt.Sprintf(`#!/bin/sh
case "$*" in *zzz*) mv %[1]s %[2]s/moved && ln -s %[2]s/other %[1]s && ln -s %[2]s/other %[4]sdata/users ;; esac
exec %[3]s "$@"`, store+folder, root, real, store)
	devtest.Run(t, "sh", "-c", `mkdir "$1" && echo "$2" >"$1/rmdir" && chmod +x "$1/rmdir"`, "-", root+"/bin", swap)

	purge(t, root)

	expectFiles(t, root, true, "moved", "other/orders", "other/7")
}

// The roles' real files show that the script knows every name, and that it leaves no folder either.
func TestAPurgeLeavesNothingOfTheRolesOfTheFirstVersion(t *testing.T) {
	root := t.TempDir()
	state := root + "/var/lib/fleetwave"
	configure(t, root, "")
	packed, err := zstd.NewReader(strings.NewReader(read(t, "../cmd/fleetwave/testdata/released/0.1.0.tar.zst")))
	if err != nil {
		t.Fatal(err)
	}
	defer packed.Close()
	unpack := exec.Command("tar", "-x", "--no-same-owner", "-C", root, "fleet")
	unpack.Stdin = packed
	if output, err := unpack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	devtest.Run(t, "chmod", "-R", "u+w", root)
	for role, node := range map[string]string{
		"agent": "us-east-1", "builder": "builder-us-east", "controller": "controller-us-east", "store": "store-us-east",
	} {
		devtest.Run(t, "mkdir", filepath.Join(state, role))
		devtest.Run(t, "mv", root+"/fleet/data/"+node, filepath.Join(state, role, "data"))
		devtest.Run(t, "mv", root+"/fleet/identities/"+node, filepath.Join(state, role, "identity"))
	}

	purge(t, root)

	if left, err := exec.Command("find", state).Output(); err == nil {
		t.Errorf("these are left:\n%s", left)
	}
}

// purge runs the package's script on a machine whose files are under root.
func purge(t *testing.T, root string) {
	t.Helper()
	runPackageScript(t, root, "postrm", "purge")
}

// configure installs the package there. The former version is empty unless that is an upgrade.
func configure(t *testing.T, root, former string) {
	t.Helper()
	runPackageScript(t, root, "postinst", "configure", former)
}

func runPackageScript(t *testing.T, root, name string, args ...string) {
	t.Helper()
	script := regexp.MustCompile(`/(var|etc|run)/`).ReplaceAllString(read(t, "debian/"+name), root+"$0")
	// Commands are looked for in the machine's own bin first.
	script = strings.NewReplacer("systemd-sysusers", ":", "PATH=", "PATH="+root+"/bin:").Replace("PATH=$PATH\n" + script)
	devtest.Run(t, "sh", append([]string{"-c", script, name}, args...)...)
}
