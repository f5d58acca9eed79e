package analysis_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/analysis"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
)

func vector(sample, more string) string {
	return fmt.Sprintf(`{"status": "success", "data": {"resultType": "vector", "result": [{"metric": {}%s}]}%s}`, sample, more)
}

func number(value, more string) string { return vector(`, "value": [1, "`+value+`"]`, more) }

func TestOnlyAWholeFiniteNumberPasses(t *testing.T) {
	// The query is the build, and the build is the answer.
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.FormValue("query")) }))
	defer echo.Close()
	one, partial := number("1", ""), number("0", `, "warnings": ["remote_read: connection refused"]`)
	for _, c := range []struct {
		newer, older string
		want         rollout.Result
		saw          string
	}{
		{one, one, rollout.Good, "1 on the new hosts against 1"},
		{number("1", `, "warnings": ["PromQL info: metric might not be a counter"], "isPartial": false`), one, rollout.Good, ""},
		{`{"status": "success", "data": {"resultType": "scalar", "result": [1, "1"]}}`, one, rollout.Good, ""},
		{partial, one, rollout.Missing, "remote_read"},
		{one, partial, rollout.Missing, "remote_read"},
		{number("0", `, "isPartial": true`), one, rollout.Missing, "partial"},
		{vector(`, "histogram": [1, {"count": "9", "sum": "900", "buckets": []}]`, ""), one, rollout.Missing, "histogram_quantile"},
		{vector("", ""), one, rollout.Missing, "without a value"},
		{number("NaN", ""), one, rollout.Missing, "NaN"},
		{number("-Inf", ""), one, rollout.Missing, "-Inf"},
		{number("+Inf", ""), "", rollout.Missing, "+Inf"},
		{number("+Inf", ""), one, rollout.Bad, "+Inf"},
		{one, number("+Inf", ""), rollout.Missing, "+Inf"},
		{one, number("-Inf", ""), rollout.Missing, "-Inf"},
		{one + strings.Repeat(" ", 2<<20), one, rollout.Missing, "thousands of series"},
	} {
		got := analysis.Run(t.Context(), &rollout.Analysis{
			Comparison: &api.Comparison{Prometheus: echo.URL, Query: "$build", MaxRatio: new(2.0)},
			New:        rollout.Cohort{Build: c.newer}, Old: rollout.Cohort{Build: c.older, Hosts: []string{"h1"}},
		})
		if got.Result != c.want || !strings.Contains(got.Saw, c.saw) {
			t.Errorf("%.200s against %s gave %+v", c.newer, c.older, got)
		}
	}
}

func TestVariablesMayHaveBraces(t *testing.T) {
	asked := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { asked <- r.FormValue("query") }))
	defer server.Close()
	analysis.Run(t.Context(), &rollout.Analysis{
		Comparison: &api.Comparison{Prometheus: server.URL, Query: "$build ${build} ${hosts:regex} ${window} ${1}"},
		New:        rollout.Cohort{Build: "b", Hosts: []string{"h1", "h2"}}, Window: time.Minute,
	})
	if got := <-asked; got != "b b h1|h2 60s ${1}" {
		t.Errorf("the query is %q", got)
	}
}
