package cli

import (
	"slices"
	"strconv"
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

func TestHistoryKeepsItsColumnsAndTheWholeOutcome(t *testing.T) {
	hash := strings.Repeat("a", 40)
	r := &api.Rollout{
		Id: hash[:12], Service: "search-frontend", OrderedBy: "ann@example.com", Release: &api.Release{Build: hash, Commit: hash, SettingsRevision: 3},
		Ending: &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Reason: strings.Repeat("the build failed ", 20)}, Reason: "it leaks",
	}
	for _, columns := range []int{100, 300} {
		t.Setenv("COLUMNS", strconv.Itoa(columns))
		history := historyTable([]*api.Rollout{r, r}, true)
		words := strings.Join(strings.Fields(history), " ")
		tooWide := slices.ContainsFunc(strings.Split(history, "\n"), func(line string) bool { return width(line) > columns })
		if tooWide || !strings.HasPrefix(words, "ROLLOUT BUILD COMMIT ACCEPTED BY TOOK SETTINGS OUTCOME "+r.Id) ||
			strings.Count(words, "rolled back: "+r.Ending.Reason) != 2 || strings.Count(words, "it leaks") != 2 {
			t.Errorf("the history is:\n%s", history)
		}
	}
}
