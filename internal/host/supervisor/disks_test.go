package supervisor

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestTheDiskOfAProgramsDataCannotBeUnmountedUntilItHasEnded(t *testing.T) {
	disk := t.TempDir()
	if err := unix.Mount("disk", disk, "tmpfs", 0, ""); err != nil {
		t.Skip("needs root")
	}
	defer unix.Unmount(disk, unix.MNT_DETACH)
	r := newRig(t, api.Run_FRONT_NONE)
	r.run.Data, r.dataDir = "db", disk+"/db"
	if err := os.Mkdir(r.dataDir, 0o700); err != nil {
		t.Fatal(err)
	}
	p := r.serve([]string{"/bin/sleep", "600"})
	// This only marks a mount that is not in use, and the next use takes the mark off.
	isBusy := func() bool {
		err := unix.Unmount(disk, unix.MNT_EXPIRE)
		_, _ = os.Stat(r.dataDir)
		return errors.Is(err, unix.EBUSY)
	}
	supervisortest.Eventually(t, "the disk is in use", isBusy)
	r.killSupervisor()
	r.awaitAdoption(p)
	supervisortest.Eventually(t, "the next supervisor has the disk in use", isBusy)
	r.stop(p.Id)
	supervisortest.Eventually(t, "the disk can be unmounted", func() bool { return unix.Unmount(disk, 0) == nil })
}
