package traffic

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// noPast stands for the share of failures of a host that has no past.
const noPast = -1

// A fewHosts is a small fleet in which each host fails a share of its requests.
type fewHosts struct {
	candidates, controls int
	// The shares that fail: in each host's past, on the candidate and on the control.
	past, candidate, control float64
	// incident, if set, is the report from which every request fails, and incidentEnds the one from which they no longer do.
	incident, incidentEnds int
}

// A bake and the wait for a verdict last for ten reports. The control has been reporting for long before them.
const firstReport, lastReport = 100, 110

func serve(random *rand.Rand, c *api.RequestCounts, requests int, failing float64) *api.RequestCounts {
	c.ByLatency[20] += uint64(requests)
	for range requests {
		if random.Float64() < failing {
			c.Failed++
		}
	}
	return c
}

// bake reports whether the verdict is bad, and whether every candidate host then finds its own requests worse.
func (f fewHosts) bake(random *rand.Rand, perReport int) (bad, proved bool) {
	type host struct {
		past, counters *api.RequestCounts
		score          *Score
	}
	hosts := make([]host, f.candidates+f.controls)
	for i := range hosts {
		h := &hosts[i]
		if f.past != noPast {
			h.past = serve(random, newCounters(), 1000, f.past)
		}
		h.counters, h.score = newCounters(), NewScore(h.past, nil)
	}
	var watch Watch
	for report := 1; report < lastReport && watch.Result != Bad; report++ {
		sum := &api.TrafficSum{Region: "east", Candidate: NewArm(), Control: NewArm()}
		for i, h := range hosts {
			arm, failing := sum.Control, f.control
			if i < f.candidates {
				arm, failing = sum.Candidate, f.candidate
			}
			if report >= f.incident && report < f.incidentEnds {
				failing = 1
			}
			if i >= f.candidates || report >= firstReport {
				h.score.Add(serve(random, h.counters, perReport, failing))
				h.score.AddTo(arm)
			}
		}
		verdict := Judge([][]*api.TrafficSum{{sum}})
		for _, at := range []time.Duration{0, reportGap - tick} {
			watch.Update(time.Duration(report)*reportGap+at, confirm, verdict)
		}
	}
	proved = true
	for _, h := range hosts[:f.candidates] {
		proved = proved && Worse(h.past, h.counters, h.counters)
	}
	return watch.Result == Bad, proved
}

func TestABuildThatPlainlyFailsIsBadHoweverFewTheHosts(t *testing.T) {
	for name, c := range map[string]struct {
		fewHosts
		bad bool
	}{
		"two canaries fail everything":     {fewHosts{candidates: 2, controls: 4, candidate: 1}, true},
		"two canaries fail 30%":            {fewHosts{candidates: 2, controls: 4, candidate: 0.3}, true},
		"the same with no past":            {fewHosts{candidates: 2, controls: 4, past: noPast, candidate: 0.3}, true},
		"the same with no control":         {fewHosts{candidates: 2, candidate: 1}, true},
		"one host with no past fails most": {fewHosts{candidates: 1, controls: 1, past: noPast, candidate: 0.8}, true},
		"the control fails some":           {fewHosts{candidates: 1, controls: 4, past: 0.2, candidate: 1, control: 0.2}, true},
		"the past was an incident":         {fewHosts{candidates: 2, controls: 4, past: 1, candidate: 1}, true},

		"one host fails some":            {fewHosts{candidates: 1, controls: 4, candidate: 0.15}, false},
		"one host has always failed":     {fewHosts{candidates: 1, controls: 4, past: 1, candidate: 1}, false},
		"all fail as they always have":   {fewHosts{candidates: 2, controls: 4, past: noPast, candidate: 0.3, control: 0.3}, false},
		"there is nothing to compare":    {fewHosts{candidates: 2, past: noPast, candidate: 1}, false},
		"an incident begins at a switch": {fewHosts{candidates: 2, controls: 1, incident: firstReport, incidentEnds: lastReport}, false},
		"a short one":                    {fewHosts{candidates: 2, controls: 1, incident: firstReport, incidentEnds: firstReport + 2}, false},
	} {
		for _, perReport := range []int{30, 300} {
			for seed := range *rollouts {
				if bad, proved := c.bake(rand.New(rand.NewPCG(uint64(seed), 2)), perReport); bad != c.bad || bad && !proved {
					t.Errorf("%s, with %d requests in a report and seed %d: bad is %v, and proved is %v", name, perReport, seed, bad, proved)
					break
				}
			}
		}
	}
}

func TestTheLeaderWaitsForAHostWithNoPastOnlyUntilItIsSeenToWork(t *testing.T) {
	counters, score := newCounters(), NewScore(nil, nil)
	hopeful := func(control *api.TrafficArm) bool {
		arm := NewArm()
		score.AddTo(arm)
		return Judge([][]*api.TrafficSum{relayWith(arm, control)}).Hosts > 0
	}
	if !hopeful(armOf(0, 4)) || hopeful(nil) {
		t.Error("before its first request, it should be waited for if and only if there is a control")
	}
	counters.ByLatency[20] = 100
	if score.Add(counters); hopeful(armOf(0, 4)) {
		t.Error("it is still waited for after a hundred good requests")
	}
}

func TestAControlWithFewRequestsIsWorseOnlyIfItFailsMoreThanItUsedTo(t *testing.T) {
	counts := func(failed, requests uint64) *api.RequestCounts {
		return &api.RequestCounts{Failed: failed, ByLatency: []uint64{requests}}
	}
	for _, c := range []struct {
		failedBefore, failedNow uint64 // of 60 requests, and of 3
		worse                   bool
	}{{0, 0, false}, {0, 1, true}, {20, 1, false}} {
		sum := &api.TrafficSum{Candidate: NewArm(), Control: NewArm()}
		for range 6 {
			s := NewScore(counts(c.failedBefore, 60), nil)
			s.Add(counts(c.failedNow, 3))
			s.AddTo(sum.Control)
		}
		if v := Judge([][]*api.TrafficSum{{sum}}); v.ControlIsWorse != c.worse {
			t.Errorf("%+v: the verdict is %+v", c, v.ControlIsWorse)
		}
	}
}

func TestAHostThatFailsAsManyRequestsAsEverIsNoWorse(t *testing.T) {
	counts := func(failed uint64) *api.RequestCounts {
		return &api.RequestCounts{Failed: failed, ByLatency: []uint64{1000}}
	}
	for name, c := range map[string]struct {
		past, now *api.RequestCounts
		worse     bool
	}{
		"as many as ever":      {counts(200), counts(200), false},
		"more than before":     {counts(0), counts(200), true},
		"it has no past":       {nil, counts(200), true},
		"most of its requests": {counts(900), counts(900), true},
	} {
		if got := Worse(c.past, c.now, nil); got != c.worse {
			t.Errorf("%s: worse is %t", name, got)
		}
	}
}
