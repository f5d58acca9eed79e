package volume

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
)

func openHome(t *testing.T, k *Keeper) string {
	t.Helper()
	found, err := k.Find("db", &api.Run{}, api.Run_HOME_DATA, true)
	do(t, err)
	return found.Home
}

// expectHomeMissed returns the file that the refusal says to remove.
func expectHomeMissed(t *testing.T, k *Keeper) string {
	t.Helper()
	found, err := k.Find("db", &api.Run{}, api.Run_HOME_DATA, true)
	if err == nil {
		t.Fatalf("a program may start in %s, without its files", found.Home)
	}
	return regexp.MustCompile("`rm ([^`]+)").FindStringSubmatch(err.Error())[1]
}

// mountDisks gives each folder a disk of its own. The thread ends with the test, and takes the mounts with it.
func mountDisks(t *testing.T, dirs ...string) {
	needRoot(t)
	runtime.LockOSThread()
	do(t, unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	for _, dir := range dirs {
		do(t, unix.Mount("tmpfs", dir, "tmpfs", 0, ""))
		t.Cleanup(func() { _ = unix.Unmount(dir, 0) })
	}
}

func TestAHomeOutlivesTheDataFolderIfTheIdentityIsAMountPoint(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.IdentityDir)
	writeOrders(t, openHome(t, k))
	if empty(t, k.DataDir); !isFile(openHome(t, k) + "/orders") {
		t.Error("the next program has lost it")
	}
}

func TestAHomeOutlivesAnEmptiedIdentityThatIsAMountPoint(t *testing.T) {
	for _, disks := range []int{1, 2} {
		k := newKeeper(t)
		mountDisks(t, []string{k.IdentityDir, k.DataDir}[:disks]...)
		writeOrders(t, openHome(t, k))
		if mountDisks(t, k.IdentityDir); !isFile(openHome(t, k) + "/orders") {
			t.Error("the next program has lost it")
		}
	}
}

func TestAHomeThatWentWithTheDataFolderIsMissed(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.IdentityDir, k.DataDir)
	home := writeOrders(t, openHome(t, k))
	do(t, os.RemoveAll(UsersDir(k.DataDir)))
	expectHomeMissed(t, k)
	writeOrders(t, home) // from a backup
	openHome(t, k)
	do(t, os.RemoveAll(UsersDir(k.DataDir)))
	do(t, os.Remove(expectHomeMissed(t, k)))
	openHome(t, k)
}

func TestAHomeThatCouldNotLeaveTheDataFolderIsFoundOrMissed(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.DataDir)
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	old := writeOrders(t, HomeIn(UsersDir(k.DataDir), id))
	do(t, err, k.AdoptAll())
	if k.DataDir = t.TempDir(); !isFile(openHome(t, k) + "/orders") {
		t.Error("the next program has lost it")
	}
	do(t, os.RemoveAll(old))
	expectHomeMissed(t, k)
}

func TestAHomeMayLoseItsFilesButNotItsFolder(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	home := writeOrders(t, openHome(t, k))
	do(t, os.Remove(home+"/orders"))
	do(t, os.Remove(openHome(t, k)))
	expectHomeMissed(t, k)
}

func TestAnEmptyHomeMayBeMovedBehindALink(t *testing.T) {
	needRoot(t)
	k, moved := newKeeper(t), t.TempDir()+"/home"
	home := openHome(t, k)
	if do(t, os.Rename(home, moved), os.Symlink(moved, home)); openHome(t, k) != moved {
		t.Error("the program gets another")
	}
}

func TestAHomeWhoseFilesWereDeletedMayLeaveTheDataFolder(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.DataDir)
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	old := writeOrders(t, HomeIn(UsersDir(k.DataDir), id))
	do(t, err, k.AdoptAll(), os.Remove(old+"/orders"))
	openHome(t, k)
}

func TestAnOldCopyOfAHomeDoesNotStandInForItsDisk(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	home := writeOrders(t, k.usualHome(k.keepIDs("db")))
	mountDisks(t, k.IdentityDir+homesSuffix)
	writeOrders(t, home)
	openHome(t, k)
	do(t, unix.Unmount(k.IdentityDir+homesSuffix, 0))
	do(t, os.Remove(expectHomeMissed(t, k)))
	openHome(t, k)
}

func TestAHomeIsWithTheVolumesIfTheIdentityIsAMountPoint(t *testing.T) {
	k := newKeeper(t)
	k.VolumesDir = t.TempDir()
	mountDisks(t, k.IdentityDir, k.DataDir)
	writeOrders(t, openHome(t, k))
	do(t, os.RemoveAll(UsersDir(k.DataDir)), os.RemoveAll(k.IdentityDir+homesSuffix))
	if !isFile(openHome(t, k) + "/orders") {
		t.Error("the next program has lost it")
	}
}

func TestAHostThatIsSetUpAnewGivesEachServiceItsOwnHome(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	id, err := ClaimIDs(t.TempDir(), "db")
	do(t, err, os.MkdirAll(UsersDir(k.DataDir), 0o711), os.Symlink("namesake", fmt.Sprint(UsersDir(k.DataDir), "/", id)))
	home := writeOrders(t, openHome(t, k))
	empty(t, k.DataDir)
	if empty(t, k.IdentityDir); openHome(t, k) != home {
		t.Error("it gets the home of the service whose name hashes alike")
	}
}

func TestAHomeIsTheServicesWhoeverTheUserIs(t *testing.T) {
	k := newKeeper(t)
	home := openHome(t, k)
	for _, user := range []string{"nobody", "root"} {
		if found, err := k.Find("db", &api.Run{User: user}, api.Run_HOME_DATA, true); found.Home != home {
			t.Errorf("%s gets %q and %v", user, found.Home, err)
		}
	}
}

func TestAProgramWhoseHomeWasMovedReachesItAfterTheDataFolderWasEmptied(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	former := writeOrders(t, HomeIn(UsersDir(k.DataDir), id))
	do(t, err, k.AdoptAll())
	empty(t, k.DataDir)
	if do(t, k.AdoptAll()); !isFile(former + "/orders") {
		t.Error("its home leads nowhere")
	}
}

func TestAHomeThatLastsBesideTheIdentityNeedsNoOtherDisk(t *testing.T) {
	k := newKeeper(t)
	k.VolumesDir = t.TempDir()
	if mountDisks(t, k.IdentityDir); isWithin(openHome(t, k), k.VolumesDir) {
		t.Error("it is among the volumes")
	}
}
