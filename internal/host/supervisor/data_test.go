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
)

func TestAHandOverThatStoppedHalfWayIsUndoneByARollback(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing owners needs root")
	}
	dir := filepath.Join(t.TempDir(), "data")
	prepareFor := func(user uint32) error {
		p := newProgram(&api.StartProgram{DataDir: dir}, 0)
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
