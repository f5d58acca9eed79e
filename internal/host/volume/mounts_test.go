package volume

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
)

func TestNoProgramStartsWithoutTheDiskOfAWritableMount(t *testing.T) {
	k, disk := newKeeper(t), t.TempDir()
	mountDisks(t, disk)
	start := func() error {
		_, err := k.Find("db", &api.Run{Runtime: api.Run_RUNTIME_CONTAINER, Mounts: []string{disk + ":rw"}}, api.Run_HOME_READ_ONLY, true)
		return err
	}
	do(t, start(), unix.Unmount(disk, 0))
	if err := start(); err == nil || !strings.Contains(err.Error(), "not mounted") {
		t.Errorf("without the disk: %v", err)
	}
	do(t, unix.Mount("tmpfs", disk, "tmpfs", 0, ""), start()) // A folder in memory is empty after each reboot.
}

func TestNeitherABindMountNorAFolderAboveHidesThatADiskIsMissing(t *testing.T) {
	for _, isBound := range []bool{true, false} {
		k, above, named := newKeeper(t), t.TempDir(), t.TempDir()
		mountDisks(t, above)
		disk := above + "/db"
		if do(t, os.Mkdir(disk, 0o755)); !isBound {
			named = above
		}
		boot := func(hasDisk bool) error {
			if hasDisk {
				do(t, unix.Mount("disk", disk, "tmpfs", 0, ""))
				defer unix.Unmount(disk, 0)
			}
			if isBound {
				do(t, unix.Mount(disk, named, "", unix.MS_BIND, ""))
				defer unix.Unmount(named, 0)
			}
			return k.CheckMounts("db", &api.Run{Mounts: []string{named + ":rw"}})
		}
		do(t, boot(true))
		if boot(false) == nil {
			t.Errorf("a program may start without the disk, where that it is bound is %v", isBound)
		}
		do(t, boot(true))
	}
}
