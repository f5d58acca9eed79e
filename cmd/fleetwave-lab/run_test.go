package main

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

const smoke = "../../scenarios/smoke.yaml"

// buildLab builds both binaries for a long run, and returns the lab's.
func buildLab(t *testing.T) string {
	t.Helper()
	devtest.Long(t)
	return buildLabForAShortRun(t)
}

func buildLabForAShortRun(t *testing.T) string {
	t.Helper()
	devtest.Need(t, "git")
	dir := t.TempDir()
	devtest.Build(t, "fleetwave", dir)
	return devtest.Build(t, "fleetwave-lab", dir)
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, for network namespaces")
	}
}

// runLab returns the result of a command, which must exit 0 exactly if that is ok.
func runLab(t *testing.T, lab string, args ...string) *result.Result {
	t.Helper()
	dir, err := os.MkdirTemp(t.ArtifactDir(), "run")
	if err != nil {
		t.Fatal(err)
	}
	return runLabIn(t, dir, lab, args...)
}

// runLabIn is runLab with the run's folder given.
func runLabIn(t *testing.T, dir, lab string, args ...string) *result.Result {
	t.Helper()
	out, failed := exec.Command(lab, append(args, "--out", dir)...).CombinedOutput()
	t.Logf("%s", out)
	r, err := result.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	if r.OK != (failed == nil) {
		t.Errorf("ok is %t, but the command ended with: %v", r.OK, failed)
	}
	return r
}

func TestSmoke(t *testing.T) {
	lab := buildLab(t)
	t.Run("unshaped", func(t *testing.T) {
		r := runLab(t, lab, "run", smoke, "--unshaped")
		if !r.OK || r.Shaped || r.Steps[0].HostCopies != nil {
			t.Error("want an ok run that claims no shaping and no byte counts")
		}
	})
	t.Run("shaped", func(t *testing.T) {
		needRoot(t)
		r := runLab(t, lab, "run", smoke)
		if !r.OK || !r.Shaped {
			t.Fatal("want an ok, shaped run")
		}
		// Physics bounds these from below, however busy the computer is.
		s := r.Steps[0]
		if *s.Staged < *s.Floor || min(*s.HostCopies, *s.CopiesPerRack, *s.WANCopiesPerRegion, *s.StoreCopies) < 1 {
			t.Error("the first step beat the floor, or moved less than a copy")
		}
		if r.Steps[1].HostsExposed == 0 || r.Steps[2].MergeToHealthy.Max == nil || r.ProbeRequests == 0 {
			t.Error("the bad build, the commits or the clients were not seen")
		}
	})
}

func TestProgramsThatMisbehave(t *testing.T) {
	needRoot(t)
	t.Parallel()
	lab := buildLab(t)
	for _, name := range []string{"forks-away", "writes-to-build", "kills-supervisor", "flaky-build"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runLab(t, lab, "run", "../../scenarios/faults/"+name+".yaml")
			if !r.OK {
				t.Fatal("want an ok run")
			}
			// The lab knows a supervisor by its command line. If that changed, these runs would pass without a kill.
			if text, _ := json.Marshal(r); strings.Contains(string(text), "no supervisor to") {
				t.Error("no supervisor was found")
			}
		})
	}
}

func TestCulpritsAreRevertedOnRealProcesses(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := runLab(t, buildLab(t), "run", "../../scenarios/faults/two-culprits.yaml")
	if !r.OK {
		t.Fatal("want an ok run")
	}
	if s := r.Steps[0]; len(s.Reverted) == 0 || s.HostsOnBadBuilds > 0 || s.BuilderCopies == nil {
		t.Error("want a revert, no bad build beyond the canaries, and a count of the builders' bytes")
	}
}

// The trial must come before the scenario's fix, which would rightly end it. So no other run shares the machine.
func TestACulpritIsNamedAmongBuildsThatCIPublishesOutOfOrder(t *testing.T) {
	needRoot(t)
	r := runLab(t, buildLab(t), "run", "../../scenarios/faults/ci-out-of-order.yaml")
	if !r.OK {
		t.Fatal("want an ok run")
	}
	if s := r.Steps[0]; len(s.Culprits) != 1 || len(s.Reverted) > 0 || s.HostsOnBadBuilds > 0 {
		t.Error("want one culprit, no revert, and no bad build beyond the canaries")
	}
}

func TestARunFailsForAWrongEndingAndAFaultThatNeverFired(t *testing.T) {
	r := runLab(t, buildLabForAShortRun(t), "run", "testdata/wrong.yaml", "--unshaped")
	got := strings.Join(r.Violations, "\n")
	for _, want := range []string{"step 1: expected succeeded, but got rolled_back", "fault 1 (kill) never fired"} {
		if !strings.Contains(got, want) {
			t.Errorf("the violations lack %q", want)
		}
	}
}

func TestAKilledLabLeavesNothing(t *testing.T) {
	data := t.TempDir()
	cmd := exec.Command(buildLab(t), "run", smoke, "--out", t.TempDir(), "--data", data)
	progress, _ := cmd.StderrPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.Contains(lines.Text(), "the clock has started"); {
	}
	left := func() (found []string) {
		found, _ = filepath.Glob(filepath.Join(data, "*"))
		// Nodes name their data folder in their arguments, and programs in their environment.
		for _, pattern := range []string{"/proc/*/cmdline", "/proc/*/environ"} {
			paths, _ := filepath.Glob(pattern)
			for _, path := range paths {
				if text, _ := os.ReadFile(path); strings.Contains(string(text), data) {
					found = append(found, path)
				}
			}
		}
		return found
	}
	if len(left()) < 36 {
		t.Errorf("found only %v while the fleet ran", left())
	}
	cmd.Process.Kill()
	cmd.Wait()
	for began := time.Now(); len(left()) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("still there: %v", left())
		}
	}
}

func TestRivals(t *testing.T) {
	needRoot(t)
	lab := buildLab(t)
	for _, system := range []string{"http", "libtorrent"} {
		t.Run(system, func(t *testing.T) {
			if system == "libtorrent" && exec.Command("/usr/bin/python3", "-c", "import libtorrent").Run() != nil {
				t.Skip("needs python3-libtorrent")
			}
			r := runLab(t, lab, "rival", system, smoke, "--size-mb", "2", "--timeout", "2m")
			if s := r.Steps[0]; !r.OK || *s.HostCopies < 1 || *s.StoreCopies < 1 {
				t.Error("want every host to have been sent a copy")
			}
		})
	}
}

func TestChaos(t *testing.T) {
	lab := buildLab(t)
	r := runLab(t, lab, "chaos", "--minutes", "0.6", "--seed", "1", "--hosts-per-region", "2")
	if !r.OK || r.FaultsApplied == 0 {
		t.Error("want an ok run, with faults")
	}
}
