package contain

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestTheTopCgroupOfAContainerIsEmptiedSoThatItCanPassControllersOn(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	top := &cgroup{filepath.Join(ownCgroup(v2), "top-"+rand.Text())}
	if err := os.Mkdir(top.path, 0o755); err != nil {
		t.Fatal(err)
	}
	agent := exec.Command("sleep", "600")
	if err := top.startInside(agent); err != nil {
		t.Fatal(err)
	}
	defer agent.Wait()
	defer top.Stop(context.Background())
	// The host may give version 2 no controller, which the kernel says only once nothing else is in the way.
	if err := top.passOn("pids"); err != nil && !os.IsNotExist(err) {
		t.Error(err)
	}
	if len(top.processesInTheWay()) > 0 || !slices.Contains(top.Processes(), agent.Process.Pid) {
		t.Errorf("it has %v itself, and %v in all", top.processesInTheWay(), top.Processes())
	}
}
