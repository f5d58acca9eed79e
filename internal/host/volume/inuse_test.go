package volume

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAToolsMarkDoesNotPutAHomeInUse(t *testing.T) {
	for _, c := range []struct {
		path, text string
		kept       bool
	}{
		{".config/telemetry", "", false}, {".lock", "", false}, {"nginx.pid", "17", false}, {".wget-hsts", "shop.test", false},
		{".config/orders", "17", true}, {"order-17", "", true},
	} {
		home := t.TempDir()
		do(t, os.Mkdir(home+"/.config", 0o700), os.WriteFile(home+"/"+c.path, []byte(c.text), 0o600))
		if HasKeptFiles(home) != c.kept {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestASetUpUnderAClockThatWasAheadHidesNoLaterSave(t *testing.T) {
	home := OwnHome(t.TempDir())
	do(t, os.WriteFile(home.path+"/.toolrc", []byte("colour"), 0o600))
	if home.NoteSetUp(time.Now().Add(time.Hour)); home.ShowsAStore(time.Now()) {
		t.Error("a tool's file counts")
	}
	if do(t, os.WriteFile(home.path+"/.dump", []byte("17"), 0o600)); !home.ShowsAStore(time.Now()) {
		t.Error("a dump does not count")
	}
}

func TestAWholeRunShowsTheSetUpOnlyOfAHomeFromAnEarlierVersion(t *testing.T) {
	before, after := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for name, c := range map[string]struct {
		began, ready time.Time
		noted, store bool
	}{
		"written by the start": {began: before, ready: after},
		"written earlier":      {began: after, ready: after, store: true},
		"written later":        {began: before, ready: before, store: true},
		"known to be a dump":   {began: before, ready: after, noted: true, store: true},
	} {
		home := OwnHome(t.TempDir())
		if c.noted {
			home.NoteSetUp(time.Now())
		}
		do(t, os.WriteFile(home.path+"/.file", []byte("17"), 0o600))
		if home.NoteWholeRun(c.began, c.ready); home.ShowsAStore(time.Now()) != c.store {
			t.Errorf("%s: that it shows a store is not %v", name, c.store)
		}
	}
}

func TestALinkToFilesThatWereMovedPutsAHomeInUse(t *testing.T) {
	needRoot(t)
	const user = 5001
	home, moved := t.TempDir(), t.TempDir()
	do(t, os.Chown(home, user, user), os.Chown(moved, user, user))
	for _, c := range []struct {
		target string
		maker  int
		kept   bool
	}{{moved, 0, true}, {moved, user, true}, {"/unmounted/db", 0, true}, {"host-4711", user, false}, {"/usr", user, false}} {
		do(t, os.RemoveAll(home+"/db"), os.Symlink(c.target, home+"/db"), os.Lchown(home+"/db", c.maker, -1))
		if HasKeptFiles(home) != c.kept {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestTheHomeOfAMachinesUserCountsOnlyIfItIsThatUsersOwn(t *testing.T) {
	needRoot(t)
	home := Home{path: writeOrders(t, t.TempDir()), note: t.TempDir() + "/user.set-up", owner: 5001}
	if home.HasKeptFiles() || UsersHome(t.TempDir(), "root") != (Home{}) {
		t.Error("root's folder counts")
	}
	if do(t, os.Chown(home.path, 5001, -1)); !home.HasKeptFiles() {
		t.Error("the user's does not")
	}
}

func TestAUsersLoginAndOlderHiddenFilesShowNoStore(t *testing.T) {
	needRoot(t)
	home := Home{path: t.TempDir(), note: t.TempDir() + "/user.set-up", owner: 5001}
	write := func(name string) { do(t, os.WriteFile(home.path+"/"+name, []byte("17"), 0o600)) }
	do(t, os.Chown(home.path, 5001, -1), os.Mkdir(home.path+"/.ssh", 0o700))
	write(".gitconfig")
	time.Sleep(50 * time.Millisecond) // Files get their times from a coarse clock.
	if !home.HasKeptFiles() {
		t.Error("two programs may share an older file, which may be a dump")
	}
	if write(".ssh/authorized_keys"); home.ShowsAStore(time.Now()) {
		t.Error("they count")
	}
	if write(".dump"); !home.ShowsAStore(time.Now()) {
		t.Error("a later dump does not")
	}
}

func TestAStopFirstProgramsOlderHiddenFilesMustFollowIt(t *testing.T) {
	needRoot(t)
	home := Home{path: t.TempDir(), note: t.TempDir() + "/user.set-up", owner: 5001}
	write := func(name string) { do(t, os.WriteFile(home.path+"/"+name, []byte("17"), 0o600)) }
	mark, later := strings.TrimSuffix(home.note, ".set-up")+".first.set-up", time.Now().Add(time.Hour)
	do(t, os.Chown(home.path, 5001, -1), os.WriteFile(mark, nil, 0o600), os.Chtimes(mark, later, later))
	store := &api.Run{Replace: api.Run_REPLACE_STOP_FIRST}
	write(".bashrc")
	if write(".app.log"); home.mustFollow(store) {
		t.Error("a login's file or a log counts")
	}
	write(".ledger")
	if home.NoteSetUp(later); !home.mustFollow(store) {
		t.Error("the store would start without its ledger")
	}
	do(t, os.Rename(home.path+"/.ledger", home.path+"/.gitconfig"))
	if home.mustFollow(&api.Run{}) {
		t.Error("an older file holds up a service that may keep nothing")
	}
}

func TestANoteLeavesTheModeOfAHomesParent(t *testing.T) {
	parent := t.TempDir()
	do(t, os.Chmod(parent, 0o770))
	OwnHome(parent + "/home").NoteSetUp(time.Now())
	if info, _ := os.Stat(parent); info.Mode().Perm() != 0o770 {
		t.Errorf("it has become %v", info.Mode())
	}
}
