package reconcile

import (
	"strings"
	"testing"
)

// One outage ends a stop-first candidate and fails its restart. It is over when the fallback starts. Two hosts that then report
// fallback_starts, and not cannot_tell, get the build barred.
func TestOneOutageMakesNoHostAccuseAStopFirstBuild(t *testing.T) {
	w := newWorld(t)
	w.play("holds A! B!; goal 1 stable=A!; goal 2 stable=A! candidate=B! wave; wait 20s")
	w.play("habit B! crashes; crash B!; habit B! fine; wait 10m")
	if report := describe(w.m.Report()); strings.Contains(report, "fallback_starts B!") && !strings.Contains(report, "cannot_tell B!") {
		t.Errorf("the host accuses a build that has met one outage: %s", report)
	}
}
