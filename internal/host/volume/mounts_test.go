package volume

import (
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
