package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// serveRequests has the relay score each host through a rollout. Every second a host gets twenty requests, of which failures says how many
// fail. For a negative number it gets none.
func (r *rig) serveRequests(of *api.Rollout, failures func(h *host, isNew bool) int) {
	type counted struct {
		isNew    bool
		counters *api.RequestCounts
		score    *traffic.Score
	}
	hosts := map[*host]*counted{}
	r.afterStep = func() {
		if len(of.Waves) == 0 || r.Time%time.Second >= step {
			return
		}
		all := &api.TrafficSums{}
		for _, h := range r.hosts {
			isNew := h.serving.GetId() == of.Release.Id
			if hosts[h] == nil || hosts[h].isNew != isNew {
				hosts[h] = &counted{isNew, &api.RequestCounts{ByLatency: []uint64{0}}, traffic.NewScore(&api.RequestCounts{ByLatency: []uint64{1000}}, nil)}
			}
			c := hosts[h]
			if n := failures(h, isNew); n >= 0 {
				c.counters.ByLatency[0] += 20
				c.counters.Failed += uint64(n)
				h.worse = n > 0
			}
			c.score.Add(c.counters)
			sum := &api.TrafficSum{Rollout: of.Id, Region: h.Region, Candidate: traffic.NewArm(), Control: traffic.NewArm()}
			if all.Sums = append(all.Sums, sum); isNew {
				c.score.AddTo(sum.Candidate)
			} else {
				c.score.AddTo(sum.Control)
			}
		}
		if err := r.leader.Summary("relay", &api.Summary{Traffic: all}); err != nil {
			r.T.Fatal(err)
		}
	}
}

func TestAWaveOfOneHostThatFailsManyRequestsIsWidened(t *testing.T) {
	const fifth, none = 4, -1
	for name, c := range map[string]struct {
		// These are the failures of the first host on the new build, of the others, and of those on the old.
		first, others, old int
		cause              api.Cause
		extraHosts         uint32
	}{
		"the build is sound":         {},
		"the build is at fault":      {first: fifth, others: fifth, cause: api.Cause_CAUSE_VERDICT, extraHosts: 1},
		"the host is at fault":       {first: fifth, extraHosts: 1},
		"the old hosts fail as many": {first: fifth, others: fifth, old: fifth},
		"no other host has requests": {first: fifth, others: none, cause: api.Cause_CAUSE_STALLED, extraHosts: 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 10, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 5000})
			wantSuccess(t, r.ending(r.ship("v1")))
			r.Svc().Spec.Policy.Traffic = &api.TrafficPolicy{WarmUpMs: 1000}
			v2, switched := r.ship("v2"), []*host{}
			r.serveRequests(v2, func(h *host, isNew bool) int {
				if isNew && !slices.Contains(switched, h) {
					switched = append(switched, h)
				}
				switch {
				case !isNew:
					return c.old
				case h == switched[0]:
					return c.first
				}
				return c.others
			})
			r.runUntil("the end of the first wave", func() bool { return v2.Ending != nil || len(v2.Waves) > 1 })
			if v2.Ending.GetCause() != c.cause || v2.Waves[0].ExtraHosts != c.extraHosts {
				t.Errorf("the rollout is %v", v2)
			}
			if c.extraHosts > 0 && switched[0].Region != switched[1].Region {
				t.Errorf("%s has followed %s", switched[1].Name, switched[0].Name)
			}
		})
	}
}
