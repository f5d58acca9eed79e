package explore

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A defect has two fixes, and the second is reverted. That does harm only in a tree which lacks the first.
func TestTheRevertOfAFixIsBadOnlyIfItFailedWithoutAnotherThatIsReverted(t *testing.T) {
	for name, c := range map[string]struct{ reverted, failed, want bool }{
		"it failed without a reverted fix": {true, true, true},
		"the other fix is still there":     {false, true, false},
		"that tree has never failed":       {true, false, false},
	} {
		w := newRun(0, busyPace, nil)
		push := func(c *commit) *commit {
			w.source.push(c)
			return c
		}
		fault := push(&commit{defect: &defect{kind: scenario.CrashOnStart}})
		first, second := push(&commit{fixes: []*commit{fault}}), push(&commit{fixes: []*commit{fault}})
		revert := push(&commit{reverts: []*commit{second}, builtWithout: [][]*commit{{first}}})
		if c.reverted {
			push(&commit{reverts: []*commit{first}})
		}
		if b, _ := w.source.buildWithout(revert, []*commit{first}); c.failed {
			b.starts = []*attempt{{failedAt: time.Second}}
		}
		if got := w.checker.isBad(revert); got != c.want {
			t.Errorf("%s: bad is %t", name, got)
		}
	}
}

func TestARoundCountsOnlyIfTheParentHadBegunWhenTheSuspectFailed(t *testing.T) {
	const s = time.Second
	for began, want := range map[time.Duration]int{10 * s: 1, 12 * s: 0} {
		suspect := &build{starts: []*attempt{{failedAt: s}, {began: 10 * s, failedAt: 11 * s}}}
		parent := &build{starts: []*attempt{{began: began}}}
		if got := rounds([]pair{{suspect, parent}}, false, func(b *build) []*attempt { return b.starts }); len(got) != want {
			t.Errorf("with a parent that began at %v, there are %d rounds", began, len(got))
		}
	}
}

func TestALossOfItsHostIsABuildsFailureOnlyTheSecondTime(t *testing.T) {
	for second, want := range map[attempt]bool{
		{where: "a", rollout: "run", lostItsHost: true}:     true,
		{where: "b", rollout: "run", lostItsHost: true}:     false,
		{where: "a", rollout: "another", lostItsHost: true}: false,
		{where: "a", rollout: "run"}:                        false,
	} {
		b := &build{starts: []*attempt{{where: "a", rollout: "run", lostItsHost: true}, &second}}
		if got := b.hasFailedOn("a", "run"); got != want {
			t.Errorf("after a loss of host a, and then %+v, failed is %t", second, got)
		}
	}
}

func TestAVerdictIsExcusedOnlyByAccidentsOnTwoHosts(t *testing.T) {
	for second, want := range map[string]bool{"a": false, "b": true} {
		w := newRun(0, busyPace, nil)
		w.source.buildOf["sound"] = &build{starts: []*attempt{{where: "a", failedAt: 1, cause: "a kill"}, {where: second, failedAt: 2, cause: "a kill"}}}
		for _, name := range []string{"a", "b"} {
			w.hostNamed[name] = &host{Host: &world.Host{Process: &world.Process{Node: &api.Node{}}}}
		}
		if got := w.checker.excuseVerdict(&api.Rollout{HostCount: 4, Release: &api.Release{Build: "sound"}}) != nil; got != want {
			t.Errorf("with accidents on a and %s, excused is %t", second, got)
		}
	}
}

func TestOnlyThreeSeparateAccidentsOnCanariesExcuseAName(t *testing.T) {
	const s = time.Second
	type history struct {
		starts  []*attempt
		periods []period
		labels  map[string]string
	}
	for name, c := range map[string]struct {
		change func(*history)
		want   bool
	}{
		"three accidents":         {func(*history) {}, true},
		"two accidents":           {func(h *history) { h.starts = h.starts[:2] }, false},
		"one long outage":         {func(h *history) { h.periods = h.periods[:2] }, false},
		"a pass that is short":    {func(h *history) { h.periods[2].to = 42 * s }, false},
		"a parent that never ran": {func(h *history) { h.periods = h.periods[1:] }, false},
		"a host that counts":      {func(h *history) { h.labels = nil }, false},
	} {
		h := history{
			periods: []period{{build: "parent", from: s, to: 10 * s}, {build: "stable", from: 21 * s, to: 30 * s}, {build: "stable", from: 41 * s, to: 50 * s}},
			labels:  map[string]string{"canary": "yes"},
		}
		for _, at := range []time.Duration{20 * s, 40 * s, 60 * s} {
			h.starts = append(h.starts, &attempt{where: "h", failedAt: at, cause: "an outage"})
		}
		c.change(&h)
		w, only := newRun(0, busyPace, nil), &host{Host: &world.Host{Process: &world.Process{Node: &api.Node{Labels: h.labels}}}}
		w.spec.Policy, w.hosts = &api.Policy{BakeMs: 5000}, []*host{only}
		w.hostNamed["h"], w.checker.periods[only] = only, h.periods
		if got := w.checker.thirdAccident(pair{&build{id: "suspect", starts: h.starts}, &build{id: "parent"}}) != nil; got != c.want {
			t.Errorf("%s: excused is %t", name, got)
		}
	}
}
