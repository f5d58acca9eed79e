package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/volume"
)

func TestAHandOverThatStoppedHalfWayIsUndoneByARollback(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing owners needs root")
	}
	dir := t.TempDir()
	prepareFor := func(user uint32) error {
		p := newProgram(&api.StartProgram{DataDir: dir, DataUserFile: dir + ".user"}, 0)
		p.template = spec{User: &syscall.Credential{Uid: user, Gid: user}, filledIn: map[string]string{}}
		return p.prepareData()
	}
	const former, next = 5001, 5002
	first, second := filepath.Join(dir, "a"), filepath.Join(dir, "b")
	if err := prepareFor(former); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{first, second} {
		_ = os.WriteFile(path, nil, 0o600)
		_ = os.Chown(path, former, former)
	}
	// A read-only mount on the second file stops the hand-over there.
	runtime.LockOSThread() // The thread ends with the test, and takes the mounts with it.
	if err := errors.Join(unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""),
		unix.Mount(second, second, "", unix.MS_BIND, ""), unix.Mount("", second, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, "")); err != nil {
		t.Fatal(err)
	}
	if prepareFor(next) == nil {
		t.Error("the hand-over did not stop")
	}
	_ = unix.Unmount(second, 0)

	if err := prepareFor(former); err != nil {
		t.Fatal(err)
	}
	entries, _ := os.ReadDir(dir)
	if info, _ := os.Stat(first); ownerOf(info) != former || len(entries) != 2 {
		t.Errorf("the first file belongs to %d, and the folder has %v", ownerOf(info), entries)
	}
}

func TestAnImageMayGiveItsStopSignalAsANumber(t *testing.T) {
	for name, want := range map[string]syscall.Signal{"3": syscall.SIGQUIT, "quit": syscall.SIGQUIT, "SIGRTMIN+3": 37, "99": syscall.SIGTERM} {
		if got := stopSignal(name); got != want {
			t.Errorf("%s is signal %d", name, got)
		}
	}
}

func TestTheFilesOfEveryFormerUserAreHandedOver(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing owners needs root")
	}
	dir, userFile := t.TempDir(), filepath.Join(t.TempDir(), "user")
	_ = os.Chmod(dir, 0o755)
	root, _ := volume.ClaimIDs(t.TempDir(), "db")
	file := filepath.Join(dir, "orders")
	// Each program leaves the file to some user, and the next must find that it has one.
	for _, step := range []struct{ user, finds, leaves uint32 }{
		{root + 999, 0, root + 999}, {root, root + 999, root}, {root + 999, root + 999, root + 7},
		{root + 999, root + 999, root + 5}, {1, 1, 1},
	} {
		p := newProgram(&api.StartProgram{DataDir: dir, DataUserFile: userFile}, 0)
		p.template = spec{User: &syscall.Credential{Uid: step.user, Gid: step.user}, Container: &containerSpec{}, filledIn: map[string]string{}}
		p.template.Container.FirstID = root
		if err := p.prepareData(); err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(file); err == nil && ownerOf(info) != step.finds {
			t.Errorf("user %d finds a file of user %d", step.user, ownerOf(info))
		}
		if info, _ := os.Stat(dir); info.Mode()&0o007 != 0 {
			t.Errorf("the folder has the mode %v", info.Mode())
		}
		_ = os.WriteFile(file, nil, 0o600)
		_ = os.Chown(file, int(step.leaves), -1)
		if step.leaves == root+7 {
			_ = os.Remove(userFile) // as if an earlier version had run this program
		}
	}
}

func TestFilesThatRootHasRestoredAreHandedOver(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing owners needs root")
	}
	const user = 2_100_000_000 // of a service's own
	dir, outside := t.TempDir(), t.TempDir()
	err := errors.Join(os.Chown(dir, user, user), os.Mkdir(dir+"/base", 0o700), os.WriteFile(dir+"/base/orders", nil, 0o600),
		os.WriteFile(dir+"/table", nil, 0o600), os.Link(dir+"/table", dir+"/base/checkpoint"),
		os.WriteFile(outside+"/a", nil, 0o600), os.Link(outside+"/a", dir+"/hard"), os.WriteFile(outside+"/b", nil, 0o600), os.Symlink(outside+"/b", dir+"/soft"))
	p := newProgram(&api.StartProgram{DataDir: dir, DataUserFile: dir + ".user"}, 0)
	p.template = spec{User: &syscall.Credential{Uid: user, Gid: user}, filledIn: map[string]string{}}
	p.startsAlone = true
	if err := errors.Join(err, p.prepareData()); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]uint32{"base": user, "table": user, "base/orders": user, "hard": 0, "soft": 0} {
		if info, _ := os.Stat(filepath.Join(dir, name)); ownerOf(info) != want {
			t.Errorf("%s belongs to %d", name, ownerOf(info))
		}
	}
}
