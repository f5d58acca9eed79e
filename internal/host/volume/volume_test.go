package volume

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
)

func newKeeper(t *testing.T) *Keeper { return &Keeper{IdentityDir: t.TempDir(), DataDir: t.TempDir()} }

func do(t *testing.T, results ...error) {
	t.Helper()
	for _, err := range results {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
}

// open returns the folder that a program of the service db gets.
func open(t *testing.T, k *Keeper, data string) string {
	t.Helper()
	found, err := k.Find("db", &api.Run{Data: data, User: "root"}, api.Run_HOME_READ_ONLY, true)
	do(t, err)
	return found.Data
}

func writeOrders(t *testing.T, dir string) string {
	t.Helper()
	do(t, os.MkdirAll(dir, 0o700), os.WriteFile(dir+"/orders", nil, 0o600))
	return dir
}

func expectOrders(t *testing.T, k *Keeper, data string) {
	t.Helper()
	if dir := open(t, k, data); !isFile(dir + "/orders") {
		t.Fatalf("the program gets %s, which lacks its files", dir)
	}
}

// expectRefusal returns the file that the refusal says to remove, if there is one.
func expectRefusal(t *testing.T, k *Keeper, service, data, why string) string {
	t.Helper()
	found, err := k.Find(service, &api.Run{Data: data, User: "root"}, api.Run_HOME_READ_ONLY, true)
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("got %v and %v, want a refusal with %q", found, err, why)
	}
	return strings.TrimPrefix(regexp.MustCompile("`rm [^`]+").FindString(err.Error()), "`rm ")
}

func empty(t *testing.T, dir string) { do(t, os.RemoveAll(dir), os.Mkdir(dir, 0o755)) }

func TestAVolumeOutlivesTheAgentsDataFolder(t *testing.T) {
	for _, volumesDir := range []string{"", t.TempDir()} {
		k := newKeeper(t)
		k.VolumesDir = volumesDir
		if dir := open(t, k, "db"); !strings.HasPrefix(dir, volumesDir) {
			t.Errorf("the volume is %s", dir)
		}
		writeOrders(t, k.DataDir+"/volumes/db/db")
		empty(t, k.DataDir)
		expectOrders(t, k, "db")
		k.DataDir = t.TempDir()
		expectOrders(t, k, "db")
		k.VolumesDir = t.TempDir()
		empty(t, k.DataDir)
		expectOrders(t, k, "db")
	}
}

func TestNoEmptyVolumeStandsInForOneWhoseDiskIsMissing(t *testing.T) {
	for _, data := range []string{"db", t.TempDir() + "/disk/db"} {
		k := newKeeper(t)
		dir := writeOrders(t, open(t, k, data))
		disk := filepath.Dir(dir)
		do(t, os.Rename(disk, disk+".away"))
		expectRefusal(t, k, "db", data, "is missing")
		empty(t, k.DataDir)
		expectRefusal(t, k, "db", data, "is missing")
		do(t, os.MkdirAll(dir, 0o700))
		expectRefusal(t, k, "db", data, "an empty folder")
		do(t, os.RemoveAll(disk), os.Rename(disk+".away", disk))
		expectOrders(t, k, data)

		do(t, os.RemoveAll(disk))
		writeOrders(t, dir) // from a backup
		expectOrders(t, k, data)

		do(t, os.RemoveAll(disk))
		do(t, os.Remove(expectRefusal(t, k, "db", data, "is missing")))
		open(t, k, data)
	}
}

func TestALinkThatLeadsNowhereStandsForARecord(t *testing.T) {
	k := newKeeper(t)
	setLink(k.DataDir+"/volumes/db", t.TempDir()+"/gone")
	do(t, os.Remove(expectRefusal(t, k, "db", "db", "is missing")))
	open(t, k, "db")
}

func TestOldFilesBeneathAMountPointDoNotStandInForTheDisk(t *testing.T) {
	needRoot(t)
	k, dir := newKeeper(t), writeOrders(t, t.TempDir())
	runtime.LockOSThread() // The thread ends with the test, and takes the mounts with it.
	do(t, unix.Unshare(unix.CLONE_NEWNS))
	do(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""), unix.Mount("tmpfs", dir, "tmpfs", 0, ""))
	open(t, k, dir)
	do(t, unix.Unmount(dir, 0))
	do(t, os.Remove(expectRefusal(t, k, "db", dir, "not mounted")))

	open(t, k, dir)
	alias := t.TempDir()
	do(t, unix.Mount(dir, alias, "", unix.MS_BIND, ""))
	defer unix.Unmount(alias, 0)
	expectRefusal(t, k, "copy", alias, "belongs to the service db")

	do(t, unix.Mount("tmpfs", dir, "tmpfs", 0, ""))
	defer unix.Unmount(dir, 0)
	expectRefusal(t, k, "db", writeOrders(t, dir), "hidden by another disk")
}

func TestARenamedFolderOfVolumesIsFoundButACopyIsNotTaken(t *testing.T) {
	k := newKeeper(t)
	writeOrders(t, open(t, k, "db"))
	renamed := t.TempDir() + "/renamed"
	do(t, os.Rename(k.DataDir+volumesSuffix, renamed))
	k.VolumesDir = t.TempDir()
	writeOrders(t, k.VolumesDir+"/db/db")
	expectRefusal(t, k, "db", "db", "is missing")
	k.VolumesDir = renamed
	expectOrders(t, k, "db")
}

func TestAVolumeInsideTheDataFolderIsStillFound(t *testing.T) {
	k := newKeeper(t)
	old := writeOrders(t, k.DataDir+"/volumes/db/db")
	if found, err := k.Find("db", &api.Run{Data: "db"}, api.Run_HOME_READ_ONLY, false); found.Data != old {
		t.Fatalf("beside a running program it is %v, %v", found, err)
	}
	expectOrders(t, k, "db")
	empty(t, k.DataDir)
	expectOrders(t, k, "db")
}

func TestAVolumeThatWentWithTheDataFolderIsMissed(t *testing.T) {
	k := newKeeper(t)
	writeOrders(t, k.DataDir+"/volumes/db/db")
	do(t, k.AdoptAll())
	empty(t, k.DataDir)
	expectRefusal(t, k, "db", "db", "is missing")
}

func TestTwoFoldersWithFilesAreRefused(t *testing.T) {
	k := newKeeper(t)
	stray := writeOrders(t, k.DataDir+"/volumes/db/db")
	writeOrders(t, k.DataDir+"-volumes/db/db")
	expectRefusal(t, k, "db", "db", "both ")
	do(t, os.RemoveAll(stray))
	expectOrders(t, k, "db")
}

func TestTwoServicesCannotHaveOneFolder(t *testing.T) {
	k := newKeeper(t)
	dir := open(t, k, t.TempDir()+"/srv/db")
	for _, wanted := range []string{dir, dir + "/inner", filepath.Dir(dir)} {
		expectRefusal(t, k, "copy", wanted, "belongs to the service db")
	}
}

func TestOnlyAServicesOwnFolderIsHandedToAnotherUser(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	own := writeOrders(t, open(t, k, t.TempDir()))
	_, err := k.Find("db", &api.Run{Data: own, User: "daemon"}, api.Run_HOME_READ_ONLY, false)
	do(t, err)
	for _, dir := range []string{writeOrders(t, t.TempDir()), open(t, k, writeOrders(t, t.TempDir()))} {
		if _, err := k.Find("db", &api.Run{Data: dir, User: "daemon"}, api.Run_HOME_READ_ONLY, false); err == nil {
			t.Error("somebody else's folder was accepted")
		}
	}
}

func TestNoVolumeIsPutBesideADataFolderThatIsADiskOfItsOwn(t *testing.T) {
	if dir, err := (&Keeper{DataDir: "/proc"}).place(); err == nil || !strings.Contains(err.Error(), "--volumes") {
		t.Errorf("got %q, %v", dir, err)
	}
}

func TestUsersAndHomesOutliveTheAgentsDataFolder(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	home := func(service string) string {
		found, err := k.Find(service, &api.Run{}, api.Run_HOME_DATA, true)
		do(t, err)
		return found.Home
	}
	writeOrders(t, home("db"))
	empty(t, k.DataDir)
	do(t, os.RemoveAll(k.DataDir+volumesSuffix))
	// These two names hash to one block of ids.
	if other, own := home("web-2023"), home("db"); other == own || !isFile(own+"/orders") {
		t.Errorf("the homes are %s and %s", other, own)
	}
	do(t, os.RemoveAll(k.IdentityDir+homesSuffix), os.WriteFile(k.IdentityDir+homesSuffix, nil, 0o600))
	_, err := k.Find("web-2023", &api.Run{}, api.Run_HOME_READ_ONLY, true) // A service that keeps no home needs no place for one.
	do(t, err)
	expectHomeMissed(t, k)
}

func TestCachesAndEmptyFoldersDoNotPutAHomeInUse(t *testing.T) {
	home := t.TempDir()
	writeOrders(t, home+"/.cache/pip")
	do(t, os.MkdirAll(home+"/.local/share", 0o700))
	if HasKeptFiles(home) {
		t.Error("it is in use")
	}
	if writeOrders(t, home+"/.local/share"); !HasKeptFiles(home) {
		t.Error("it is not in use")
	}
}

func TestAHomeLeavesTheDataFolderWhileItsProgramRuns(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	old := writeOrders(t, HomeIn(UsersDir(k.DataDir), id))
	if do(t, err, k.AdoptAll()); !isFile(old + "/orders") {
		t.Error("the running program has lost its home")
	}
	empty(t, k.DataDir)
	if found, _ := k.Find("db", &api.Run{}, api.Run_HOME_DATA, true); !isFile(found.Home + "/orders") {
		t.Error("the next program has lost it")
	}
}

func TestAHomeLeavesADataFolderOnAnotherDisk(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	runtime.LockOSThread() // The thread ends with the test, and takes the mounts with it.
	do(t, unix.Unshare(unix.CLONE_NEWNS))
	do(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""), unix.Mount("tmpfs", k.DataDir, "tmpfs", 0, ""))
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	do(t, err, os.Chown(writeOrders(t, HomeIn(UsersDir(k.DataDir), id))+"/orders", int(id), int(id)))
	found, err := k.Find("db", &api.Run{}, api.Run_HOME_DATA, true)
	do(t, err, unix.Unmount(k.DataDir, 0))
	if info, err := os.Stat(found.Home + "/orders"); err != nil || ownerOf(info) != id {
		t.Errorf("the file is %v: %v", info, err)
	}
}
