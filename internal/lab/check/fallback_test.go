package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestAHostThatMissedARolloutStartsTheFallbackOnlyAfterWaiting(t *testing.T) {
	// One host is down while the new build succeeds, and then starts the old one. The ending does not name that host,
	// which breaks P6 in both stories.
	restarts := func(at float64) *story {
		return newStory().fault(9, 10, scenario.Kill, scenario.Host, h1).fails(9).
			ship(10, "new").runs(11, "new", h2).succeeds(15, "new").runs(at, "old", h1).runs(at+5, "new", h1)
	}
	// Time for which the host was off is no wait.
	boots := newStory().fault(9, 28, scenario.Kill, scenario.Host, h1).fails(9).
		ship(10, "new").runs(11, "new", h2).succeeds(15, "new").runs(29, "old", h1).runs(34, "new", h1)
	judgeAll(t, map[string]telling{
		"as it boots":  {boots, "P4.*started build old.*\nP4.*\nP6.*\nP6"},
		"at once":      {restarts(20), "P4.*started build old.*\nP4.*\nP6.*\nP6"},
		"after a wait": {restarts(29), "P6.*\nP6"},
	})
}
