package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// reboot has a host come back from a loss, and say what an agent would.
func (r *rig) reboot(h *host, during *api.Rollout, wentDownAt time.Duration) {
	runs := h.serving.GetId() == during.Release.Id
	if runs && h.rebooted {
		h.fail(during.Release)
		h.rounds = 2
	}
	h.baked = h.baked || (runs && wentDownAt-h.since >= fleet.Millis(during.Policy.BakeMs))
	h.dead, h.rebooted, h.since = false, true, r.Time
}

func TestABuildThatRebootsItsHostsAfterTheirBakeDoesNotSucceed(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		waves                    []float64
		after, downtime, startUp time.Duration
		everyNth                 uint32
		leaderLasts              time.Duration
	}{
		"the first wave is back at once":            {waves: []float64{20, 100}, after: 11 * s, everyNth: 1},
		"the last wave goes down before it is back": {waves: []float64{20, 100}, after: 11 * s, downtime: 9 * s, everyNth: 1},
		"a third of the hosts":                      {waves: []float64{30, 100}, after: 11 * s, downtime: 9 * s, everyNth: 3},
		"a first wave of one host":                  {waves: []float64{1, 100}, after: 11 * s, everyNth: 1},
		"it bakes again while the last wave starts": {waves: []float64{20, 100}, after: 17 * s, startUp: 12 * s, everyNth: 1},
		"three waves":                               {waves: []float64{10, 40, 100}, after: 17 * s, everyNth: 1},
		"leaders keep changing":                     {waves: []float64{20, 100}, after: 11 * s, everyNth: 1, leaderLasts: 13 * s},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 30, &api.Policy{WavesPercent: c.waves, BakeMs: 6000, DeadlineMs: 150_000})
			r.ending(r.ship("stable"))
			r.switchTakes = c.startUp
			v1, began, downAt := r.ship("v1"), r.Time, map[*host]time.Duration{}
			r.afterStep = func() {
				for _, h := range r.exposed(v1) {
					prone := !h.dead && h.Number%c.everyNth == 0 && h.serving.GetId() == v1.Release.Id
					if prone && r.Time >= h.since+c.after {
						h.dead, downAt[h] = true, r.Time
					}
					if h.dead && r.Time >= downAt[h]+c.downtime {
						r.reboot(h, v1, downAt[h])
					}
				}
				if c.leaderLasts > 0 && (r.Time-began)%c.leaderLasts == 0 {
					r.elect()
				}
			}
			wantCause(t, r.ending(v1), api.Cause_CAUSE_VERDICT)
		})
	}
}

func TestAWaveThatRebootsByAccidentOnlyCostsTime(t *testing.T) {
	for _, relayHidesIt := range []bool{false, true} {
		r := settledRig(t, twoWaves())
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 1)
		firstWave := r.exposed(v1)
		r.runUntilBaking(v1, 2)
		r.runFor(5 * time.Second)
		backAt, ran := r.Time, r.Time-firstWave[0].since
		for _, h := range firstWave {
			h.since, h.baked, h.rebooted = r.Time, true, !relayHidesIt
		}
		r.runFor(3 * time.Second)
		r.elect()
		if r.runFor(backAt + ran - r.Time); v1.Ending != nil {
			t.Fatalf("it ended before they had run the build for as long again: %s", v1.Ending.Reason)
		}
		if !strings.Contains(r.waitingFor(), firstWave[0].Name) {
			t.Errorf("it waits for %s", r.waitingFor())
		}
		if ending := r.ending(v1); ending.HealthyCount != 60 || r.Time > backAt+2*ran {
			t.Errorf("%v after they were back: %v", r.Time-backAt, ending)
		}
	}
}

func TestRebootsThatTheBuildDoesNotExplainNeedNoRetest(t *testing.T) {
	wantNoRetest := func(r *rig, of *api.Rollout, eachStep func()) {
		r.T.Helper()
		r.afterStep = eachStep
		r.runUntil("an ending", func() bool { return of.Ending != nil || of.Retest != nil })
		if of.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
			r.T.Errorf("retest: %v; ending: %v", of.Retest, of.Ending)
		}
	}
	t.Run("six hosts in turn, with the first wave last", func(t *testing.T) {
		r := newRig(t, 6, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 14_000})
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 1)
		turns, next := slices.Concat(slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.started[v1.Id] }), r.exposed(v1)), r.Time
		wantNoRetest(r, v1, func() {
			if r.Time >= next && len(turns) > 0 {
				r.reboot(turns[0], v1, r.Time)
				turns, next = turns[1:], r.Time+5*time.Second
			}
		})
	})
	t.Run("a region loses power in the last bake", func(t *testing.T) {
		r := settledRig(t, twoWaves())
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 2)
		for _, h := range r.hosts {
			if h.Region == "a" {
				r.reboot(h, v1, r.Time)
			}
		}
		wantNoRetest(r, v1, nil)
	})
}

// rebootInTurn has one host after another lose its power, for ever, and returns the ending of a rollout of two waves. The turns begin
// with the first wave, some time into its bake.
func rebootInTurn(t *testing.T, hosts int, first time.Duration) (*rig, *api.Ending) {
	r := newRig(t, hosts, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 14_000, DeadlineMs: 300_000})
	r.ending(r.ship("stable"))
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 1)
	later := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.started[v1.Id] })
	turns, began := slices.Concat(r.exposed(v1), later), r.Time
	lostOnce, lostTwice := roaring.New(), roaring.New()
	r.lie = func(a *api.Aggregate) {
		says := func(kind api.Fact_Kind, n uint32, hosts *roaring.Bitmap) {
			fact := &api.Fact{Kind: kind, Subject: v1.Id, Count: n}
			a.Facts = slices.DeleteFunc(a.Facts, func(set *api.FactSet) bool { return proto.Equal(set.Fact, fact) })
			a.Facts = append(a.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(hosts)})
		}
		says(api.Fact_KIND_FAILURES, 1, roaring.AndNot(lostOnce, lostTwice))
		says(api.Fact_KIND_FAILURES, 2, lostTwice)
		says(api.Fact_KIND_WENT_DOWN_TWICE, 0, lostTwice)
	}
	r.afterStep = func() {
		const gap = 7 * time.Second
		if age := r.Time - began; age == 10*time.Second {
			r.elect()
		} else if age >= first && (age-first)%gap == 0 {
			h := turns[int((age-first)/gap)%hosts]
			if h.started[v1.Id] && !lostOnce.CheckedAdd(h.Number) {
				lostTwice.Add(h.Number)
			}
			h.rebooted = lostTwice.Contains(h.Number)
			r.reboot(h, v1, r.Time)
		}
	}
	return r, r.ending(v1)
}

func TestHostsThatRebootInTurnBarNothing(t *testing.T) {
	for name, c := range map[string]struct {
		hosts int
		first time.Duration
	}{
		"the old build goes down as often":                   {6, time.Second},
		"the retests last until the first hosts' next turns": {12, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r, ending := rebootInTurn(t, c.hosts, c.first)
			if wantCause(t, ending, api.Cause_CAUSE_STALLED); len(r.Svc().Bars) > 0 {
				t.Errorf("the build is barred: %s", ending.Reason)
			}
		})
	}
}
