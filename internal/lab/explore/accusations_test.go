package explore

import (
	"cmp"
	"slices"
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

func TestAVerdictIsExcusedOnlyByBadSettingsOrAKnownIssue(t *testing.T) {
	const s = time.Second
	// A rollout is accepted at 600 s. A letter is something that happens on a host: x an accident, r a start that gets ready, p a power cut.
	// An earlier rollout, if there is one, stalled at some time after an accident on each host.
	type history struct {
		a, b               string
		first, bad, wasBad bool
		stalledAt, endedAt time.Duration
	}
	// Only these may leave the build to a person.
	undecided := []history{
		{a: "rxx", b: "rxx", stalledAt: 500 * s}, {a: "rprp", b: "rprp", stalledAt: 500 * s}, {a: "xxx", b: "xxx", first: true, stalledAt: 200 * s},
	}
	for h, want := range map[history]string{
		{a: "x", b: "x"}: "",
		{a: "rprp", b: "rprp", stalledAt: 500 * s}:                      "",
		{a: "rxxx", b: "rxxxr"}:                                         "",
		{a: "xrx", b: "x"}:                                              "",
		{a: "xrx", b: "xrx"}:                                            failedTwice,
		{a: "rprp", b: "rprp"}:                                          "",
		{a: "rprp", b: "rprp", endedAt: 602 * s}:                        "",
		{a: "x", b: "x", first: true, stalledAt: 200 * s, wasBad: true}: "",
		{a: "rprp", b: "xrx"}:                                           "",
		{a: "rprx", b: "rprx"}:                                          "",
		{a: "x", b: "x", bad: true}:                                     hadBadSettings,
		{a: "xx", bad: true}:                                            "",
		{a: "rxx", b: "rxx", stalledAt: 500 * s}:                        "",
		{a: "rx", b: "rx", stalledAt: 500 * s}:                          "",
		{a: "xrx", b: "xrx", first: true}:                               "",
		{a: "xxx", b: "xxx", first: true, stalledAt: 500 * s}:           "",
		{a: "xxx", b: "xxx", first: true, stalledAt: 200 * s}:           "",
	} {
		w := newRun(0, busyPace, nil)
		w.spec.Policy = &api.Policy{}
		w.populate(fleetSize{controllers: 1, relays: 1, hosts: 2})
		c, sound := w.checker, &build{}
		w.source.buildOf["sound"] = sound
		r := &api.Rollout{Id: "r", HostCount: 2, Release: &api.Release{Build: "sound"}, Previous: &api.Release{}}
		if h.first {
			r.Previous = nil
		}
		if h.bad {
			r.Release.Run = &api.Run{Env: map[string]string{markVariable: badMark}}
		}
		c.watching(r.Id).acceptedAt, w.service().Rollouts = 600*s, []*api.Rollout{r}
		c.watching(r.Id).takenBackAt = h.endedAt
		if h.stalledAt > 0 {
			earlier := &api.Rollout{Id: "earlier", HostCount: 2, Release: r.Release, Ending: &api.Ending{Cause: api.Cause_CAUSE_STALLED}}
			if h.wasBad {
				earlier.Release = &api.Release{Build: "sound", Run: &api.Run{Env: map[string]string{markVariable: badMark}}}
			}
			c.watching(earlier.Id).takenBackAt, w.service().Rollouts = h.stalledAt, []*api.Rollout{earlier, r}
		}
		for i, events := range []string{h.a, h.b} {
			name := w.hosts[i].Name
			sound.starts = append(sound.starts, &attempt{where: name, failedAt: h.stalledAt, cause: "a kill"})
			for j, event := range events {
				switch at := 600*s + time.Duration(j)*s; event {
				case 'x':
					sound.starts = append(sound.starts, &attempt{where: name, began: at, failedAt: at, cause: "a kill"})
				case 'r':
					sound.starts, c.readyAt[name] = append(sound.starts, &attempt{where: name, began: at}), append(c.readyAt[name], at)
				case 'p':
					c.cutAt[name] = append(c.cutAt[name], at)
				}
			}
		}
		if got := cmp.Or(c.excuseVerdict(r), &excuse{}).name; got != want {
			t.Errorf("%+v: the excuse is %q, want %q", h, got, want)
		}
		if got := c.mayAwaitPerson(r); got != slices.Contains(undecided, h) {
			t.Errorf("%+v: it may be left to a person: %t", h, got)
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
