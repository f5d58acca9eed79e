package check

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestOnlyAnOrderOrARuleTakesAHostOutOfTheCount(t *testing.T) {
	// trying has h1 run the build, under rules for up to so many hosts.
	trying := func(limit uint32) *story {
		s := newStory()
		policy := s.accepts(10, "new", "new").Policy
		if limit > 0 {
			policy.IgnoreSilent, policy.IgnoreSlowAfterMs = &api.IgnoreSilent{AfterMs: 10_000, Max: &api.Amount{Hosts: limit}}, 10_000
		}
		return s.call(10, "StartRollout", history.OK, &api.StartRolloutRequest{Key: "new", Build: "new"}, s.rollouts["new"]).runs(11, "new", h1)
	}
	with := func(s *story, do string) *story { return s.fault(9, 40, do, scenario.Host, h2) }
	out := []string{h2}
	for name, c := range map[string]struct {
		story  *story
		ending *api.Ending
		want   string
	}{
		"silent":                 {with(trying(1), scenario.Isolate), &api.Ending{Ignored: out}, ""},
		"silent, without a rule": {with(trying(0), scenario.Isolate), &api.Ending{Ignored: out}, "over its limit"},
		"never silent":           {trying(1), &api.Ending{Ignored: out}, "nothing had kept from reporting"},
		"slow":                   {trying(1), &api.Ending{Slow: out}, ""},
		"slow, without a rule":   {trying(0), &api.Ending{Slow: out}, "no rule allows"},
		"never slow":             {trying(1).runs(11, "new", h2), &api.Ending{Slow: out}, "no rule allows"},
		"excluded":               {with(trying(0), scenario.Exclude), &api.Ending{Excluded: out, AllCount: 2}, ""},
		"never excluded":         {trying(0), &api.Ending{Excluded: out}, "nobody had excluded"},
		"a share of too few":     {with(trying(0), scenario.Exclude), &api.Ending{Excluded: out, AllCount: 1}, "and there were 2"},
		"not named":              {with(trying(1), scenario.Isolate), &api.Ending{}, "without naming"},
	} {
		c.ending.Outcome, c.ending.HealthyCount, c.story.rollouts["new"].HostCount = api.Outcome_OUTCOME_SUCCEEDED, 1, 1
		got := strings.Join(c.story.ends(30, "new", c.ending).judge().Violations, "\n")
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: want %q, got %q", name, c.want, got)
		}
	}
}

func TestASilentHostIsIgnoredOnlyInTheRulesTime(t *testing.T) {
	for name, c := range map[string]struct {
		from, until float64
		want        string
	}{
		"throughout":  {50, 90, ""},
		"just before": {40, 59, ""},
		"long before": {9, 25, "nothing had kept from reporting"},
		"too briefly": {75, 90, "before the rule's time is over"},
	} {
		s := newStory().fault(c.from, c.until, scenario.Isolate, scenario.Host, h2)
		o := s.accepts(60, "new", "new")
		o.Policy.IgnoreSilent, o.HostCount = &api.IgnoreSilent{AfterMs: 10_000, Max: &api.Amount{Hosts: 1}}, 1
		s.call(60, "StartRollout", history.OK, &api.StartRolloutRequest{Key: "new", Build: "new"}, o).runs(61, "new", h1)
		s.ends(80, "new", &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, HealthyCount: 1, Ignored: []string{h2}})
		got := strings.Join(s.judge().Violations, "\n")
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: want %q, got %q", name, c.want, got)
		}
	}
}
