package explore

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestBugGE4AHeldCommitShipsInABuildThatWasShippedByItsID(t *testing.T) {
	if report := RunDay(day.Draw(207), nil); report.Rule != "" {
		t.Error(report.Violations[0])
	}
}
