package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// This tests the lab's faults, and not what Fleetwave makes of them.
func TestOutagesAndKilledProgramsHaveTheirEffects(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	runLabIn(t, dir, buildLab(t), "run", "testdata/outages.yaml", "--unshaped")
	events, err := history.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	var refusing, crashing []string
	var gitBack, firstSeen time.Duration
	var merged string
	started := map[int]time.Duration{}
	for _, e := range events {
		switch {
		case e.Probe != nil && e.Probe.Program != "" && e.Probe.Error != "":
			refusing = append(refusing, e.Probe.Host)
		case e.Process != nil && e.Process.What == history.Started:
			started[e.Process.PID] = e.At
		case e.Process != nil && e.Process.What == history.Ready && e.At-started[e.Process.PID] < time.Second/2:
			t.Errorf("a program was ready after %v, which is sooner than the service's start_s", e.At-started[e.Process.PID])
		case e.Process != nil && e.Process.Outage == scenario.OfStart:
			crashing = append(crashing, e.Process.Host)
		case e.Fault != nil && e.Fault.Undone && e.Fault.Spec.Of == scenario.OfGit:
			gitBack = e.Fault.Began
		case e.Merge != nil && e.Merge.Step == 2 && e.Merge.Position == 1:
			merged = e.Merge.Commit
		case e.Commit != nil && firstSeen == 0 && merged != "" && strings.Contains(string(e.Commit.Shown), merged):
			firstSeen = e.At
		}
	}
	if len(refusing) == 0 || slices.ContainsFunc(refusing, func(host string) bool { return !strings.HasPrefix(host, "us-east") }) {
		t.Errorf("programs failed requests on %v, want some in us-east and none elsewhere", refusing)
	}
	// Only the canaries' programs were killed, and so only they had to start during the outage in eu-west.
	if got := slices.Compact(crashing); !slices.Equal(got, []string{"eu-west-r0-search-c0"}) {
		t.Errorf("programs could not start on %v, want only the canary in eu-west", got)
	}
	if firstSeen < gitBack {
		t.Errorf("the first commit was seen at %v, but git was down until %v", firstSeen, gitBack)
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "logs", "builder-*"))
	if !slices.ContainsFunc(logs, func(path string) bool {
		text, _ := os.ReadFile(path)
		return strings.Contains(string(text), "the package mirror cannot be reached")
	}) {
		t.Error("no build failed for the outage of builds")
	}
}
