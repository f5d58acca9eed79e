package fleet

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestHowFarAQueryLooksBack(t *testing.T) {
	for query, want := range map[string]time.Duration{
		`errors{host=~"$hosts"}`:                                    0,
		`rate(errors{host=~"$hosts"}[$window])`:                     0,
		`rate(a{h=~"$hosts"}[1h]) / increase(b{h=~"$hosts"}[ 5m ])`: 5 * time.Minute,
		`max_over_time(rate(a{h=~"$hosts"}[5m])[10m:30s])`:          15 * time.Minute,
		`max_over_time(rate(a{h=~"$hosts"}[5m])[${window}:])`:       5 * time.Minute,
		`rate(a{h=~"$hosts"}[$window] offset 1m)`:                   time.Minute,
		`histogram_count(increase(a{h=~"$hosts"}[120]))`:            2 * time.Minute,
		`a{h=~"$hosts:80", slo="job:days_30d[1h]"} # or b[1h]`:      0,
		`http_5xx_total{h=~"$hosts"} / k8s_pods`:                    0,
	} {
		if got := ReadQuery(&api.Comparison{Query: query}); got.LooksBack != want || got.Unreadable != "" || !got.ByHosts {
			t.Errorf("%s gave %+v", query, got)
		}
	}
}

func TestAStatedLookBackCannotHideARange(t *testing.T) {
	for query, want := range map[string]time.Duration{
		`increase(a{h=~"$hosts"}[5m])`:                                            5 * time.Minute,
		`rate(a{h=~"$hosts"}[$window]) / rate(a{h=~"$hosts"}[$window] offset 1w)`: time.Minute,
	} {
		if got := ReadQuery(&api.Comparison{Query: query, LooksBackMs: new(int64(60_000))}); got.LooksBack != want {
			t.Errorf("%s gave %+v", query, got)
		}
	}
}

func TestTheSeriesWhoseAgeMatters(t *testing.T) {
	got := ReadQuery(&api.Comparison{
		Query: `rate(a{h=~"$hosts:80"}[$window]) + max_over_time(b{v="$build"}[$window]) + c{h=~'$hosts'} + rate(d{h=~"$hosts"}[5m]) + e`,
	})
	byTarget, byHost := []string{"job", "instance"}, []string{"job", "instance", "h"}
	want := []Series{
		{`a{h=~"${hosts}:80"}`, true, 0, true, byHost}, {`b{v="${build}"}`, true, 0, false, byTarget}, {`c{h=~"${hosts}"}`, false, 0, false, byHost},
		{`d{h=~"${hosts}"}`, false, 5 * time.Minute, true, byHost}, {`e`, false, 0, false, byTarget},
	}
	if !reflect.DeepEqual(got.Series, want) || got.OnlyByBuild {
		t.Errorf("got %+v", got)
	}
}

func TestAComparisonThatCouldPassOnOtherEvidenceIsRefused(t *testing.T) {
	limit := func(query string) *api.Comparison { return &api.Comparison{Query: query, Max: new(1.0)} }
	ratio := func(query string) *api.Comparison { return &api.Comparison{Query: query, MaxRatio: new(2.0)} }
	stating := func(c *api.Comparison, d time.Duration) *api.Comparison {
		c.LooksBackMs = new(d.Milliseconds())
		return c
	}
	for c, want := range map[*api.Comparison]string{
		ratio(`rate(a{h=~"$hosts"}[1h])`):                       "",
		ratio(`increase(a{h=~"$hosts"}[10m])`):                  "",
		limit(`a{b="$build"}`):                                  "",
		stating(limit(`job:a:rate5m{b="$build"}`), time.Minute): "",
		stating(&api.Comparison{Command: []string{"true"}}, 0):  "",
		stating(ratio(`rollup_rate(a{h=~"$hosts"})`), 0):        "",
		{Command: []string{"true"}}:                             "looks_back is missing",
		ratio(`rollup_rate(a{h=~"$hosts"})`):                    "not PromQL",
		ratio(`job:errors{h=~"$hosts"}`):                        "recording rule",
		ratio(`avg_over_time(errors_rate30m{h=~"$hosts"}[1m])`): "recording rule",
		ratio(`a{h=~"$hosts"} @ 1700000000`):                    "another time",
		ratio(`min_over_time(a{h=~"$hosts"}[$window:])`):        "subquery",
		ratio(`a{b="$build"}`):                                  "must select its hosts",
		ratio(`a{h!~"$hosts"}`):                                 "must select its hosts",
		ratio(`a{b="$build"} # $hosts`):                         "must select its hosts",
		limit(`a{h="$hosts"}`):                                  "it is a pattern",
		ratio(`increase(a{h=~"$hosts"}[1h])`):                   "has room for 10m55s",
		stating(limit(`job:a:rate5m{b="$build"}`), 2*time.Hour): "has room for",
	} {
		s := &api.Service{Policy: &api.Policy{Comparisons: []*api.Comparison{c}}}
		FillDefaults(s)
		if err := CheckInput(s); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%v gave %v, want %q", c, err, want)
		}
	}
}

func TestOnlyARangeThatKeepsItsMeaningIsShortened(t *testing.T) {
	for query, want := range map[string]string{
		`sum(rate(a{h=~"(x\\.y|z)"}[5m])) / max_over_time(b[5s])`:    `sum(rate(a{h=~"(x\\.y|z)"}[10s])) / max_over_time(b[5s])`,
		`histogram_quantile(0.99, sum by (le) (rate(a_bucket[1h])))`: `histogram_quantile(0.99, sum by (le) (rate(a_bucket[10s])))`,
		`increase( a[5m] )`:                 "",
		`rate(a[5m] offset 1m)`:             "",
		`max_over_time(rate(a[5m])[1m:5s])`: "",
		`rollup_rate(a[5m])`:                "",
	} {
		if got := ShortenRanges(query, 10*time.Second); got != cmp.Or(want, query) {
			t.Errorf("%s has become %s", query, got)
		}
	}
}
