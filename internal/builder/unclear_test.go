package builder

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// smallDisk returns a folder on a file system of its own.
func smallDisk(t *testing.T, megabytes int) string {
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%dm", megabytes)); err != nil {
		t.Skipf("needs root, to mount a small file system: %v", err)
	}
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

func TestAFullDiskCountsOnlyAgainstTheBuildThatFillsIt(t *testing.T) {
	const large = "head -c 40000000 /dev/zero > out"
	for name, c := range map[string]struct {
		control, suspect           string
		controlFails, suspectFails bool
	}{
		"the suspect fills it":   {"sleep 1; head -c 1000000 /dev/zero > out", "cat /dev/zero > log || true; sleep 2; false", false, true},
		"there is room for none": {"cat /dev/zero > out", "cat /dev/zero > out # too", true, true},
		"there is room for one":  {large, "sleep 1; " + large, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			control := w.change("build", c.control)
			result := w.mustClaim(w.builder(Config{DataDir: smallDisk(t, 64)}), w.change("build", c.suspect), control)
			if result.Unclear != c.suspectFails || (result.Build == "") != c.suspectFails ||
				result.ControlUnclear != c.controlFails || (result.ControlFailure != "") != c.controlFails {
				t.Errorf("the result is %.600v", result)
			}
		})
	}
}

func TestASecondTryWaitsForTheBuildersOtherJobs(t *testing.T) {
	for name, inRound := range map[string]bool{"in a round": true, "for another builder": false} {
		t.Run(name, func(t *testing.T) {
			w, meeting := newRevertWorld(t), t.TempDir()
			lock := filepath.Join(meeting, "lock")
			control := w.change("build", "echo control > out")
			suspect := w.change("build", "test ! -e "+lock+"; echo suspect > out")
			other := w.change("build", "touch "+lock+"; until [ -e "+meeting+"/go ]; do sleep 0.02; done; rm "+lock+"; echo other > out")
			b, results := w.builder(Config{Jobs: 2}), make(chan *api.FinishCommitRequest, 2)
			start := func(job *api.ClaimCommitResponse) {
				go func() { result, _ := b.runClaim(t.Context(), job); results <- result }()
			}
			start(&api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: other}})
			w.until("the lock to be taken", func() bool { _, err := os.Stat(lock); return err == nil })
			job := &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: suspect}, Job: "round" + fleet.RepeatSuffix}
			if inRound {
				job.Control, job.Job = control, "round"
			}
			start(job)
			w.until("the suspect to wait, or to fail", func() bool { return b.slots.areReserved() || len(results) > 0 })
			os.WriteFile(filepath.Join(meeting, "go"), nil, 0o644)
			for range 2 {
				if result := <-results; result.GetBuild() == "" {
					t.Errorf("the result is %v", result)
				}
			}
			b.workspaces["web"].setBackgroundTask(nil)
		})
	}
}

func TestEachNewCommitWithAnUnclearFaultIsReported(t *testing.T) {
	w := newWorld(t)
	w.service.Source.VerifyCommand = "false"
	b := w.builder(Config{})
	for i := range 2 {
		commit := w.script(fmt.Sprint("echo ", i, " > out"))
		w.outcome(b, commit)
		result := w.finished[commit]
		if !result.GetUnclear() || !strings.Contains(doubtAboutBuilder(&api.ClaimCommitResponse{}, result), "source.verify") {
			t.Errorf("the controllers were told %v", result)
		}
	}
}

func TestAnOutputIsTooLargeOnlyBesideASmallerControl(t *testing.T) {
	w := newRevertWorld(t)
	w.roomInStores = 1000
	b, small := w.builder(Config{}), w.change("build", "echo small > out")
	large, larger := w.change("build", "head -c 2000 /dev/zero > out"), w.change("build", "head -c 2001 /dev/zero > out")
	for _, control := range []string{"", small} {
		if result := w.mustClaim(b, large, control); !result.Unclear || result.ControlFailure != "" {
			t.Errorf("beside %q the result is %v", control, result)
		}
	}
	if result, err := w.claim(b, larger, large); err == nil {
		t.Errorf("the stores have no room for either side, and the result is %v", result)
	}
}
