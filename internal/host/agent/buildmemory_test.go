package agent

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAProgramRunsFromMemoryThroughARestartAndAPowerCut(t *testing.T) {
	r := newRig(t)
	r.stopAgent(syscall.SIGTERM)
	r.buildMemory, r.noise = 1<<20, make([]byte, 300_000)
	rand.Read(r.noise)
	r.startAgent()
	r.serve("v1")
	r.noise[0]++
	v2 := r.serve("v2")
	memory := findBuildMemory(r.data)
	wantInMemory := func() {
		t.Helper()
		dir := must(os.Readlink(fmt.Sprintf("/proc/%d/cwd", r.programPID())))
		if _, err := os.Stat(filepath.Join(dir, "data")); err != nil || memory == "" || !strings.HasPrefix(dir, memory) {
			t.Fatalf("the program runs from %s, and not from %q (error %v)", dir, memory, err)
		}
	}
	wantInMemory()
	if _, err := os.Stat(filepath.Join(r.data, buildsDir, v2.Build, "tree")); err == nil {
		t.Error("the build was written to the disk too")
	}

	r.powerCut()
	check(releaseBuildMemory(r.data))
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	wantInMemory()

	// An agent that is given no memory leaves the program its files.
	pid := r.programPID()
	r.stopAgent(syscall.SIGKILL)
	r.buildMemory = 0
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	wantInMemory()
	if r.programPID() != pid {
		t.Error("the program was started again")
	}

	r.stopAgent(syscall.SIGTERM)
	check(StopPrograms(r.data))
	if _, err := os.Stat(memory); err == nil {
		t.Error("the memory was not given back")
	}
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	if answer := supervisortest.Get(r.address, "/"); !strings.Contains(answer, "v2") {
		t.Errorf("without memory the host answers %q", answer)
	}
}

func TestBuildMemoryIsNotAFolderThatOthersControl(t *testing.T) {
	data, config := t.TempDir(), Config{BuildMemory: 1}
	dir := must(openBuildMemory(data, config))
	defer os.RemoveAll(dir)
	for name, plant := range map[string]func(){
		"a link":         func() { check(os.Symlink(t.TempDir(), dir)) },
		"an open folder": func() { check(os.Mkdir(dir, 0o700)); check(os.Chmod(dir, 0o777)) },
	} {
		_ = unix.Unmount(dir, 0) // As root it is a mount at first.
		check(os.Remove(dir))
		plant()
		if found, err := openBuildMemory(data, config); found != "" || err == nil {
			t.Errorf("%s was used", name)
		}
	}
}

func TestBuildMemoryIsMountedWhereThereIsNone(t *testing.T) {
	data, config := t.TempDir(), Config{BuildMemory: 1, BuildMemoryDir: t.TempDir()}
	dir, err := openBuildMemory(data, config)
	var stat unix.Statfs_t
	switch {
	case err != nil && (dir != "" || !strings.Contains(err.Error(), "none can be mounted")): // as without root
		t.Errorf("got %q and %v", dir, err)
	case err == nil && (unix.Statfs(dir, &stat) != nil || stat.Type != unix.TMPFS_MAGIC):
		t.Errorf("%s is not in memory", dir)
	}
	check(releaseBuildMemory(data))
	if left := must(os.ReadDir(config.BuildMemoryDir)); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestBuildMemoryTakesNoRoomFromPrograms(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	data := t.TempDir()
	dir := must(openBuildMemory(data, Config{BuildMemory: 1}))
	var own, shared unix.Stat_t
	if check(errors.Join(unix.Stat(dir, &own), unix.Stat(DefaultBuildMemoryDir, &shared))); own.Dev == shared.Dev {
		t.Errorf("%s is on the file system that programs share", dir)
	}
	// An agent whose data folder has been emptied finds the mount again, and does not cover it.
	check(errors.Join(os.WriteFile(dir+"/build", nil, 0o600), os.Remove(filepath.Join(data, memoryName))))
	if _, err := os.Stat(must(openBuildMemory(data, Config{BuildMemory: 1})) + "/build"); err != nil {
		t.Error(err)
	}
	check(releaseBuildMemory(data))
}
