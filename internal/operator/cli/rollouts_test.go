package cli

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheHostsThatAWaveWasGivenBeyondItsShareAreShown(t *testing.T) {
	r := &api.Rollout{
		HostCount: 4, Release: &api.Release{}, Policy: &api.Policy{WavesPercent: []float64{50, 100}},
		Waves: []*api.Wave{{Size: 2, ExtraHosts: 1, Opened: &api.Stamp{}}},
	}
	var shown strings.Builder
	(&app{stdout: &shown}).printRollout(r)
	if !strings.Contains(shown.String(), "it was given 1 more") || !strings.Contains(waveLine(r), "2 hosts (and 1 extra)") {
		t.Errorf("show says:\n%s\nand status says: %s", &shown, waveLine(r))
	}
}

func TestHistoryHasOneLineForEachRollout(t *testing.T) {
	t.Setenv("COLUMNS", "100")
	hash := strings.Repeat("a", 40)
	r := &api.Rollout{
		Id: hash[:12], Service: "search-frontend", OrderedBy: "ann@example.com", Release: &api.Release{Build: hash, Commit: hash, SettingsRevision: 3},
		Ending: &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Reason: strings.Repeat("the build failed ", 20)},
	}
	lines := strings.Split(historyTable([]*api.Rollout{r, r}), "\n")
	for _, line := range lines[1:3] {
		if width(line) > 100 || !strings.HasPrefix(line, r.Id) || !strings.Contains(line, "rolled back: the build failed") {
			t.Fatalf("the history is:\n%s", strings.Join(lines, "\n"))
		}
	}
}
