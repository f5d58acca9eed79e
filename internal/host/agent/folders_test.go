package agent

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAHostStopsNothingForAReleaseWhoseDataIsMissing(t *testing.T) {
	r := newRig(t)
	dir := filepath.Join(t.TempDir(), "db")
	v1, v2 := r.publish("v1"), r.publish("v2")
	for _, release := range []*api.Release{v1, v2} {
		release.Run.Data, release.Run.Replace = dir, api.Run_REPLACE_STOP_FIRST
		release.Id = fleet.ReleaseID(release.Build, release.Run)
	}
	r.assign(v1, nil)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)

	check(os.Rename(dir, dir+".away"))
	r.assign(v1, v2)
	supervisortest.Eventually(t, "the host says what is missing", func() bool { return strings.Contains(r.report().GetTrouble(), dir+" is missing") })
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	if r.starts("v1") != 1 || r.starts("v2") != 0 {
		t.Fatalf("v1 was started %d times, and v2 %d", r.starts("v1"), r.starts("v2"))
	}
	check(os.Rename(dir+".away", dir))
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
}

// publishSaver makes a release whose program answers its signal by writing "saving" in a folder, and exits once that has a file "go".
func (r *rig) publishSaver(name, dir string, drain time.Duration, revision uint32) *api.Release {
	release := r.publish(name)
	release.Run.Data, release.Run.Replace, release.Run.DrainMs = dir, api.Run_REPLACE_STOP_FIRST, drain.Milliseconds()
	release.Run.Command = []string{"sh", "-c", `trap ': >$DATA/saving' TERM; sh run & until [ -e $DATA/go ]; do sleep 0.02; done; wait`}
	release.Id, release.SettingsRevision = fleet.ReleaseID(release.Build, release.Run), revision
	r.Cleanup(func() { _ = os.WriteFile(dir+"/go", nil, 0o600) })
	return release
}

func (r *rig) awaitSaving(dir string) {
	supervisortest.Eventually(r, "the program saves", func() bool {
		_, err := os.Stat(dir + "/saving")
		return err == nil
	})
}

func TestANewDrainCountsInTheRolloutThatBringsIt(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	v1, v2 := r.publishSaver("v1", dir, time.Hour, 1), r.publishSaver("v2", dir, time.Second, 2)
	r.assign(v1, nil)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	r.assign(v1, v2)
	r.await(api.Fact_KIND_HEALTHY, v2.Id)
}

func TestEachAgentWaitsForTheFormerFoldersProgramToSave(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	v1 := r.publishSaver("v1", dir, fleet.DefaultDrain, 1)
	r.assign(v1, nil)
	r.await(api.Fact_KIND_HEALTHY, v1.Id)
	program := r.programPID()
	r.stopAgent(syscall.SIGTERM)
	r.data = t.TempDir()
	r.startAgent()
	r.awaitSaving(dir)

	// Only the agent's own end interrupts its wait.
	agent := r.seen.Note(r.agent.Process.Pid)
	check(r.agent.Process.Signal(syscall.SIGTERM))
	supervisortest.Eventually(t, "the agent exits", func() bool { return !r.seen.Alive(agent) })
	<-r.exited
	r.startAgent()
	check(os.WriteFile(dir+"/go", nil, 0o600))
	r.relay.await(t, "a report", func() bool { return r.relay.report != nil })
	if r.seen.Alive(program) {
		t.Error("the agent went on while the program was saving")
	}
}

func TestProgramsShareNoFolderUnlessTheirFileHasChosenThat(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"DATA", "HOME"} {
		t.Run(folder, func(t *testing.T) {
			r := newRig(t)
			for _, name := range []string{"v1", "v2"} {
				release := r.publish(name)
				run := release.Run
				run.Command = []string{"sh", "-c", "exec 9>>$" + folder + "/lock; flock -n 9 || echo second is starting; echo $0 is starting; " +
					": >$" + folder + "/$0; exec sleep 600", name}
				run.Listen, run.Front, run.Health.HttpPath, run.User = "", api.Run_FRONT_NONE, "", ""
				if folder == "DATA" {
					run.Data = "db"
				} else {
					run.Home = api.Run_HOME_DATA
				}
				// It is ready only once it has tried the lock.
				run.Health.Command = []string{"sh", "-c", "test -e $" + folder + "/" + name}
				release.Id = fleet.ReleaseID(release.Build, run)
				goal := r.nextGoal(release, nil)
				goal.ForbidsSharing = true
				r.relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(goal)}, Neighbourhoods: []*api.Neighbourhood{r.place}})
				r.await(api.Fact_KIND_HEALTHY, release.Id)
				supervisortest.Eventually(t, "it has started", func() bool { return r.starts(name) > 0 })
			}
			if r.starts("second") > 0 {
				t.Error("two programs had the folder at once")
			}
		})
	}
}

func TestTheStableReleaseIsRestartedWhileTheCandidatesFolderIsRefused(t *testing.T) {
	r := newRig(t)
	v1, v2 := r.serve("v1"), r.publish("v2")
	v2.Run.Data, v2.Run.Replace = filepath.Join(t.TempDir(), "file"), api.Run_REPLACE_STOP_FIRST
	v2.Id = fleet.ReleaseID(v2.Build, v2.Run)
	check(os.WriteFile(v2.Run.Data, nil, 0o600))
	r.assign(v1, v2)
	supervisortest.Eventually(t, "it is refused", func() bool { return strings.Contains(r.report().GetTrouble(), "run.data") })
	check(syscall.Kill(r.programPID(), syscall.SIGKILL))
	supervisortest.Eventually(t, "the stable build is started again", func() bool { return r.starts("v1") == 2 })
}

func TestASecretIsSavedAgainAfterTheFolderWasEmptied(t *testing.T) {
	s := newSecretStore(t.Context(), nil, t.TempDir(), func() {})
	svc := s.service("app")
	svc.unsaved["id"] = []byte("sealed")
	check(s.saveAll(svc))
	check(os.RemoveAll(s.root))
	check(s.saveAll(svc))
	if saved, _ := os.ReadFile(s.path("app", "id")); string(saved) != "sealed" {
		t.Errorf("the file has %q", saved)
	}
}
