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
