package fleet

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestHowFarAComparisonLooksBack(t *testing.T) {
	for query, want := range map[string]time.Duration{
		"":                       AssumedLookBack, // a command
		`errors{host=~"$hosts"}`: AssumedLookBack,
		`avg_over_time(job:errors{h=~"$hosts"}[1m])`:   AssumedLookBack,
		`rate(errors{host=~"$hosts"}[$window])`:        0,
		`rate(errors{instance=~"($hosts):a:90"}[10m])`: 10 * time.Minute,
		`max_over_time(f(x{h=~"$hosts"})[7m:30s])`:     7 * time.Minute,
		`job:errors{build="$build"}`:                   0,
	} {
		c := &api.Comparison{Query: query}
		if got := LooksBack(c); got != want || UnstatedLookBack(c) != 0 {
			t.Errorf("%q looks back for %v, and %v of that must be stated", query, got, UnstatedLookBack(c))
		}
	}
}

func TestALongRangeMustBeStatedUnlessTheQuerySelectsByBuild(t *testing.T) {
	check := func(query string, stated *int64) error {
		s := &api.Service{Name: "a", Run: &api.Run{Command: []string{"a"}}, Policy: &api.Policy{BakeMs: 1000, Comparisons: []*api.Comparison{
			{Name: "errors", Prometheus: "http://prometheus", Query: query, Max: new(1.0), LooksBackMs: stated},
		}}}
		FillDefaults(s)
		return CheckService(s)
	}
	const overADay = `rate(errors{host=~"$hosts"}[1d])`
	if check(overADay, nil) == nil {
		t.Error("a range of a day was accepted")
	}
	for _, err := range []error{check(overADay, new(time.Hour.Milliseconds())), check(`rate(errors{build="$build"}[1d])`, nil)} {
		if err != nil {
			t.Error(err)
		}
	}
}

func TestARangeInTheNameOfARuleCounts(t *testing.T) {
	for name, want := range map[string]time.Duration{"errors_rate30m": 30 * time.Minute, "host:errors:1h": time.Hour, "errors_k3d": 0} {
		if got := UnstatedLookBack(&api.Comparison{Query: `avg_over_time(` + name + `{slo="days_30d"}[$window] offset 1h)`}); got != want {
			t.Errorf("%s looks back for %v", name, got)
		}
	}
}
