package agent

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/pin"
)

func needPins(t *testing.T) {
	if err := pin.Try(cache.LeastLargeBytes); err != nil || os.Geteuid() != 0 {
		t.Skip("it takes root, and CAP_IPC_LOCK")
	}
}

func TestALargeBuildIsPinnedAndItsDamageIsStillFound(t *testing.T) {
	needPins(t)
	r := newRig(t)
	r.stopAgent(syscall.SIGTERM)
	r.buildMemory, r.noise = 1<<30, make([]byte, cache.LeastLargeBytes) // The default would depend on what else the machine is doing.
	rand.Read(r.noise)
	r.startAgent()
	r.serve("v1")
	r.noise[0]++
	r.serve("v2")
	data := filepath.Join(must(os.Readlink(fmt.Sprintf("/proc/%d/cwd", r.programPID()))), "data")
	if maps := must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", r.agent.Process.Pid))); !strings.Contains(string(maps), data) {
		t.Fatalf("%s is not pinned", data)
	}

	pid, file := r.programPID(), must(os.OpenFile(data, os.O_WRONLY, 0))
	must(file.Write([]byte{^r.noise[0]}))
	check(file.Close())
	check(syscall.Kill(pid, syscall.SIGKILL))
	supervisortest.Eventually(t, "a new program", func() bool {
		return strings.Contains(supervisortest.Get(r.address, "/"), "v2") && r.programPID() != pid
	})
	if must(os.ReadFile(data))[0] != r.noise[0] {
		t.Error("the program was started on damaged files")
	}
}

func TestByDefaultAFolderInMemoryIsMadeOnlyWhenItIsNeeded(t *testing.T) {
	needPins(t)
	data, parent := t.TempDir(), must(os.MkdirTemp(DefaultBuildMemoryDir, "fleetwave-test"))
	defer os.RemoveAll(parent)
	config := Config{BuildMemory: AutoBuildMemory, BuildMemoryDir: parent}
	options, obstacle, err := buildMemoryOptions(data, config)
	if left := must(os.ReadDir(parent)); err != nil || obstacle != "" || !options.Pin || len(left) > 0 {
		t.Fatalf("got %+v, %q and %v, and %v has been made", options, obstacle, err, left)
	}
	dir := must(options.MakeMemoryDir())
	for _, config.BuildMemory = range []int64{AutoBuildMemory, 0} {
		if next, _, _ := buildMemoryOptions(data, config); next.MemoryDir != dir {
			t.Errorf("with %d bytes the next agent finds %q, want %q", config.BuildMemory, next.MemoryDir, dir)
		}
	}
	options, obstacle, _ = buildMemoryOptions(t.TempDir(), Config{BuildMemory: AutoBuildMemory, BuildMemoryDir: "/proc"})
	if options.MakeMemoryDir != nil || !strings.Contains(obstacle, "--build-memory-dir") {
		t.Errorf("without a memory file system the obstacle is %q", obstacle)
	}
}
