package rollout_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// newBusyWorld returns a fleet whose last build took five minutes, and in which the commits c1 to c70 are waiting.
func newBusyWorld(t *testing.T, inOrder string) *world {
	w := newWorldOf(t, 12)
	w.buildTookMs, w.Svc().CommitByID("base").Results[0].TookMs = 300_000, 300_000
	for i := range 70 {
		id := fmt.Sprint("c", i+1)
		w.push(&api.Commit{Id: id, InOrder: id == inOrder})
	}
	return w
}

func TestAProbeLeadsStraightToAFault(t *testing.T) {
	w := newBusyWorld(t, "")
	w.failsToBuild = func(t tree) bool { return t.has("c50") }
	w.runUntil("a suspect", func() bool { return w.Entry("c50").OnTrial })
	for _, c := range w.Svc().Queue() {
		if len(c.Results) > 0 && c.Id != "c49" && c.Id != "c50" && c.Seq > 25 {
			t.Errorf("the search has built %s", c.Id)
		}
	}
}

func TestAProbeThatLacksWhatItsCommitNeedsAccusesNobody(t *testing.T) {
	w := newBusyWorld(t, "")
	w.failsToBuild = func(t tree) bool { return t.has("c40") && !t.has("c39") }
	w.failsWhen(func(t tree) bool { return t.has("c45") && !t.has("c44") })
	probed := false
	w.watch = func() { probed = probed || w.Svc().CommitByID("c40").Probe.GetFailure() != "" }
	w.untilShipped("c70")
	if !probed || len(w.live()) != 71 || slices.ContainsFunc(w.Svc().Commits, func(c *api.Commit) bool { return c.Trial != nil }) {
		t.Errorf("%v is live, and a probe has failed: %v", w.live(), probed)
	}
}

func TestNoProbeOvertakesACommitUnderInOrder(t *testing.T) {
	w := newBusyWorld(t, "c30")
	w.watch = func() {
		for _, built := range w.trees {
			if built.has("c31") && !built.has("c30") {
				t.Fatalf("%v has been built", built)
			}
		}
	}
	w.untilShipped("c70")
}

func TestAProbeWithARevertedCommitDoesNotRun(t *testing.T) {
	w := newWorldOf(t, 12)
	w.buildTookMs = 300_000
	w.merge("harmful")
	w.untilShipped("harmful")
	w.push(&api.Commit{Id: "revert-harmful", Reverts: []string{"harmful"}})
	w.untilShipped("revert-harmful")
	w.merge("next")
	next := w.Svc().CommitByID("next")
	next.Probe, next.ProbeBaseSeq = &api.BuildResult{Build: statetest.BuildID("probe"), Ended: w.Stamp()}, w.Svc().CommitByID("harmful").Seq
	w.Publish("probe")
	w.watch = func() {
		if slices.ContainsFunc(w.Svc().CurrentCanaryRuns(), (*api.CanaryRun).GetProbe) {
			t.Fatal("it runs")
		}
	}
	w.untilShipped("next")
}

func TestOtherServicesCommitsBringNoProbes(t *testing.T) {
	w := newWorldOf(t, 12)
	w.Svc().CommitByID("base").Results[0].TookMs = 300_000
	for i := range 30 {
		w.push(&api.Commit{Id: fmt.Sprint("other", i), Ignored: true})
	}
	if w.merge("own"); w.Entry("own").HasProbe {
		t.Error("it has one")
	}
}
