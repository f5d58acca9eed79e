package cli

import (
	"runtime/debug"
	"testing"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestABuildFromACheckoutLiesBetweenTheLastReleaseAndTheNext(t *testing.T) {
	committed := func(at string) string {
		return fullVersion(unreleased, &debug.BuildInfo{Settings: []debug.BuildSetting{{Key: "vcs.time", Value: at}, {Key: "vcs.revision", Value: "0123456789"}}})
	}
	earlierCheckout := fullVersion("", &debug.BuildInfo{Main: debug.Module{Version: "(devel)"}})
	order := []string{earlierCheckout, "0.4.0", "0.5.0", fullVersion(unreleased, new(debug.BuildInfo)), committed("2027-01-10T06:00:00Z"),
		committed("2027-02-01T00:00:00Z"), fullVersion(fleet.ReleaseSeries+".0", new(debug.BuildInfo))}
	for i, version := range order[1:] {
		if !fleet.IsNewer(version, order[i]) {
			t.Errorf("%s is not newer than %s", version, order[i])
		}
	}
}
