package explore

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestBugGE6AnAbortBeforeAnyWaveRejectsSettings(t *testing.T) {
	if report := RunDay(day.Draw(184), nil); report.Rule != "" {
		t.Error(report.Violations[0])
	}
}
