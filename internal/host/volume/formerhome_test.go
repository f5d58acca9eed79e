package volume

import (
	"os"
	"testing"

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
	home := writeOrders(t, t.TempDir())
	if homeOwnedBy(home, os.Geteuid()+1).HasFiles() {
		t.Error("another's folder counts")
	}
	if !homeOwnedBy(home, os.Geteuid()).HasFiles() {
		t.Error("the user's does not")
	}
}

func TestALoginsFilesAndTheAgentsOwnAreNoServicesFiles(t *testing.T) {
	home := homeOwnedBy(t.TempDir(), os.Geteuid())
	write := func(name string) { do(t, os.WriteFile(home.Path+"/"+name, []byte("17"), 0o600)) }
	home.agents = []string{writeOrders(t, home.Path+"/agent")}
	do(t, os.Mkdir(home.Path+"/.ssh", 0o700))
	if write(".ssh/authorized_keys"); home.HasFiles() {
		t.Error("they count")
	}
	if write(".ledger"); !home.HasFiles() {
		t.Error("a hidden file does not")
	}
}

func TestAFormerHomeBecomesDataOnlyIfItHasFiles(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	former, err := k.Find("db", &api.Run{}, api.Run_HOME_UNSPECIFIED, true)
	do(t, err)
	if writeOrders(t, former.Home+"/.cache"); k.KeepsHome("db", nil) {
		t.Fatal("its cache makes it data")
	}
	writeOrders(t, former.Home)
	if !k.KeepsHome("db", nil) || openHome(t, k) != former.Home {
		t.Fatal("it is not kept where it is")
	}
	if do(t, os.Remove(former.Home+"/orders")); !k.KeepsHome("db", nil) {
		t.Error("it has stopped being data with its last file")
	}
}

func TestTheHomeOfAMachinesUserIsKeptWhereItIsAndGivenToNoOther(t *testing.T) {
	needRoot(t)
	k, home := newKeeper(t), writeOrders(t, t.TempDir())
	do(t, recordFolder(home, k.accountHomeFile("db")))
	if found, err := k.Find("db", &api.Run{User: "root"}, api.Run_HOME_DATA, true); found.Home != home || found.HomeUserFile != "" {
		t.Errorf("its user gets %v and %v", found, err)
	}
	file := expectHomeMissed(t, k)
	do(t, os.Remove(file))
	openHome(t, k)
}

func TestAnAgentWithoutRootTakesItsOwnHomeOverOnlyForAServiceThatHadIt(t *testing.T) {
	k, home := newKeeper(t), writeOrders(t, t.TempDir())
	t.Setenv("HOME", home)
	if k.KeepsHome("new", &api.FormerHome{}) {
		t.Error("a new service gets it")
	}
	if rootless := os.Geteuid() != 0; k.KeepsHome("db", &api.FormerHome{Unseen: true}) != rootless || (openHome(t, k) == home) != rootless {
		t.Errorf("that it is kept is not %v", rootless)
	}
}

func TestAUsersFilesCountInAHomeThatIsRoots(t *testing.T) {
	needRoot(t)
	const user = 1234
	home := writeOrders(t, t.TempDir())
	if homeUsedBy(home, user).HasFiles() {
		t.Error("root's file counts")
	}
	if do(t, os.Chown(writeOrders(t, home+"/db")+"/orders", user, user)); !homeUsedBy(home, user).HasFiles() {
		t.Error("the user's does not")
	}
}

func TestTheHomeOfAMachinesUserOutlivesANewIdentityFolder(t *testing.T) {
	needRoot(t)
	k, home := newKeeper(t), writeOrders(t, t.TempDir())
	find := func() string {
		k.KeepsHome("db", nil)
		found, err := k.Find("db", &api.Run{User: "root"}, api.Run_HOME_DATA, true)
		do(t, err)
		return found.Home
	}
	do(t, recordFolder(home, k.accountHomeFile("db")))
	find()
	if empty(t, k.IdentityDir); find() != home {
		t.Fatalf("the program gets %s", find())
	}
	// An operator moves the files to the service's own home.
	own := writeOrders(t, k.usualHome(k.keepIDs("db")))
	if do(t, os.Remove(k.accountHomeFile("db"))); find() != own {
		t.Errorf("after the move the program gets %s", find())
	}
}
