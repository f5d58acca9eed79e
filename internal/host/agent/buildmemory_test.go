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
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/support/frozenfs"
)

func TestAProgramRunsFromMemoryThroughARestartAndAPowerCut(t *testing.T) {
	r := newRig(t)
	r.stopAgent(syscall.SIGTERM)
	r.buildMemory, r.neverFreezes, r.noise = 1<<20, true, make([]byte, 300_000)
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
	check(os.RemoveAll(memory))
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

// frozenFile returns the large file as the program sees it, which must be frozen.
func (r *rig) frozenFile() (own, frozen os.FileInfo) {
	r.Helper()
	path := fmt.Sprintf("/proc/%d/root/run/fleetwave-build/frozen/data", r.programPID())
	if err := os.Truncate(path, 0); !errors.Is(err, unix.EROFS) {
		r.Fatalf("the program does not run from a frozen build: %v", err)
	}
	return must(os.Stat(fmt.Sprintf("/proc/%d/cwd/data", r.programPID()))), must(os.Stat(path))
}

func TestAProgramRunsFromAFrozenBuildWhoeverIsKilled(t *testing.T) {
	if _, err := frozenfs.Try(); err != nil {
		t.Skip("this needs root:", err)
	}
	r := newRig(t)
	r.stopAgent(syscall.SIGTERM)
	r.buildMemory, r.noise = 1<<20, make([]byte, 300_000)
	rand.Read(r.noise)
	r.startAgent()
	r.serve("v1")
	serve := func(release *api.Release) {
		r.assign(release, nil)
		r.await(api.Fact_KIND_HEALTHY, release.Id)
	}
	r.noise[0]++
	v2, checked := r.publish("v2"), filepath.Join(t.TempDir(), "checked")
	v2.Run.Health.Command = []string{"cp", "data", checked}
	v2.Id = fleet.ReleaseID(v2.Build, v2.Run)
	serve(v2)
	_, first := r.frozenFile()
	if mounts := must(os.ReadFile("/proc/self/mounts")); strings.Contains(string(mounts), frozenfs.Source) {
		t.Errorf("the host has a mount that could be left behind: %s", mounts)
	}

	program, supervisor := r.programPID(), r.supervisorPID()
	r.stopAgent(syscall.SIGKILL)
	check(syscall.Kill(supervisor, syscall.SIGKILL))
	_ = os.Remove(checked)
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	if _, err := os.Stat(checked); err != nil || r.programPID() != program {
		t.Fatalf("the program was started again, or its health command has not run (error %v)", err)
	}

	r.noise[0]++
	r.assign(v2, r.publish("v3"))
	supervisortest.Eventually(r, "v3 serves", func() bool { return supervisortest.Get(r.address, "/") == "v3" })
	newer, _ := r.frozenFile()
	serve(v2)
	supervisortest.Eventually(r, "v2 serves", func() bool { return supervisortest.Get(r.address, "/") == "v2" })
	own, again := r.frozenFile()
	if !again.ModTime().Equal(first.ModTime()) {
		t.Error("the second agent has made the build again")
	}
	if !own.ModTime().After(newer.ModTime()) {
		t.Error("after the rollback, clients would keep the newer build's files")
	}

	r.powerCut()
	r.startAgent()
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
	if _, after := r.frozenFile(); after.ModTime().Equal(first.ModTime()) {
		t.Error("the build has outlived every process")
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

func TestAHostWritesItsBuildAgainWhenTheBaseIsDeleted(t *testing.T) {
	for _, agentIsDown := range []bool{false, true} {
		t.Run(fmt.Sprint("while the agent is down: ", agentIsDown), func(t *testing.T) {
			r := newRig(t)
			r.stopAgent(syscall.SIGTERM)
			r.buildMemory, r.noise = 1<<20, make([]byte, 300_000)
			rand.Read(r.noise)
			r.startAgent()
			v1 := r.serve("v1")
			r.noise[0]++
			v2 := r.serve("v2")
			// Otherwise the store may give the base back first, and v2 then rests on it again.
			r.store.SetHosts("web", &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"nowhere"}}}})
			if agentIsDown {
				r.stopAgent(syscall.SIGKILL)
			}
			check(os.Rename(filepath.Join(r.data, buildsDir, v1.Build), filepath.Join(r.data, "lost")))
			if agentIsDown {
				r.startAgent()
			}
			supervisortest.Eventually(r, "the disk has v2 by itself", func() bool {
				found, err := artifact.Cut(filepath.Join(r.data, buildsDir, v2.Build, "tree"))
				return err == nil && found.Manifest.ID() == v2.Build
			})
			r.powerCut()
			check(releaseBuildMemory(r.data))
			r.startAgent()
			r.await(api.Fact_KIND_HEALTHY, v2.Id)
		})
	}
}
