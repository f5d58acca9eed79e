package agent

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAStopFirstProgramNeverRunsBesideAnother(t *testing.T) {
	r := newRig(t)
	shared := t.TempDir()
	// Each program locks one file for as long as it or its child lives, and records it if the lock is taken. Where there
	// are cgroups, the child also leaves the program's session and ignores the stop signal.
	child := "sleep 300"
	if _, err := contain.Cgroups(t.TempDir()); err == nil {
		child = `setsid sh -c "trap '' TERM; exec sleep 300"`
	}
	script := `exec 9>>"$0/lock"; flock -n 9 || echo $1 >>"$0/overlaps"; ` + child + ` & exec sh run`
	publish := func(name string, replace api.Run_Replace, habits ...string) *api.Release {
		release := r.publish(name, habits...)
		release.Run.Command = []string{"sh", "-c", script, shared, name}
		release.Run.Replace, release.Run.DrainMs = replace, 2000
		release.Id = fleet.ReleaseID(release.Build, release.Run)
		return release
	}
	awaitServing := func(after string, release *api.Release) {
		t.Helper()
		r.await(api.Fact_KIND_HEALTHY, release.Id)
		if overlaps, err := os.ReadFile(filepath.Join(shared, "overlaps")); err == nil {
			t.Fatalf("after %s, these had started beside another program:\n%s", after, overlaps)
		}
	}
	awaitDraining := func(release *api.Release) {
		supervisortest.Eventually(t, "the old program drains", func() bool {
			return r.report().GetEpoch() == r.epoch && !r.says(api.Fact_KIND_SERVES, release.Id)
		})
	}
	const startFirst, stopFirst = api.Run_REPLACE_START_FIRST, api.Run_REPLACE_STOP_FIRST
	plain, lone := publish("plain", startFirst, supervisortest.IgnoresSIGTERM), publish("lone", stopFirst, supervisortest.IgnoresSIGTERM)
	r.assign(plain, nil)
	awaitServing("the first start", plain)
	load := supervisortest.StartLoad(r.address, 2)

	r.assign(plain, lone)
	awaitServing("a change to stop-first", lone)
	load.Await(t, "lone")

	r.assign(plain, nil)
	awaitServing("a rollback to start-first", plain)

	bad := publish("bad", stopFirst, supervisortest.Crashes)
	r.assign(plain, bad)
	r.await(api.Fact_KIND_GAVE_UP, bad.Rollout)
	awaitServing("a fallback", plain)

	r.assign(lone, nil)
	awaitDraining(plain)
	r.stopAgent(syscall.SIGKILL)
	r.startAgent()
	awaitServing("the agent was killed during a drain", lone)
	load.Stop(t)

	supervisor := r.supervisorPID()
	r.assign(plain, nil)
	awaitDraining(lone)
	check(syscall.Kill(supervisor, syscall.SIGKILL))
	awaitServing("the supervisor was killed during a drain", plain)
}

func TestAHostThatCannotStartAStopFirstCandidateGoesBackToTheStableBuild(t *testing.T) {
	r := newRig(t)
	v1, v2 := r.serve("v1"), r.publish("v2")
	v2.Run.Replace, v2.Run.User = api.Run_REPLACE_STOP_FIRST, "no-such-user"
	v2.Id = fleet.ReleaseID(v2.Build, v2.Run)
	r.assign(v1, v2)
	supervisortest.Eventually(t, "the stable build is started again", func() bool { return r.starts("v1") == 2 })
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if !strings.Contains(r.report().Trouble, "create the user") || r.says(api.Fact_KIND_FAILED, v2.Rollout) {
		t.Fatalf("the report is %v", r.report())
	}
}
